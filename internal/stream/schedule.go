package stream

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// A flush has one budget: the bytes that the bottleneck passes until the next flush. Video and bulk data
// stop there. Data of higher priority may exceed it by these times, which the next flushes lack, so that
// under a shortage the lower priorities stop first. The teacher's audio and messages have no limit.
const (
	copyAllowance       = 20 * time.Millisecond
	stageAudioAllowance = 90 * time.Millisecond
	// essentialAllowance is for events, and for the second copy of them and of the teacher's audio. Speakers
	// thus cannot starve them when the estimate is too low for all voices.
	essentialAllowance = stageAudioAllowance + 20*time.Millisecond
)

const (
	// The oldest unpacedCount events are sent whatever the queue.
	unpacedCount = 4
	// Catch-up data gets one part in shareDivisor of a full path. So does bulk data, unless audio fills the path.
	shareDivisor        = 3
	crowdedShareDivisor = 20
	// datagramOverhead is the IP bytes of a datagram without chunks.
	datagramOverhead = wire.HeaderSize + congestion.PacketOverhead
)

// selectedChunk is a chunk of the next batch. Its lane is laneCount if it is never repeated.
type selectedChunk struct {
	data  []byte
	index uint32
	lane  Lane
}

// copyCandidate is an item that the repair rule wants repeated. The lowest rank is the most likely to be missing.
type copyCandidate struct {
	index uint32
	rank  float32
	lane  Lane
}

// scheduler selects the content of one batch into the host's lists, in the order of priority.
type scheduler struct {
	session *Session
	flushPlan
	// spareTime is the part of the budget that the bottleneck's queue leaves. It is negative if that is overdrawn.
	spareTime time.Duration
	// size is the IP bytes selected, in datagramCount datagrams, of which the last with chunks has openSize bytes free.
	size, datagramCount, openSize int
}

// hasBudget reports whether the selection is within the budget plus allowance.
func (c *scheduler) hasBudget(allowance time.Duration) bool {
	s := c.session
	if s.Policy.IsProvisioned {
		return true
	}
	if allowance <= copyAllowance && s.Path.IsHolding(c.now) {
		return false
	}
	// Less than half a datagram does not count, so that a shard can join the audio in it.
	size := c.size
	if size < wire.MaxShardSize/2 {
		size = 0
	}
	return float64(size) <= (c.spareTime+allowance).Seconds()*float64(s.Path.GetPacingRate())
}

func (c *scheduler) selectBatch() {
	s := c.session
	c.selectMissing(LaneTeacherAudio)
	c.selectMissing(LaneMessages)
	c.selectMissing(LaneEvents)
	c.selectShare(LaneCatchUp, &s.catchUpAt, shareDivisor)
	c.selectMissing(LaneStageAudio)
	if c.isRepairing {
		c.selectCopies()
	}
	c.selectMissing(LaneCatchUp)
	divisor := shareDivisor
	if s.lanes[LaneBulk].items.Len() > 0 && !c.hasBudget(copyAllowance) {
		divisor = crowdedShareDivisor
	}
	c.selectShare(LaneBulk, &s.bulkAt, divisor)
	c.selectShards()
	c.selectMissing(LaneBulk)
}

// selectMissing selects, oldest first, the items of lane that have no copy in flight.
func (c *scheduler) selectMissing(lane Lane) {
	queue := &c.session.lanes[lane]
	for queue.findMissing() && c.admitMissing(lane) && c.selectItem(lane, queue.scanFrom, 1) {
		queue.scanFrom++
	}
}

func (c *scheduler) admitMissing(lane Lane) bool {
	switch queue := &c.session.lanes[lane]; lane {
	case LaneTeacherAudio, LaneMessages:
		return true
	case LaneEvents:
		return queue.scanFrom-queue.items.Start() < unpacedCount || c.hasBudget(essentialAllowance)
	case LaneStageAudio:
		return c.hasBudget(stageAudioAllowance)
	default:
		return !c.session.isMeasuringPath() && c.hasBudget(0)
	}
}

// selectShare gives lane one part in divisor of the path, whatever the budget. dueAt is when its next item is due.
func (c *scheduler) selectShare(lane Lane, dueAt *timeline.Instant, divisor int) {
	s := c.session
	// The first audio alone fills a narrow link's queue, so a new path is measured first.
	for queue := &s.lanes[lane]; queue.findMissing() && c.now >= *dueAt && !s.isMeasuringPath(); {
		cost := s.Path.GetCapacity().GetTransmissionTime(divisor * len(queue.items.At(queue.scanFrom).chunk))
		// The first call only starts the share.
		if *dueAt != 0 && !c.selectItem(lane, queue.scanFrom, 1) {
			return
		}
		*dueAt = max(*dueAt, c.now.Add(-c.tick)).Add(cost)
	}
}

// selectCopies selects the copies that the repair rule wants, those of the items with the fewest in flight first.
func (c *scheduler) selectCopies() {
	s := c.session
	rule := s.newRepairRule(&c.flushPlan)
	s.host.candidates = s.host.candidates[:0]
	s.findCopies(&rule, LaneMessages)
	// The first audio alone fills the queue of a narrow link, which would be taken for loss.
	if !s.Policy.IsBackup && (c.isLossy || !s.isMeasuringPath()) {
		s.findCopies(&rule, LaneTeacherAudio)
		s.findCopies(&rule, LaneEvents)
		s.findCopies(&rule, LaneStageAudio)
	}
	slices.SortStableFunc(s.host.candidates, func(a, b copyCandidate) int { return cmp.Compare(a.rank, b.rank) })
	hasSpeakers := s.lanes[LaneStageAudio].items.Len() > 0
	for _, candidate := range s.host.candidates {
		item, allowance := s.lanes[candidate.lane].items.At(candidate.index), copyAllowance
		if candidate.lane == LaneMessages || hasSpeakers && candidate.lane != LaneStageAudio && item.inFlightCount == 1 {
			allowance = essentialAllowance
		}
		if c.hasBudget(allowance) {
			c.selectItem(candidate.lane, candidate.index, rule.getCopyWeight(item))
		}
	}
}

// findCopies adds the candidates of lane to the host's. The speakers rank one copy behind the other lanes.
func (s *Session) findCopies(rule *repairRule, lane Lane) {
	items, offset := &s.lanes[lane].items, float32(0)
	if lane == LaneStageAudio {
		offset = 1
	}
	for index := items.Start(); index != items.End(); index++ {
		if item := items.At(index); item.chunk != nil && item.inFlightCount > 0 && rule.needsCopy(lane, item) {
			s.host.candidates = append(s.host.candidates, copyCandidate{index, item.independentCount + offset, lane})
		}
	}
}

// selectItem adds a copy that counts as weight independent ones. It returns false if the batch is full.
func (c *scheduler) selectItem(lane Lane, index uint32, weight float32) bool {
	s := c.session
	item := s.lanes[lane].items.At(index)
	if !c.selectChunk(selectedChunk{item.chunk, index, lane}) {
		return false
	}
	if item.origin == OriginControl {
		s.requestPromptAcks(c.now)
	}
	if item.sentAt != 0 {
		s.host.Stats.RepairedChunks++
	}
	item.sentAt = c.now
	item.inFlightCount++
	item.independentCount += weight
	return true
}

func (c *scheduler) selectChunk(chunk selectedChunk) bool {
	s, size := c.session, len(chunk.data)
	if size > c.openSize {
		if c.datagramCount == maxBatchSize {
			return false
		}
		c.datagramCount++
		c.openSize, size = link.MaxDatagramSize-wire.HeaderSize, size+datagramOverhead
	}
	c.openSize -= len(chunk.data)
	c.size += size
	if chunk.lane != LaneBulk {
		// Bulk data takes what video leaves, so it must not lower video's budget.
		s.essentialRate.size += size
	}
	s.host.chunks = append(s.host.chunks, chunk)
	return true
}
