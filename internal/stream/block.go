package stream

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/erasure"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// maxBlockCount bounds a session's unacknowledged blocks, within the receiver's window.
	maxBlockCount = windowSize - 32
	// blockGracePeriod is how long a block is still repaired after its deadline: a late reference
	// frame is not shown, but the frames that depend on it are.
	blockGracePeriod       = 600 * time.Millisecond
	discardableGracePeriod = 60 * time.Millisecond
	// backlogAge is the wait from which unsent video counts as a backlog rather than as a keyframe. A
	// short playout delay lowers it.
	backlogAge = 300 * time.Millisecond
)

// Block is a group of whole video frames, erasure-coded once and shared by every session that sends it.
type Block struct {
	encoder erasure.Encoder
	content BlockContent
}

// BlockContent holds the tracks that have a frame in a block, those that have a frame on which later
// frames depend, and those that have a keyframe.
type BlockContent struct {
	Tracks, References, Keyframes wire.VideoSet
}

// blockPriority orders blocks on a full path. The lowest value goes first.
type blockPriority uint8

const (
	priorityTeacherReference blockPriority = iota
	priorityTeacherDiscardable
	priorityStudentReference
	priorityStudentDiscardable
	priorityCount
)

func (c BlockContent) getPriority() blockPriority {
	teacher := wire.GetSlotVideo(class.TeacherSlot)
	switch {
	case c.Tracks&teacher != 0 && c.References != 0:
		return priorityTeacherReference
	case c.Tracks&teacher != 0:
		return priorityTeacherDiscardable
	case c.References != 0:
		return priorityStudentReference
	default:
		return priorityStudentDiscardable
	}
}

// NewBlock returns the block of these encoded frames, which total at most wire.MaxBlockSize bytes.
func NewBlock(frames [][]byte, content BlockContent) *Block {
	size := 0
	for _, frame := range frames {
		size += len(frame)
	}
	paddedSize, sourceCount := erasure.GetPaddedSize(size, wire.MaxShardSize)
	source := make([]byte, 0, paddedSize)
	for _, frame := range frames {
		source = append(source, frame...)
	}
	return &Block{erasure.NewEncoder(source[:paddedSize], sourceCount), content}
}

// sentBlock is one session's progress with a block. Any shard replaces any other, so counts suffice.
type sentBlock struct {
	// block is nil once the block is delivered or cancelled.
	block              *Block
	queuedAt, deadline timeline.Instant
	keyframes          wire.VideoSet
	// missingCount is the number of further shards that the receiver is not known to have.
	missingCount, inFlightCount, sentCount int16
	priority                               blockPriority
}

func (b *sentBlock) recordOutcome(wasInFlight, isDelivered bool) {
	if wasInFlight {
		b.inFlightCount--
	}
	if isDelivered {
		if b.missingCount--; b.missingCount <= 0 {
			b.block = nil
		}
	}
}

// QueueBlock queues block, which should arrive by deadline.
func (s *Session) QueueBlock(now timeline.Instant, block *Block, deadline timeline.Instant) {
	if s.blocks.Len() >= maxBlockCount {
		s.dropOldestBlock()
	}
	s.blocks.Push(sentBlock{block: block, keyframes: block.content.Keyframes, priority: block.content.getPriority(),
		queuedAt: now, deadline: deadline, missingCount: int16(block.encoder.GetSourceCount())})
}

// getBacklogSize returns the bytes of the teacher's reference frames that have waited too long to be sent.
func (s *Session) getBacklogSize(now timeline.Instant) (size int) {
	for index := s.blocks.Start(); index != s.blocks.End() && now.Sub(s.blocks.At(index).queuedAt) > min(backlogAge, s.Policy.Delay*2/3); index++ {
		if sent := s.blocks.At(index); sent.block != nil && sent.priority == priorityTeacherReference {
			size += max(sent.block.encoder.GetSourceCount()-int(sent.sentCount), 0) * sent.block.encoder.GetShardSize()
		}
	}
	return size
}

// HasVideoBacklog reports whether video is queued faster than the path takes it.
func (s *Session) HasVideoBacklog(now timeline.Instant) bool { return s.getBacklogSize(now) > 0 }

// CancelBlocks drops the blocks that are not wholly sent, or all if includeSent is set. TakeLostVideo
// reports their tracks.
func (s *Session) CancelBlocks(includeSent bool) {
	for index := s.blocks.Start(); index != s.blocks.End(); index++ {
		if sent := s.blocks.At(index); sent.block != nil && (includeSent || int(sent.sentCount) < sent.block.encoder.GetSourceCount()) {
			s.lostVideo |= sent.block.content.References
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

func (s *Session) trimBlocks(now timeline.Instant) {
	for index := s.blocks.Start(); index != s.blocks.End() && s.blocks.At(index).deadline.Add(discardableGracePeriod) < now; index++ {
		if sent := s.blocks.At(index); sent.block != nil && sent.block.content.References == 0 {
			s.host.Stats.ExpiredBlocks++
			sent.block = nil
		}
	}
	for s.blocks.Len() > 0 {
		if front := s.blocks.Front(); front.block != nil && now < front.deadline.Add(blockGracePeriod) {
			return
		}
		s.dropOldestBlock()
	}
}

// getRestartedVideo returns the tracks that have a keyframe after the oldest block.
func (s *Session) getRestartedVideo() (tracks wire.VideoSet) {
	for index := s.blocks.Start() + 1; index != s.blocks.End(); index++ {
		tracks |= s.blocks.At(index).keyframes
	}
	return tracks
}

func (s *Session) dropOldestBlock() {
	if sent := s.blocks.Front(); sent.block != nil {
		s.host.Stats.ExpiredBlocks++
		// Shards in flight may have completed the block.
		if sent.inFlightCount < sent.missingCount {
			s.lostVideo |= sent.block.content.References &^ s.getRestartedVideo()
		}
	}
	s.blocks.Pop()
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
