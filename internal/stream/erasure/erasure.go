// Package erasure is a systematic, rateless Reed-Solomon code over GF(2^8): any sourceCount distinct
// shards of a block restore it. Parity shards are computed one at a time, when a receiver first needs
// them. journal/erasure-code.md explains why this uses the library's field kernels and not its encoder.
package erasure

import "github.com/klauspost/reedsolomon"

// ShardIndexCount is the number of distinct shards of a block, source shards included.
const ShardIndexCount = 256

var field reedsolomon.LowLevel

// getCoefficient returns an element of a Cauchy matrix, whose square submatrices are all invertible.
// parityIndex >= sourceCount > sourceIndex, so the divisor is not zero.
func getCoefficient(parityIndex, sourceIndex int) byte {
	return reedsolomon.Inv(byte(parityIndex ^ sourceIndex))
}

// Encoder produces the shards of one block.
type Encoder struct {
	source      []byte
	shardSize   int
	sourceCount int
	parity      [][]byte
}

// GetPaddedSize returns the size to which a block of dataSize bytes is padded so that it divides into
// the fewest equal shards of at most maxShardSize bytes, and the number of those shards.
func GetPaddedSize(dataSize, maxShardSize int) (paddedSize, sourceCount int) {
	sourceCount = (dataSize + maxShardSize - 1) / maxShardSize
	return (dataSize + sourceCount - 1) / sourceCount * sourceCount, sourceCount
}

// NewEncoder returns the encoder of source, whose size is a multiple of sourceCount. It retains source.
func NewEncoder(source []byte, sourceCount int) Encoder {
	return Encoder{source: source, shardSize: len(source) / sourceCount, sourceCount: sourceCount}
}

// GetSourceCount returns the number of shards that restore the block.
func (e *Encoder) GetSourceCount() int { return e.sourceCount }

// GetShardSize returns the size of every shard.
func (e *Encoder) GetShardSize() int { return e.shardSize }

// GetShard returns the shard with this index, below ShardIndexCount. Every shard of a block with one
// source shard is that shard.
func (e *Encoder) GetShard(index int) []byte {
	if e.sourceCount == 1 {
		return e.source
	}
	if index < e.sourceCount {
		return e.source[index*e.shardSize:][:e.shardSize]
	}
	for len(e.parity) <= index-e.sourceCount {
		shard := make([]byte, e.shardSize)
		for sourceIndex := range e.sourceCount {
			field.GalMulSliceXor(getCoefficient(e.sourceCount+len(e.parity), sourceIndex), e.GetShard(sourceIndex), shard)
		}
		e.parity = append(e.parity, shard)
	}
	return e.parity[index-e.sourceCount]
}

// Decoder restores one block from its shards.
type Decoder struct {
	source      []byte
	shardSize   int
	sourceCount int
	shardCount  int
	received    [ShardIndexCount / 64]uint64
	parity      []parityShard
}

type parityShard struct {
	index int
	data  []byte
}

// NewDecoder returns a decoder of a block of sourceCount shards of shardSize bytes.
func NewDecoder(sourceCount, shardSize int) Decoder {
	return Decoder{source: make([]byte, sourceCount*shardSize), shardSize: shardSize, sourceCount: sourceCount}
}

// HasShape reports whether the decoder was created with these parameters.
func (d *Decoder) HasShape(sourceCount, shardSize int) bool {
	return d.sourceCount == sourceCount && d.shardSize == shardSize
}

// AddShard copies a shard, whose trailing zeros data may omit. It returns the padded block with the shard
// that completes it, and nil otherwise.
func (d *Decoder) AddShard(index int, data []byte) []byte {
	if d.sourceCount == 1 {
		index = 0
	}
	if d.hasShard(index) || d.shardCount == d.sourceCount {
		return nil
	}
	d.received[index/64] |= 1 << (index % 64)
	d.shardCount++
	if index < d.sourceCount {
		copy(d.getSourceShard(index), data)
	} else {
		shard := make([]byte, d.shardSize)
		copy(shard, data)
		d.parity = append(d.parity, parityShard{index, shard})
	}
	if d.shardCount < d.sourceCount {
		return nil
	}
	if len(d.parity) > 0 {
		d.restoreMissingShards()
	}
	return d.source
}

func (d *Decoder) hasShard(index int) bool { return d.received[index/64]>>(index%64)&1 != 0 }

func (d *Decoder) getSourceShard(index int) []byte { return d.source[index*d.shardSize:][:d.shardSize] }

// restoreMissingShards solves the system of the missing source shards by Gauss-Jordan elimination.
// Every leading minor of a Cauchy matrix is non-zero, so no row exchange is needed.
func (d *Decoder) restoreMissingShards() {
	size := len(d.parity)
	missing := make([]int, 0, size)
	for index := range d.sourceCount {
		if !d.hasShard(index) {
			missing = append(missing, index)
			continue
		}
		for _, parity := range d.parity {
			field.GalMulSliceXor(getCoefficient(parity.index, index), d.getSourceShard(index), parity.data)
		}
	}
	matrix := make([]byte, size*size)
	getRow := func(row int) []byte { return matrix[row*size:][:size] }
	for row, parity := range d.parity {
		for column, index := range missing {
			getRow(row)[column] = getCoefficient(parity.index, index)
		}
	}
	for pivot := range size {
		inverse := reedsolomon.Inv(getRow(pivot)[pivot])
		field.GalMulSlice(inverse, getRow(pivot), getRow(pivot))
		field.GalMulSlice(inverse, d.parity[pivot].data, d.parity[pivot].data)
		for row := range size {
			if factor := getRow(row)[pivot]; row != pivot {
				field.GalMulSliceXor(factor, getRow(pivot), getRow(row))
				field.GalMulSliceXor(factor, d.parity[pivot].data, d.parity[row].data)
			}
		}
	}
	for row, index := range missing {
		copy(d.getSourceShard(index), d.parity[row].data)
	}
}
