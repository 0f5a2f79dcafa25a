package stream

import (
	"zuhra.academy/classroom/internal/stream/erasure"
	"zuhra.academy/classroom/internal/wire"
)

// Block is a group of whole video frames, erasure-coded once and shared by every session that sends it.
type Block struct {
	encoder erasure.Encoder
	content BlockContent
	// frames is the encoder's source without the padding.
	frames []byte
}

// BlockContent holds the tracks that have a frame in a block, those that have a frame on which later
// frames depend, and those that have a keyframe.
type BlockContent struct {
	Tracks, References, Keyframes wire.VideoSet
}

// NewBlock returns the block of these encoded frames, which total at most wire.MaxBlockSize bytes. Its shards
// are as small as their number allows, which makes parity cheap.
func NewBlock(frames [][]byte, content BlockContent) *Block {
	paddedSize, sourceCount := erasure.GetPaddedSize(sumSizes(frames), wire.MaxShardSize)
	return encodeBlock(frames, content, paddedSize, sourceCount)
}

// NewLargeBlock is NewBlock with shards of wire.LargeShardSize. The last one is sent without its padding, which
// leaves the rest of that datagram to the audio. Queue it only on a session whose UsesLargeBlocks is true.
func NewLargeBlock(frames [][]byte, content BlockContent) *Block {
	paddedSize, sourceCount := erasure.GetPaddedSize(sumSizes(frames), wire.LargeShardSize)
	if sourceCount > 1 {
		paddedSize = sourceCount * wire.LargeShardSize
	}
	return encodeBlock(frames, content, paddedSize, sourceCount)
}

func sumSizes(frames [][]byte) (size int) {
	for _, frame := range frames {
		size += len(frame)
	}
	return size
}

func encodeBlock(frames [][]byte, content BlockContent, paddedSize, sourceCount int) *Block {
	source := make([]byte, 0, paddedSize)
	for _, frame := range frames {
		source = append(source, frame...)
	}
	return &Block{erasure.NewEncoder(source[:paddedSize], sourceCount), content, source}
}

// getShard returns the shard at index of the block, which has this number in its session.
func (b *Block) getShard(number uint32, index int) wire.Shard {
	sourceCount, data := b.encoder.GetSourceCount(), b.encoder.GetShard(index)
	shard := wire.Shard{Block: uint16(number), Index: uint8(index), SourceCount: uint8(sourceCount), Data: data}
	if index == sourceCount-1 && len(data) == wire.LargeShardSize {
		if paddingSize := sourceCount*len(data) - len(b.frames); paddingSize > wire.OmissionHeaderSize {
			shard.Data, shard.OmittedSize = data[:len(data)-paddingSize], uint16(paddingSize)
		}
	}
	return shard
}
