package stream

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream/erasure"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// maxBlockCount bounds a session's unacknowledged blocks, within the receiver's window.
	maxBlockCount = windowSize - 32
	// referenceGracePeriod is how long after its deadline a reference frame waits for the next frame
	// that depends on it. A late reference frame is not shown, but the frames that depend on it are.
	referenceGracePeriod = 600 * time.Millisecond
	// displayGracePeriod is how long after its deadline a frame is still shown.
	displayGracePeriod = 100 * time.Millisecond
	// audienceGracePeriod is added for a publisher, whose lossy viewers play later than its deadline assumes.
	audienceGracePeriod = 300 * time.Millisecond
	// backlogAge is the wait from which unsent video counts as a backlog rather than as a keyframe. A
	// short playout delay lowers it.
	backlogAge = 300 * time.Millisecond
	// maxShardsBeforeKeyframe lets the usual repairs finish, which lack one or two shards.
	maxShardsBeforeKeyframe = 3
)

// Priority orders blocks on a full path. The lowest value goes first.
type Priority uint8

// PriorityCount bounds Priority.
const PriorityCount = 6

// sentBlock is one session's progress with a block. Any shard replaces any other.
type sentBlock struct {
	// block is nil once the block is delivered or cancelled.
	block *Block
	copyState
	// unsentCopyCount shards are left of a copy of the block, which counts as copyWeight independent ones.
	copyWeight         float32
	unsentCopyCount    int16
	queuedAt, deadline timeline.Instant
	// lastDeadline is the latest deadline of this block and of those that depend on it.
	lastDeadline timeline.Instant
	// openTracks holds the tracks whose next frame will depend on this block.
	openTracks wire.VideoSet
	// missingCount is the number of further shards that the receiver is not known to have. Of the shards
	// that are not in flight, overdueCount have only timed out, and may have arrived.
	missingCount, overdueCount, sentCount int16
	priority                              Priority
	// nextIndex wraps around after the last index, and delivered has a bit for each index that the receiver is known to have.
	nextIndex uint8
	delivered [erasure.ShardIndexCount / 64]uint64
}

func (b *sentBlock) isDelivered(index uint8) bool { return b.delivered[index/64]&(1<<(index%64)) != 0 }

// takeShardIndex returns the next index that is not delivered. An incomplete block always has one.
func (b *sentBlock) takeShardIndex() uint8 {
	for b.isDelivered(b.nextIndex) {
		b.nextIndex++
	}
	b.nextIndex++
	return b.nextIndex - 1
}

func (b *sentBlock) addShard(now timeline.Instant) {
	weight := float32(1)
	if b.inFlightCount >= b.missingCount {
		weight = b.copyWeight
	}
	b.sentCount++
	b.unsentCopyCount = max(min(b.unsentCopyCount, b.missingCount)-1, 0)
	b.addCopy(now, weight/float32(b.missingCount))
}

func (b *sentBlock) recordOutcome(index uint8, previous, next packetState) {
	switch previous {
	case packetInFlight:
		b.removeCopy()
	case packetOverdue:
		b.overdueCount--
	default:
	}
	switch next {
	case packetOverdue:
		b.overdueCount++
	case packetDelivered:
		if b.isDelivered(index) {
			return
		}
		b.delivered[index/64] |= 1 << (index % 64)
		b.missingCount--
		if b.missingCount <= 0 {
			b.block = nil
		} else {
			b.independentCount *= float32(b.missingCount+1) / float32(b.missingCount)
		}
	default:
	}
}

// QueueBlock queues block, which should arrive by deadline.
func (s *Session) QueueBlock(now timeline.Instant, block *Block, priority Priority, deadline timeline.Instant) {
	if s.blocks.Len() >= maxBlockCount {
		s.expireBlock(s.blocks.Front())
		s.blocks.Pop()
	}
	for index := s.blocks.Start(); index != s.blocks.End(); index++ {
		sent := s.blocks.At(index)
		sent.openTracks &^= block.content.Keyframes
		if sent.openTracks&block.content.Tracks != 0 {
			sent.lastDeadline = max(sent.lastDeadline, deadline)
		}
	}
	if block.content.Keyframes != 0 && s.IsLossy() && !s.Policy.IsPublisher && !s.Policy.IsProvisioned {
		s.dropBacklog(block.content.Keyframes)
	}
	s.blocks.Push(sentBlock{
		block: block, openTracks: block.content.References, priority: priority,
		queuedAt: now, deadline: deadline, lastDeadline: deadline, missingCount: int16(block.encoder.GetSourceCount()),
	})
}

// dropBacklog leaves at most maxShardsBeforeKeyframe unsent reference shards of tracks, which have a new keyframe. A longer
// backlog would make that keyframe late too, and with it every frame until the next one.
func (s *Session) dropBacklog(tracks wire.VideoSet) {
	shardCount := 0
	for index := s.blocks.Start(); index != s.blocks.End(); index++ {
		sent := s.blocks.At(index)
		if sent.block == nil || sent.block.content.Tracks&^tracks != 0 {
			continue
		}
		if sent.block.content.References != 0 {
			shardCount += int(max(sent.missingCount-sent.inFlightCount, 0))
		}
		if shardCount > maxShardsBeforeKeyframe {
			s.expireBlock(sent)
		}
	}
}

// trimBlocks drops the blocks that can no longer make any frame appear in time.
func (s *Session) trimBlocks(now timeline.Instant) {
	grace := displayGracePeriod - s.Path.GetRoundTripTime()/2
	if s.Policy.IsPublisher {
		grace += audienceGracePeriod
	}
	for index := s.blocks.Start(); index != s.blocks.End(); index++ {
		sent := s.blocks.At(index)
		if age := now.Sub(sent.lastDeadline); age > referenceGracePeriod || age > grace && sent.openTracks == 0 {
			s.expireBlock(sent)
		}
	}
	for s.blocks.Len() > 0 && s.blocks.Front().block == nil {
		s.blocks.Pop()
	}
}

func (s *Session) expireBlock(sent *sentBlock) {
	if sent.block == nil {
		return
	}
	s.host.Stats.ExpiredBlocks++
	s.lostVideo |= sent.openTracks
	sent.block = nil
}

// getBacklogSize returns the bytes of the teacher's reference frames that have waited too long to be sent.
func (s *Session) getBacklogSize(now timeline.Instant) (size int) {
	queuedBefore := now.Add(-min(backlogAge, s.Policy.Delay*2/3))
	for index := s.blocks.Start(); index != s.blocks.End() && s.blocks.At(index).queuedAt < queuedBefore; index++ {
		if sent := s.blocks.At(index); sent.block != nil && sent.block.content.References&wire.GetSlotVideo(class.TeacherSlot) != 0 {
			size += max(sent.block.encoder.GetSourceCount()-int(sent.sentCount), 0) * sent.block.encoder.GetShardSize()
		}
	}
	return size
}

// KeepsCaptureOrder reports whether a publisher's next discardable frame keeps its place ahead of later reference frames. After a
// keyframe, it would otherwise arrive behind them, when no listener on stage can show it any more. It yields only to a backlog
// that outlasts a keyframe's, and to the repairs of a link with much loss.
func (s *Session) KeepsCaptureOrder() bool {
	if !s.hasLowLoss() {
		return false
	}
	unsentSize := 0
	for index := s.blocks.Start(); index != s.blocks.End(); index++ {
		if sent := s.blocks.At(index); sent.block != nil {
			unsentSize += max(int(sent.missingCount-sent.inFlightCount), 0) * sent.block.encoder.GetShardSize()
		}
	}
	return s.Path.GetPacingRate().GetTransmissionTime(unsentSize) < backlogAge
}

// HasVideoBacklog reports whether video is queued faster than the path takes it.
func (s *Session) HasVideoBacklog(now timeline.Instant) bool { return s.getBacklogSize(now) > 0 }

// CancelBlocks drops the blocks of tracks that are not wholly sent, or all of them if includeSent is set.
// TakeLostVideo reports the tracks that this breaks.
func (s *Session) CancelBlocks(tracks wire.VideoSet, includeSent bool) {
	for index := s.blocks.Start(); index != s.blocks.End(); index++ {
		sent := s.blocks.At(index)
		if sent.block != nil && sent.block.content.Tracks&tracks != 0 &&
			(includeSent || int(sent.sentCount) < sent.block.encoder.GetSourceCount()) {
			s.lostVideo |= sent.openTracks
			sent.block = nil
		}
	}
}

// CancelBlocksWithin drops the blocks that have only frames of tracks, which end with that.
func (s *Session) CancelBlocksWithin(tracks wire.VideoSet) {
	for index := s.blocks.Start(); tracks != 0 && index != s.blocks.End(); index++ {
		if sent := s.blocks.At(index); sent.block != nil && sent.block.content.Tracks&^tracks == 0 {
			sent.block = nil
		}
	}
}

// TakeLostVideo returns the tracks that lost a reference frame since the last call.
func (s *Session) TakeLostVideo() wire.VideoSet {
	lost := s.lostVideo
	s.lostVideo = 0
	return lost
}

// GetUndeliveredAge returns the time since the oldest block that is not acknowledged was queued.
func (s *Session) GetUndeliveredAge(now timeline.Instant) time.Duration {
	for index := s.blocks.Start(); index != s.blocks.End(); index++ {
		if sent := s.blocks.At(index); sent.block != nil {
			return now.Sub(sent.queuedAt)
		}
	}
	return 0
}
