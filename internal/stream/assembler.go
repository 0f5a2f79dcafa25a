package stream

import (
	"slices"

	"zuhra.academy/classroom/internal/bufferpool"
	"zuhra.academy/classroom/internal/stream/erasure"
	"zuhra.academy/classroom/internal/wire"
)

// maxPartialSize bounds the memory of a session's incomplete blocks. It is several seconds of a
// teacher's three layers.
const maxPartialSize = 1 << 20

type partialBlock struct {
	number  uint32
	size    int
	decoder erasure.Decoder
}

// blockAssembler restores blocks from their shards.
type blockAssembler struct {
	completed   window
	partial     []partialBlock
	partialSize int
}

func (a *blockAssembler) getBlockNumber(shard *wire.Shard) uint32 {
	return a.completed.largest + uint32(int16(shard.Block-uint16(a.completed.largest)))
}

// findBlock returns an index of partial, or -1.
func (a *blockAssembler) findBlock(number uint32) int {
	return slices.IndexFunc(a.partial, func(block partialBlock) bool { return block.number == number })
}

// addShard returns the block that shard completes, or nil. The caller owns the block, and releases it to buffers.
func (a *blockAssembler) addShard(buffers *bufferpool.Pool, shard *wire.Shard) []byte {
	number := a.getBlockNumber(shard)
	if !a.completed.isNew(number) {
		return nil
	}
	shardSize := len(shard.Data) + int(shard.OmittedSize)
	index := a.findBlock(number)
	if index < 0 {
		for len(a.partial) >= maxBlockCount || a.partialSize > maxPartialSize ||
			len(a.partial) > 0 && !a.completed.isNew(a.partial[0].number) {
			a.partial[0].decoder.ReleaseBuffer()
			a.removeBlock(0)
		}
		size := int(shard.SourceCount) * shardSize
		a.partialSize += size
		index = len(a.partial)
		a.partial = append(a.partial, partialBlock{number, size, erasure.NewDecoder(buffers, int(shard.SourceCount), shardSize)})
	}
	decoder := &a.partial[index].decoder
	if !decoder.HasShape(int(shard.SourceCount), shardSize) {
		return nil
	}
	block := decoder.AddShard(int(shard.Index), shard.Data)
	if block != nil {
		a.completed.add(number)
		a.removeBlock(index)
	}
	return block
}

func (a *blockAssembler) removeBlock(index int) {
	a.partialSize -= a.partial[index].size
	a.partial = slices.Delete(a.partial, index, index+1)
}
