package stream

import (
	"time"

	"zuhra.academy/classroom/internal/erasure"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// maxBlockCount bounds a session's unacknowledged blocks, within the receiver's window.
	maxBlockCount = windowSize - 32
	// blockGracePeriod is how long a block is still repaired after its deadline: a late reference
	// frame is not shown, but the frames that depend on it are.
	blockGracePeriod = 600 * time.Millisecond
)

// Block is a group of whole video frames, erasure-coded once and shared by every session that sends it.
type Block struct {
	encoder erasure.Encoder
	// references holds the tracks that have a frame here on which later frames depend.
	references wire.VideoSet
}

// NewBlock returns the block of these encoded frames, which total at most wire.MaxBlockSize bytes.
func NewBlock(frames [][]byte, references wire.VideoSet) *Block {
	size := 0
	for _, frame := range frames {
		size += len(frame)
	}
	paddedSize, sourceCount := erasure.GetPaddedSize(size, wire.MaxShardSize)
	source := make([]byte, 0, paddedSize)
	for _, frame := range frames {
		source = append(source, frame...)
	}
	return &Block{erasure.NewEncoder(source[:paddedSize], sourceCount), references}
}

// sentBlock is one session's progress with a block. Any shard replaces any other, so counts suffice.
type sentBlock struct {
	// block is nil once the block is delivered or cancelled.
	block    *Block
	deadline timeline.Instant
	// missingCount is the number of further shards that the receiver is not known to have.
	missingCount, inFlightCount, sentCount int16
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
func (s *Session) QueueBlock(block *Block, deadline timeline.Instant) {
	if s.blocks.Len() >= maxBlockCount {
		s.dropOldestBlock()
	}
	s.blocks.Push(sentBlock{block: block, deadline: deadline, missingCount: int16(block.encoder.GetSourceCount())})
}

// HasUnsentBlock reports whether a block with a deadline before limit has not begun to be sent.
func (s *Session) HasUnsentBlock(limit timeline.Instant) bool {
	for index := s.blocks.Start(); index != s.blocks.End(); index++ {
		if sent := s.blocks.At(index); sent.block != nil && sent.sentCount == 0 {
			return sent.deadline < limit
		}
	}
	return false
}

// CancelUnsentBlocks drops the blocks of which no shard has been sent. TakeLostVideo reports their tracks.
func (s *Session) CancelUnsentBlocks() {
	for index := s.blocks.Start(); index != s.blocks.End(); index++ {
		if sent := s.blocks.At(index); sent.block != nil && sent.sentCount == 0 {
			s.lostVideo |= sent.block.references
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
	for s.blocks.Len() > 0 {
		if front := s.blocks.Front(); front.block != nil && now < front.deadline.Add(blockGracePeriod) {
			return
		}
		s.dropOldestBlock()
	}
}

func (s *Session) dropOldestBlock() {
	if sent := s.blocks.Front(); sent.block != nil {
		s.host.Stats.ExpiredBlocks++
		// Shards in flight may have completed the block.
		if sent.inFlightCount < sent.missingCount {
			s.lostVideo |= sent.block.references
		}
	}
	s.blocks.Pop()
}
