package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/restic/chunker"

	"zuhra.academy/classroom/internal/floor"
)

const (
	// The segments of splitByContent have 64 KiB on average.
	minContentSegmentSize, segmentBoundaryBitCount = 32 << 10, 15
	// segmentPolynomial is any irreducible one of degree 53. No reader depends on it.
	segmentPolynomial = chunker.Pol(0x3DA3358B4DC173)
)

type segmentDigest [sha256.Size]byte

// splitByContent returns the segments of data after its first. Their boundaries depend on the nearby bytes alone, so a change in one
// position leaves the other segments as they were.
func splitByContent(data []byte) (segments []segment) {
	reader := bytes.NewReader(data[partSegmentSize:])
	splitter := chunker.NewWithBoundaries(reader, segmentPolynomial, minContentSegmentSize, partSegmentSize)
	splitter.SetAverageBits(segmentBoundaryBitCount)
	for buffer := make([]byte, partSegmentSize); ; {
		// The only error is the end of data.
		chunk, err := splitter.Next(buffer)
		if err != nil {
			return segments
		}
		start := partSegmentSize + int(chunk.Start)
		segments = append(segments, segment{start: start, end: start + int(chunk.Length), digest: sha256.Sum256(chunk.Data)})
	}
}

// partReader is loadPartPair for a store that may hold staged segments. It skips those of an unfinished write.
type partReader struct {
	// partKey starts with the key of the last part.
	partKey []byte
	// missing holds the ranges of the last part's data that each unread segment of its manifest fills. The data keeps the length of its
	// first segment until none is left, and then gets size.
	missing map[segmentID][]segment
	size    int
	// currentPrefix starts the keys of the segments in disk formats up to 7, whose manifest is one generation.
	currentPrefix []byte
}

func (r *partReader) loadPair(parts *[]floor.Part, key, value []byte) error {
	if len(key) != manifestKeySize && len(key) != stagedKeySize {
		r.missing, r.partKey = nil, append(r.partKey[:0], key...)
		return loadPartPair(parts, key, value)
	}
	// The first write of a part may be unfinished.
	if !bytes.HasPrefix(r.partKey, key[:partKeySize]) {
		return nil
	}
	switch part := &(*parts)[len(*parts)-1]; {
	case len(key) == manifestKeySize && len(value) == generationSize:
		r.currentPrefix = slices.Concat(key, value)
		return nil
	case len(key) == manifestKeySize:
		return r.loadManifest(part, value)
	case bytes.Equal(key[:manifestKeySize+generationSize], r.currentPrefix):
		return loadPartPair(parts, key[:segmentKeySize], value)
	default:
		return r.loadSegment(part, segmentID(key[manifestKeySize:]), value)
	}
}

func (r *partReader) loadManifest(part *floor.Part, manifest []byte) error {
	r.missing, r.size = make(map[segmentID][]segment), len(part.Data)
	for entry := range slices.Chunk(manifest, manifestEntrySize) {
		if len(entry) < manifestEntrySize {
			return errPartPair
		}
		id, size := segmentID(entry), binary.BigEndian.Uint32(entry[segmentIDSize:])
		if size > partSegmentSize || r.size > math.MaxInt32-partSegmentSize {
			return errPartPair
		}
		r.missing[id], r.size = append(r.missing[id], segment{start: r.size, end: r.size + int(size)}), r.size+int(size)
	}
	part.Data = slices.Grow(part.Data, r.size-len(part.Data))
	return nil
}

func (r *partReader) loadSegment(part *floor.Part, id segmentID, value []byte) error {
	ranges := r.missing[id]
	for _, target := range ranges {
		if len(value) != partLengthSize+target.end-target.start {
			return errPartPair
		}
		copy(part.Data[target.start:target.end], value[partLengthSize:])
	}
	if delete(r.missing, id); len(ranges) > 0 && len(r.missing) == 0 {
		part.Data = part.Data[:r.size]
	}
	return nil
}
