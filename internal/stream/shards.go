package stream

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/stream/erasure"
	"zuhra.academy/classroom/internal/wire"
)

// A publisher repeats an unacknowledged block every uplinkRepeatInterval, until it would arrive
// uplinkRepeatOvertime after its deadline.
const (
	uplinkRepeatInterval = 50 * time.Millisecond
	uplinkRepeatOvertime = 100 * time.Millisecond
)

// Margins of surplus parity, by the number of further repair rounds that fit before the deadline.
var (
	referenceMargins   = [...]float64{1, 0, -0.5, -1}
	uplinkMargins      = [...]float64{2, 1.5, 1, 0}
	discardableMargins = [...]float64{0.5, 0, -0.5, -1}
)

// writeShards serves blocks by priority, then by deadline: first with the shards that they are known to
// need, then with those that they may need.
func (w *batchWriter) writeShards() {
	s := w.session
	s.Path.IsLimiting = !w.writeShardPass(false)
	if isFull := s.Path.IsLimiting || w.plan.isRepairing && !w.writeShardPass(true); isFull && !w.plan.isNarrowStage {
		s.resumeAt = w.plan.now.Add(max(s.Path.GetQueueDelay(w.plan.now)-w.limits.video/2, minResumeDelay))
	}
}

// writeShardPass returns false if the queue or the batch is full.
func (w *batchWriter) writeShardPass(isSpeculative bool) bool {
	blocks := &w.session.blocks
	for priority := Priority(0); priority < PriorityCount; {
		next := Priority(PriorityCount)
		for number := blocks.Start(); number != blocks.End(); number++ {
			switch sent := blocks.At(number); {
			case sent.block == nil:
			case sent.priority > priority:
				next = min(next, sent.priority)
			case sent.priority == priority && !w.writeBlock(number, sent, w.plan.getShardCount(sent, isSpeculative)):
				return false
			}
		}
		priority = next
	}
	return true
}

// getShardCount returns how many shards of a block to send now. Unless isSpeculative is set, it takes
// every shard as delivered that has not been reported missing.
func (p *repairPlan) getShardCount(sent *sentBlock, isSpeculative bool) int {
	missingCount, inFlightCount := float64(sent.missingCount), int(sent.inFlightCount)
	roundCount := (sent.deadline.Sub(p.now) - p.oneWay) / p.round
	if !isSpeculative {
		// In its last round, a reference frame cannot wait for the report.
		if sent.block.content.References != 0 && roundCount < 1 {
			return int(missingCount) - inFlightCount
		}
		return int(missingCount) - inFlightCount - int(sent.overdueCount)
	}
	// A burst erases every shard of a flush, and every viewer waits for a publisher. So its lowest layer is
	// sent again and again, as far as the uplink is idle.
	if p.isLossy && p.redundancy == RedundancyEarly && sent.block.content.Tracks&wire.UpperLayers == 0 &&
		p.now.Sub(sent.sentAt) >= uplinkRepeatInterval && sent.deadline.Sub(p.now)+uplinkRepeatOvertime > p.oneWay {
		return int(missingCount)
	}
	if !p.isLossy {
		return int(missingCount) - inFlightCount
	}
	// Keep enough shards in flight for missingCount to arrive, with a margin in standard deviations of
	// the binomial distribution. It is negative while rounds remain, so that little is wasted.
	margins := &referenceMargins
	if sent.block.content.References == 0 {
		margins = &discardableMargins
	}
	if p.hasSpareUplink {
		margins = &uplinkMargins
	}
	margin := margins[min(max(int(roundCount), 0), len(margins)-1)]
	expected := missingCount + margin*math.Sqrt(missingCount*p.lossRate) + max(margin, 0)*p.lossRate
	count := int(max(expected/(1-p.lossRate)+0.5, missingCount)) - inFlightCount
	// One burst erases a whole flush, so the surplus is spread over several.
	return min(count, int(missingCount))
}

// writeBlock returns false if the queue or the batch is full before shardCount shards are written.
func (w *batchWriter) writeBlock(number uint32, sent *sentBlock, shardCount int) bool {
	s, encoder := w.session, &sent.block.encoder
	// A shard index is never reused: a duplicate would be counted as progress.
	for range min(shardCount, erasure.ShardIndexCount-int(sent.sentCount)) {
		if len(s.host.batch) >= maxShardBatchSize || !w.fitsQueue(w.limits.video) && !w.admitPair() {
			return false
		}
		if limit := s.Policy.MaxShardCount; limit > 0 && w.shardCount >= limit {
			return false
		}
		isTrusted := s.Policy.IsProvisioned || w.plan.redundancy == RedundancyEarly
		if !isTrusted && !s.parityLimit.admitShard(int(sent.sentCount) >= encoder.GetSourceCount()) {
			s.host.Stats.RefusedRepairs++
			return true
		}
		w.shardCount++
		if !w.hasRoom(wire.ShardHeaderSize+encoder.GetShardSize()) || w.packet.hasShard {
			w.startDatagram()
		}
		*w.datagram = wire.AppendShard(*w.datagram, wire.Shard{
			Block: uint16(number), Index: uint8(sent.sentCount), SourceCount: uint8(encoder.GetSourceCount()),
			Data: encoder.GetShard(int(sent.sentCount)),
		})
		w.packet.block, w.packet.hasShard = number, true
		if int(sent.sentCount) >= encoder.GetSourceCount() {
			s.host.Stats.RepairShards++
		}
		sent.sentCount++
		sent.sentAt = w.plan.now
		sent.inFlightCount++
	}
	return true
}
