package erasure

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/reedsolomon"

	"zuhra.academy/classroom/internal/bufferpool"
	"zuhra.academy/classroom/internal/wire"
)

// testBuffers gives each decoder the stale bytes of earlier ones.
var testBuffers bufferpool.Pool

func makeSource(size int) []byte {
	source := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(source)
	return source
}

// newSplitEncoder returns the encoder of source, in parts that are both smaller and larger than a shard.
func newSplitEncoder(source []byte, sourceCount int) Encoder {
	var parts [][]byte
	random, shardSize := rand.New(rand.NewPCG(1, uint64(len(source)))), len(source)/sourceCount
	for len(source) > 0 {
		size := min(random.IntN(3*shardSize), len(source))
		parts, source = append(parts, source[:size]), source[size:]
	}
	return NewEncoder(parts, sourceCount, shardSize)
}

func TestPartsAreFollowedByZeros(t *testing.T) {
	const sourceCount, shardSize = 3, 40
	for paddingSize := range shardSize {
		part := makeSource(sourceCount*shardSize - paddingSize)
		encoder := NewEncoder([][]byte{part}, sourceCount, shardSize)
		for _, indexes := range [][]int{{0, 1, 2}, {3, 4, 5}} {
			checkDecoding(t, slices.Concat(part, make([]byte, paddingSize)), &encoder, indexes)
		}
	}
}

func checkDecoding(t *testing.T, source []byte, encoder *Encoder, indexes []int) {
	t.Helper()
	decoder := NewDecoder(&testBuffers, encoder.GetSourceCount(), encoder.GetShardSize())
	defer decoder.ReleaseBuffer()
	for position, index := range indexes {
		block := decoder.AddShard(index, encoder.AppendShard(nil, index))
		if isLast := position == len(indexes)-1; isLast && !bytes.Equal(block, source) || !isLast && block != nil {
			t.Fatalf("shards %v: wrong result after shard %d", indexes, index)
		}
		if decoder.AddShard(index, encoder.AppendShard(nil, index)) != nil {
			t.Fatalf("shards %v: the duplicate of shard %d returned a block", indexes, index)
		}
	}
}

func TestAnySourceCountShardsRestoreTheBlock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for sourceCount := 1; sourceCount <= wire.MaxSourceShardCount; sourceCount++ {
		source := makeSource(sourceCount * (1 + random.IntN(100)))
		encoder := newSplitEncoder(source, sourceCount)
		checkDecoding(t, source, &encoder, random.Perm(ShardIndexCount)[:sourceCount])
		checkDecoding(t, source, &encoder, random.Perm(sourceCount + 1)[:sourceCount])
	}
}

func TestEveryPairOfShardsRestoresABlockOfTwo(t *testing.T) {
	source := makeSource(2 * 5)
	encoder := newSplitEncoder(source, 2)
	for first := range ShardIndexCount {
		for second := range first {
			checkDecoding(t, source, &encoder, []int{first, second})
		}
	}
}

func TestPaddedBlockHasTheFewestEqualShards(t *testing.T) {
	for size := 1; size <= wire.MaxBlockSize; size++ {
		padded, count := GetPaddedSize(size, wire.MaxShardSize)
		if padded < size || padded-size >= count || padded%count != 0 || padded/count > wire.MaxShardSize ||
			(count-1)*wire.MaxShardSize >= size {
			t.Fatalf("GetPaddedSize(%d) = %d, %d", size, padded, count)
		}
	}
}

// newLibraryCode returns the library's encoder of the same code, and the shards of source with empty parity.
func newLibraryCode(
	tb testing.TB, source []byte, sourceCount, parityCount int, options ...reedsolomon.Option,
) (reedsolomon.Encoder, [][]byte) {
	options = append(options, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
	code, err := reedsolomon.New(sourceCount, parityCount, options...)
	if err != nil {
		tb.Fatal(err)
	}
	shardSize := len(source) / sourceCount
	return code, slices.Collect(slices.Chunk(slices.Concat(source, make([]byte, parityCount*shardSize)), shardSize))
}

func TestParityEqualsTheLibrarysCauchyCode(t *testing.T) {
	for _, sourceCount := range []int{2, 7, wire.MaxSourceShardCount} {
		source := makeSource(sourceCount * 99)
		encoder := newSplitEncoder(source, sourceCount)
		code, shards := newLibraryCode(t, source, sourceCount, ShardIndexCount-sourceCount)
		if err := code.Encode(shards); err != nil {
			t.Fatal(err)
		}
		for index, expected := range shards {
			if !bytes.Equal(encoder.AppendShard(nil, index), expected) {
				t.Fatalf("sourceCount %d: shard %d differs", sourceCount, index)
			}
		}
	}
}

// BenchmarkEncode produces parityCount new shards. The library encodes all of its parity in one call:
// "library-exact" knows the count in advance, and "library-2k" allows for 40% loss with a margin.
func BenchmarkEncode(b *testing.B) {
	for _, sourceCount := range []int{2, 7, 27} {
		source := makeSource(sourceCount * wire.MaxShardSize)
		for _, parityCount := range []int{1, sourceCount} {
			name := fmt.Sprintf("k=%d/parity=%d/", sourceCount, parityCount)
			b.Run(name+"own", func(b *testing.B) {
				for b.Loop() {
					encoder := newSplitEncoder(source, sourceCount)
					encoder.AppendShard(nil, sourceCount+parityCount-1)
				}
			})
			b.Run(name+"library-exact", func(b *testing.B) { benchmarkLibraryEncode(b, source, sourceCount, parityCount) })
		}
		b.Run(fmt.Sprintf("k=%d/library-2k", sourceCount), func(b *testing.B) {
			benchmarkLibraryEncode(b, source, sourceCount, 2*sourceCount)
		})
	}
}

func benchmarkLibraryEncode(b *testing.B, source []byte, sourceCount, parityCount int) {
	code, shards := newLibraryCode(b, source, sourceCount, parityCount)
	for b.Loop() {
		for index := range parityCount {
			shards[sourceCount+index] = make([]byte, wire.MaxShardSize)
		}
		if err := code.Encode(shards); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkDecode includes copying each shard out of its datagram. Erasure patterns rarely repeat on
// a real link, so the library runs without its cache of inverted matrices, and with it as its best case.
func BenchmarkDecode(b *testing.B) {
	for _, shape := range [][2]int{{2, 1}, {7, 1}, {7, 3}, {27, 1}, {27, 11}} {
		sourceCount, erasedCount := shape[0], shape[1]
		source := makeSource(sourceCount * wire.MaxShardSize)
		encoder := newSplitEncoder(source, sourceCount)
		name := fmt.Sprintf("k=%d/erased=%d/", sourceCount, erasedCount)
		b.Run(name+"own", func(b *testing.B) {
			for b.Loop() {
				decoder := NewDecoder(&testBuffers, sourceCount, wire.MaxShardSize)
				for index := erasedCount; index < sourceCount+erasedCount; index++ {
					decoder.AddShard(index, encoder.AppendShard(nil, index))
				}
				decoder.ReleaseBuffer()
			}
		})
		for _, hasCache := range []bool{false, true} {
			b.Run(fmt.Sprintf("%slibrary-cache=%t", name, hasCache), func(b *testing.B) {
				code, shards := newLibraryCode(b, source, sourceCount, sourceCount, reedsolomon.WithInversionCache(hasCache))
				for b.Loop() {
					clear(shards)
					for index := erasedCount; index < sourceCount+erasedCount; index++ {
						shards[index] = encoder.AppendShard(nil, index)
					}
					if err := code.ReconstructData(shards); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
