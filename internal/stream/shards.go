package stream

import (
	"time"

	"zuhra.academy/classroom/internal/wire"
)

const (
	// minResumeDelay bounds the rate of flushes while video is held back.
	minResumeDelay = 4 * time.Millisecond
	// maxShardBatchSize leaves room in a batch for bulk data and annotations after the video.
	maxShardBatchSize = maxBatchSize - 4
)

// selectedShard is a shard of the next batch, and the number of its block.
type selectedShard struct {
	wire.ShardHeader
	block  *Block
	number uint32
}

// selectShards serves blocks by priority, then by deadline: first with the shards that they are known to need, then
// with those that have timed out. A lossy link also gets surplus parity.
func (c *scheduler) selectShards() {
	s := c.session
	var isFull bool
	if c.isLossy {
		isFull = !c.selectLossyShards()
	} else {
		s.Path.IsLimitingVideo = !c.selectShardPass(false)
		c.selectSpareCopies()
		isFull = s.Path.IsLimitingVideo || c.isRepairing && !c.selectShardPass(true)
	}
	if isFull && s.GetTick() == 0 {
		drainDelay := s.Path.GetQueueDelay(c.now) + s.Path.GetPacingRate().GetTransmissionTime(c.size)
		s.resumeAt = min(s.resumeAt, c.now.Add(max(drainDelay-untickedBudget/2, minResumeDelay)))
	}
}

// selectShardPass returns false if the queue or the batch is full.
func (c *scheduler) selectShardPass(replacesOverdue bool) bool {
	blocks := &c.session.blocks
	for priority := Priority(0); priority < PriorityCount; {
		next := Priority(PriorityCount)
		for number := blocks.Start(); number != blocks.End(); number++ {
			switch sent := blocks.At(number); {
			case sent.block == nil:
			case sent.priority > priority:
				next = min(next, sent.priority)
			case sent.priority == priority && !c.selectBlock(number, c.getShardCount(sent, replacesOverdue), 0):
				return false
			}
		}
		priority = next
	}
	return true
}

// getShardCount returns how many shards a block needs if those in flight arrive. Without replacesOverdue, the overdue
// ones count as in flight, except in the last round of a reference frame, which cannot wait for their report.
func (c *scheduler) getShardCount(sent *sentBlock, replacesOverdue bool) int {
	if replacesOverdue || sent.block.content.References != 0 && sent.deadline.Sub(c.now)-c.oneWay < c.round {
		return int(sent.missingCount - sent.inFlightCount)
	}
	return int(sent.missingCount - sent.inFlightCount - sent.overdueCount)
}

// selectBlock returns false if the queue or the batch is full before shardCount shards are selected.
func (c *scheduler) selectBlock(number uint32, shardCount int, allowance time.Duration) bool {
	s, sent := c.session, c.session.blocks.At(number)
	encoder := &sent.block.encoder
	for range shardCount {
		if c.datagramCount >= maxShardBatchSize {
			s.isBatchFull = 2*len(s.host.shards) > maxShardBatchSize
			return false
		}
		if c.size > c.maxVideoSize || !c.hasBudget(allowance) && !c.admitPair() {
			return false
		}
		if limit := s.Policy.MaxShardCount; limit > 0 && len(s.host.shards) >= limit {
			return false
		}
		isParity := int(sent.sentCount) >= encoder.GetSourceCount()
		if !s.Policy.IsPublisher && !s.parityLimit.admitShard(isParity, s.getParityAllowance()) {
			s.host.Stats.RefusedRepairs++
			return true
		}
		if isParity {
			s.host.Stats.RepairShards++
		}
		shard := sent.block.getShardHeader(number, int(sent.takeShardIndex()))
		s.host.shards = append(s.host.shards, selectedShard{shard, sent.block, number})
		c.size += datagramOverhead + shard.GetEncodedSize()
		c.datagramCount++
		if sent.unsentCopyCount == 0 && sent.inFlightCount >= sent.missingCount {
			sent.unsentCopyCount, sent.copyWeight = sent.missingCount, c.rule.getCopyWeight(&sent.copyState)
		}
		sent.addShard(c.now)
	}
	return true
}
