package stream

import (
	"zuhra.academy/classroom/internal/stream/erasure"
	"zuhra.academy/classroom/internal/wire"
)

// Block is a group of whole video frames, erasure-coded once and shared by every session that sends it.
type Block struct {
	encoder erasure.Encoder
	content BlockContent
	// paddingSize is the number of zeros that follow the frames in the last source shard.
	paddingSize int
}

// BlockContent holds the tracks that have a frame in a block, those that have a frame on which later
// frames depend, and those that have a keyframe.
type BlockContent struct {
	Tracks, References, Keyframes wire.VideoSet
}

// NewBlock returns the block of these encoded frames, which total at most wire.MaxBlockSize bytes. It retains frames. Its shards
// fit every path, and are as small as their number allows, which makes parity cheap.
func NewBlock(frames [][]byte, content BlockContent) *Block {
	return NewSizedBlock(frames, content, getEvenShardSize(sumSizes(frames), wire.MaxShardSize))
}

// NewSizedBlock is NewBlock with shards of shardSize bytes, which is a result of Session.ChooseShardSize.
func NewSizedBlock(frames [][]byte, content BlockContent, shardSize int) *Block {
	size := sumSizes(frames)
	sourceCount := (size + shardSize - 1) / shardSize
	return &Block{erasure.NewEncoder(frames, sourceCount, shardSize), content, sourceCount*shardSize - size}
}

// getEvenShardSize returns the size of the fewest equal shards of at most maxShardSize bytes that hold size bytes.
func getEvenShardSize(size, maxShardSize int) int {
	paddedSize, sourceCount := erasure.GetPaddedSize(size, maxShardSize)
	return paddedSize / sourceCount
}

func sumSizes(frames [][]byte) (size int) {
	for _, frame := range frames {
		size += len(frame)
	}
	return size
}

// getShardHeader returns the header of the shard at index of the block, which has this number in its session. Padding beyond that
// of an even division is not sent, which leaves the rest of the last source shard's datagram to the audio.
func (b *Block) getShardHeader(number uint32, index int) wire.ShardHeader {
	sourceCount, shardSize := b.encoder.GetSourceCount(), b.encoder.GetShardSize()
	header := wire.ShardHeader{Block: uint16(number), Index: uint8(index), SourceCount: uint8(sourceCount), DataSize: uint16(shardSize)}
	if index == sourceCount-1 && b.paddingSize >= max(sourceCount, wire.OmissionHeaderSize+1) {
		header.DataSize, header.OmittedSize = uint16(shardSize-b.paddingSize), uint16(b.paddingSize)
	}
	return header
}
