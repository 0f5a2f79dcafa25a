package stream

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/stream/erasure"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// A publisher repeats an unacknowledged block every uplinkRepeatInterval, which is half a typical burst,
	// until it would arrive uplinkGracePeriod after its deadline.
	uplinkRepeatInterval = 40 * time.Millisecond
	uplinkGracePeriod    = 100 * time.Millisecond
	// minResumeDelay bounds the rate of flushes while video is held back.
	minResumeDelay = 4 * time.Millisecond
	// maxShardBatchSize leaves room in a batch for bulk data and annotations after the video.
	maxShardBatchSize = maxBatchSize - 4
)

// Margins of surplus parity, by the number of further repair rounds that fit before the deadline.
var (
	referenceMargins   = [...]float64{1, 0, -0.5, -1}
	uplinkMargins      = [...]float64{2, 1.5, 1, 0}
	discardableMargins = [...]float64{0.5, 0, -0.5, -1}
)

// selectedShard is a shard of the next batch, and the number of its block.
type selectedShard struct {
	wire.Shard
	number uint32
}

// selectShards serves blocks by priority, then by deadline: first with the shards that they are known to need, then
// with those that they may need. The highest priority gets both before any other gets either, except at a
// publisher, whose repeats would take the whole uplink.
func (c *scheduler) selectShards() {
	s := c.session
	isFull := c.isLossy && !s.Policy.IsPublisher && (!c.selectShardPass(false, 1) || !c.selectShardPass(true, 1)) ||
		!c.selectShardPass(false, PriorityCount)
	s.Path.IsLimitingVideo = isFull
	isFull = isFull || c.isRepairing && !c.selectShardPass(true, PriorityCount)
	if isFull && s.GetTick() == 0 {
		drainDelay := s.Path.GetQueueDelay(c.now) + s.Path.GetPacingRate().GetTransmissionTime(c.size)
		s.resumeAt = min(s.resumeAt, c.now.Add(max(drainDelay-untickedBudget/2, minResumeDelay)))
	}
}

// selectShardPass serves the priorities below end. It returns false if the queue or the batch is full.
func (c *scheduler) selectShardPass(isSpeculative bool, end Priority) bool {
	blocks := &c.session.blocks
	for priority := Priority(0); priority < end; {
		next := Priority(PriorityCount)
		for number := blocks.Start(); number != blocks.End(); number++ {
			switch sent := blocks.At(number); {
			case sent.block == nil:
			case sent.priority > priority:
				next = min(next, sent.priority)
			case sent.priority == priority && !c.selectBlock(number, sent, c.getShardCount(sent, isSpeculative)):
				return false
			}
		}
		priority = next
	}
	return true
}

// getShardCount returns how many shards of a block to send now. Unless isSpeculative is set, it takes
// every shard as delivered that has not been reported missing.
func (c *scheduler) getShardCount(sent *sentBlock, isSpeculative bool) int {
	missingCount, inFlightCount := float64(sent.missingCount), int(sent.inFlightCount)
	roundCount := (sent.deadline.Sub(c.now) - c.oneWay) / c.round
	if !isSpeculative {
		// In its last round, a reference frame cannot wait for the report.
		if sent.block.content.References != 0 && roundCount < 1 {
			return int(missingCount) - inFlightCount
		}
		return int(missingCount) - inFlightCount - int(sent.overdueCount)
	}
	// A burst erases every shard of a flush, and every viewer waits for a publisher. So its lowest layer is
	// sent again and again, as far as the uplink is idle.
	if c.isLossy && c.session.Policy.IsPublisher && sent.block.content.Tracks&wire.UpperLayers == 0 &&
		c.now.Sub(sent.sentAt) >= uplinkRepeatInterval-tickTolerance && sent.deadline.Sub(c.now)+uplinkGracePeriod > c.oneWay {
		return int(missingCount)
	}
	if !c.isLossy {
		return int(missingCount) - inFlightCount
	}
	// Keep enough shards in flight for missingCount to arrive, with a margin in standard deviations of
	// the binomial distribution. It is negative while rounds remain, so that little is wasted.
	margins := &referenceMargins
	if sent.block.content.References == 0 {
		margins = &discardableMargins
	}
	if c.session.Policy.IsPublisher && !c.session.IsNarrow() {
		margins = &uplinkMargins
	}
	margin := margins[min(max(int(roundCount), 0), len(margins)-1)]
	expected := missingCount + margin*math.Sqrt(missingCount*c.lossRate) + max(margin, 0)*c.lossRate
	count := int(max(expected/(1-c.lossRate)+0.5, missingCount)) - inFlightCount
	// One burst erases a whole flush, so the surplus is spread over several.
	return min(count, int(missingCount))
}

// selectBlock returns false if the queue or the batch is full before shardCount shards are selected.
func (c *scheduler) selectBlock(number uint32, sent *sentBlock, shardCount int) bool {
	s, encoder := c.session, &sent.block.encoder
	// A shard index is never reused: a duplicate would be counted as progress.
	for range min(shardCount, erasure.ShardIndexCount-int(sent.sentCount)) {
		if c.datagramCount >= maxShardBatchSize || !c.hasBudget(0) && !c.admitPair() {
			return false
		}
		if limit := s.Policy.MaxShardCount; limit > 0 && len(s.host.shards) >= limit {
			return false
		}
		isParity := int(sent.sentCount) >= encoder.GetSourceCount()
		if !s.Policy.IsProvisioned && !s.Policy.IsPublisher && !s.parityLimit.admitShard(isParity) {
			s.host.Stats.RefusedRepairs++
			return true
		}
		if isParity {
			s.host.Stats.RepairShards++
		}
		shard := sent.block.getShard(number, int(sent.sentCount))
		s.host.shards = append(s.host.shards, selectedShard{shard, number})
		c.size += datagramOverhead + shard.GetEncodedSize()
		c.datagramCount++
		sent.sentCount++
		sent.sentAt = c.now
		sent.inFlightCount++
	}
	return true
}
