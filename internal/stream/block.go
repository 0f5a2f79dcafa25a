package stream

import (
	"zuhra.academy/classroom/internal/stream/erasure"
	"zuhra.academy/classroom/internal/wire"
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
