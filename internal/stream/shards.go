package stream

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/class"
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

// parityPolicy says how much surplus parity a block gets on a lossy link.
type parityPolicy struct {
	// margins apply to independent loss, by the number of further repair rounds that fit before the deadline.
	margins [4]float64
	// bursts applies where one burst erases a whole flush, so that only a later copy of the whole block helps.
	bursts redundancy
}

// A student's frame crosses two lossy links, so it may miss less often on each.
var (
	referenceParity   = parityPolicy{[4]float64{1, 0, -0.5, -1}, newRedundancy(0.05, 0.75)}
	discardableParity = parityPolicy{[4]float64{0.5, 0, -0.5, -1}, newRedundancy(0.15, 0.75)}
	studentParity     = parityPolicy{[4]float64{1.7, 0, -0.5, -1}, newRedundancy(0.03, 0.75)}
	uplinkParity      = parityPolicy{[4]float64{2, 1.5, 1, 0}, newRedundancy(0.03, 0.75)}
)

// shardPass selects which of a block's shards are sent.
type shardPass uint8

const (
	// passNeeded takes every shard as delivered that has not been reported missing.
	passNeeded shardPass = iota
	// passAfterLoss is passSurplus for the blocks that have lost a shard.
	passAfterLoss
	passSurplus
)

// selectedShard is a shard of the next batch, and the number of its block.
type selectedShard struct {
	wire.Shard
	number uint32
}

// selectShards serves blocks by priority, then by deadline: first with the shards that they are known to need, then
// with those that they may need, repairs first. A freeze takes repeated losses, so a repair of the highest priority gets both
// before any other block gets either, except at a publisher, whose repeats would take the whole uplink.
func (c *scheduler) selectShards() {
	s := c.session
	isFull := c.isLossy && !s.Policy.IsPublisher && (!c.selectShardPass(passNeeded, 1) || !c.selectShardPass(passAfterLoss, 1)) ||
		!c.selectShardPass(passNeeded, PriorityCount)
	s.Path.IsLimitingVideo = isFull
	isFull = isFull || c.isLossy && !c.selectShardPass(passAfterLoss, PriorityCount)
	c.selectSpareCopies()
	isFull = isFull || c.isRepairing && !c.selectShardPass(passSurplus, PriorityCount)
	if isFull && s.GetTick() == 0 {
		drainDelay := s.Path.GetQueueDelay(c.now) + s.Path.GetPacingRate().GetTransmissionTime(c.size)
		s.resumeAt = min(s.resumeAt, c.now.Add(max(drainDelay-untickedBudget/2, minResumeDelay)))
	}
}

// selectShardPass serves the priorities below end. It returns false if the queue or the batch is full.
func (c *scheduler) selectShardPass(pass shardPass, end Priority) bool {
	blocks := &c.session.blocks
	for priority := Priority(0); priority < end; {
		next := Priority(PriorityCount)
		for number := blocks.Start(); number != blocks.End(); number++ {
			switch sent := blocks.At(number); {
			case sent.block == nil:
			case sent.priority > priority:
				next = min(next, sent.priority)
			case sent.priority == priority && !c.selectBlock(number, sent, c.getShardCount(sent, pass)):
				return false
			}
		}
		priority = next
	}
	return true
}

// getShardCount returns how many shards of a block to send in pass.
func (c *scheduler) getShardCount(sent *sentBlock, pass shardPass) int {
	neededCount := int(sent.missingCount - sent.inFlightCount)
	roundCount := int((sent.deadline.Sub(c.now) - c.oneWay) / c.round)
	switch {
	case pass == passNeeded && (sent.block.content.References == 0 || roundCount >= 1):
		// Only in its last round can a reference frame not wait for the report on its overdue shards.
		return neededCount - int(sent.overdueCount)
	case pass == passNeeded || !c.isLossy:
		return neededCount
	case pass == passAfterLoss && !sent.hasLoss:
		return 0
	case c.isUplinkRepeatDue(sent):
		return int(sent.missingCount)
	}
	policy := c.getParityPolicy(&sent.block.content)
	if c.rule.correlationTime > 0 {
		if sent.unsentCopyCount == 0 && c.rule.needsCopy(&sent.copyState, policy.bursts) {
			sent.unsentCopyCount, sent.copyWeight = sent.missingCount, c.rule.getCopyWeight(&sent.copyState)
		}
		return int(min(sent.unsentCopyCount, sent.missingCount))
	}
	// Keep enough shards in flight for missingCount to arrive, with a margin in standard deviations of
	// the binomial distribution. It is negative while rounds remain, so that little is wasted.
	missingCount, margin := float64(sent.missingCount), policy.margins[min(max(roundCount, 0), len(policy.margins)-1)]
	expected := missingCount + margin*math.Sqrt(missingCount*c.lossRate) + max(margin, 0)*c.lossRate
	count := int(max(expected/(1-c.lossRate)+0.5, missingCount)) - int(sent.inFlightCount)
	return min(count, int(sent.missingCount))
}

// isUplinkRepeatDue repeats a publisher's lowest layer as far as the uplink is idle, because every viewer waits for it.
func (c *scheduler) isUplinkRepeatDue(sent *sentBlock) bool {
	return c.session.Policy.IsPublisher && sent.block.content.Tracks&wire.UpperLayers == 0 &&
		c.now.Sub(sent.sentAt) >= uplinkRepeatInterval-tickTolerance && sent.deadline.Sub(c.now)+uplinkGracePeriod > c.oneWay
}

func (c *scheduler) getParityPolicy(content *BlockContent) *parityPolicy {
	switch isPublisher := c.session.Policy.IsPublisher; {
	case isPublisher && !c.session.IsNarrow():
		return &uplinkParity
	case !isPublisher && content.Tracks&wire.GetSlotVideo(class.TeacherSlot) == 0:
		return &studentParity
	case content.References == 0:
		return &discardableParity
	default:
		return &referenceParity
	}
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
		sent.addShard(c.now)
	}
	return true
}
