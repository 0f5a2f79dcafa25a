package replica

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// The logs of all groups wait behind each write. So the later segments of a large part are first stored in several writes, under a
// random generation that no reader knows. One more write replaces the first segment and the manifest, which lists the later ones.
// A manifest also names the segments of earlier generations that have not changed.
const (
	maxBulkWriteSize = 1 << 20
	// manifestSuffix follows the part's key in the key of its manifest. A staged segment's key adds its segmentID.
	manifestSuffix                 byte = 0x80
	manifestKeySize, stagedKeySize      = partKeySize + 1, partKeySize + 1 + segmentIDSize
	// An entry of a manifest is a segmentID and the segment's 32-bit size.
	generationSize, segmentIDSize, manifestEntrySize = 8, 10, 14
)

// segmentID is a 64-bit generation and a 16-bit number.
type segmentID [segmentIDSize]byte

// segment is a range of a part's data.
type segment struct {
	id         segmentID
	start, end int
	// digest is zero if it is not known.
	digest   segmentDigest
	isStored bool
}

// stagedWrite is a batch of parts whose last one exceeds maxBulkWriteSize. Any other write of that part deletes its segments.
type stagedWrite struct {
	parts       []floor.Part
	manifestKey []byte
	generation  uint64
	// segments follow the first of the last part. Those that start before offset are stored.
	segments []segment
	offset   int
	// previous lists the segments of the stored part, if they are known.
	previous []segment
}

// newStagedWrite returns a write of every segment.
func newStagedWrite(id floor.Group, parts []floor.Part, generation uint64) *stagedWrite {
	part := &parts[len(parts)-1]
	write := &stagedWrite{parts: parts, manifestKey: append(newPartKey(id, part.ID), manifestSuffix), generation: generation}
	for start := partSegmentSize; start < len(part.Data); start += partSegmentSize {
		write.segments = append(write.segments, segment{start: start, end: min(start+partSegmentSize, len(part.Data))})
	}
	return write
}

// reuseSegments precedes the first write. segments is the result of splitByContent, and previous that of the stored part's write.
func (w *stagedWrite) reuseSegments(segments, previous []segment) {
	ids := make(map[segmentDigest]segmentID, len(previous))
	for _, stored := range previous {
		ids[stored.digest] = stored.id
	}
	for i := range segments {
		segments[i].id, segments[i].isStored = ids[segments[i].digest]
	}
	w.segments, w.previous = segments, previous
}

func (w *stagedWrite) getSegmentKey(id segmentID) []byte { return slices.Concat(w.manifestKey, id[:]) }

// putStagedSegments stores up to maxBulkWriteSize, and reports whether any segment was left.
func (s *storage) putStagedSegments(write *stagedWrite) bool {
	data, writtenSize := write.parts[len(write.parts)-1].Data, 0
	size := binary.BigEndian.AppendUint32(nil, uint32(len(data)))
	for number := range write.segments {
		next := &write.segments[number]
		if next.isStored {
			continue
		}
		if writtenSize += next.end - next.start; writtenSize > maxBulkWriteSize {
			break
		}
		binary.BigEndian.PutUint64(next.id[:], write.generation)
		binary.BigEndian.PutUint16(next.id[generationSize:], uint16(number))
		next.isStored, write.offset = true, next.end
		value := slices.Concat(size, data[next.start:next.end])
		s.mutations = append(s.mutations, link.Mutation{Key: write.getSegmentKey(next.id), Value: value})
	}
	return writtenSize > 0
}

// putStagedPart makes the staged segments current, and deletes all others of their part.
func (s *storage) putStagedPart(id floor.Group, write *stagedWrite) {
	var manifest []byte
	isCurrent := make(map[segmentID]bool)
	for _, old := range write.previous {
		isCurrent[old.id] = false
	}
	for _, current := range write.segments {
		manifest = binary.BigEndian.AppendUint32(append(manifest, current.id[:]...), uint32(current.end-current.start))
		isCurrent[current.id] = true
	}
	// The keys between two current segments are replaced ones or, between generations, those of an interrupted write.
	part := &write.parts[len(write.parts)-1]
	start, hasGap := newPartKey(id, part.ID), true
	for _, next := range slices.SortedFunc(maps.Keys(isCurrent), func(a, b segmentID) int { return bytes.Compare(a[:], b[:]) }) {
		key := write.getSegmentKey(next)
		if !isCurrent[next] {
			hasGap = true
			continue
		}
		if hasGap || !bytes.HasPrefix(start, key[:manifestKeySize+generationSize]) {
			s.mutations = append(s.mutations, link.Mutation{Key: start, End: key})
		}
		start, hasGap = slices.Concat(key, []byte{0}), false
	}
	s.mutations = append(s.mutations,
		link.Mutation{Key: start, End: newPartEndKey(id, part.ID)},
		newFirstSegment(id, part),
		link.Mutation{Key: write.manifestKey, Value: manifest})
}

// queuePartWrite stores a part of a transfer after its files. The group's later writes of parts wait for it.
func (g *group) queuePartWrite(part floor.Part) {
	if len(part.Data) <= maxBulkWriteSize {
		g.runAfterFileChanges(func(timeline.Instant) { g.storePart(part) })
		return
	}
	g.fileJobs.addJob(job{isBulk: true, finish: func(timeline.Instant) {
		g.snapshots.forgetSegments(part.ID)
		write := newStagedWrite(g.id, []floor.Part{part}, g.node.random.Uint64())
		g.runBulkWrite(0, func() bool {
			if g.node.storage.putStagedSegments(write) {
				return true
			}
			g.node.storage.putStagedPart(g.id, write)
			g.releaseBoardWhenDurable(part)
			return false
		})
	}})
}
