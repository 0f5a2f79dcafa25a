package replica

import (
	"bytes"
	"encoding/binary"
	"slices"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// The logs of all groups wait behind each write. So the later segments of a large part are first stored in several writes,
// under a random generation that no reader knows. One more write replaces the first segment, and names that generation.
const (
	maxBulkWriteSize = 1 << 20
	// generationSuffix follows the part's key in the key of the current generation. A staged segment's key adds its generation and number.
	generationSuffix                 byte = 0x80
	generationKeySize, stagedKeySize      = partKeySize + 1, partKeySize + 11
)

// stagedWrite is a batch of parts whose last one exceeds maxBulkWriteSize. Any other write of that part deletes its segments.
type stagedWrite struct {
	parts []floor.Part
	// prefix starts the key of each segment, and ends with the generation.
	prefix []byte
	// offset is that of the next segment in the last part's data.
	offset int
}

func newStagedWrite(id floor.Group, parts []floor.Part, generation uint64) *stagedWrite {
	prefix := binary.BigEndian.AppendUint64(append(newPartKey(id, parts[len(parts)-1].ID), generationSuffix), generation)
	return &stagedWrite{parts: parts, prefix: slices.Clip(prefix), offset: partSegmentSize}
}

// putStagedSegments stores up to maxBulkWriteSize, and reports whether any segment was left.
func (s *storage) putStagedSegments(write *stagedWrite) bool {
	data, start := write.parts[len(write.parts)-1].Data, write.offset
	size := binary.BigEndian.AppendUint32(nil, uint32(len(data)))
	for ; write.offset < min(len(data), start+maxBulkWriteSize); write.offset += partSegmentSize {
		s.mutations = append(s.mutations, link.Mutation{
			Key:   binary.BigEndian.AppendUint16(write.prefix, uint16(write.offset/partSegmentSize)),
			Value: slices.Concat(size, data[write.offset:min(write.offset+partSegmentSize, len(data))]),
		})
	}
	return write.offset > start
}

// putStagedPart makes the staged segments current, and deletes all others of their part.
func (s *storage) putStagedPart(id floor.Group, write *stagedWrite) {
	part := &write.parts[len(write.parts)-1]
	s.mutations = append(s.mutations,
		link.Mutation{Key: newPartKey(id, part.ID), End: write.prefix},
		link.Mutation{Key: slices.Concat(write.prefix, []byte{0xFF}), End: newPartEndKey(id, part.ID)},
		newFirstSegment(id, part),
		link.Mutation{Key: write.prefix[:generationKeySize], Value: write.prefix[generationKeySize:]})
}

// queuePartWrite stores a part of a transfer after its files. The group's later writes of parts wait for it.
func (g *group) queuePartWrite(part floor.Part) {
	if len(part.Data) <= maxBulkWriteSize {
		g.runAfterFileChanges(func(timeline.Instant) { g.storePart(part) })
		return
	}
	g.fileJobs.addJob(job{isBulk: true, finish: func(timeline.Instant) {
		// A snapshot's staged write starts again, as after storePart.
		g.snapshots.staged = nil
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

// partReader is loadPartPair for a store that may hold staged segments. It skips those of an unfinished write.
type partReader struct{ currentPrefix []byte }

func (r *partReader) loadPair(parts *[]floor.Part, key, value []byte) error {
	switch {
	case len(key) == generationKeySize:
		r.currentPrefix = slices.Concat(key, value)
	case len(key) != stagedKeySize:
		return loadPartPair(parts, key, value)
	case bytes.Equal(key[:stagedKeySize-2], r.currentPrefix):
		return loadPartPair(parts, key[:segmentKeySize], value)
	}
	return nil
}
