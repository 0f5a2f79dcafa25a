package replica

import (
	"encoding/binary"
	"errors"
	"slices"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

// A part is stored in segments, because Pebble holds a whole value in memory for each table that it reads or compacts. The first
// segment has the part's key, and ends with the part's index. The others add their number to the key, and start with the part's size.
const (
	partSegmentSize               = 256 << 10
	partKeySize, segmentKeySize   = 6, 8
	partIndexSize, partLengthSize = 8, 4
	// version2SlideKeySize adds the ID of a slide to the key of its class's part.
	version2SlideKeySize = 10
)

var errPartPair = errors.New("the pair is not a segment of a part, or does not follow the first")

func newPartKey(id floor.Group, part floor.PartID) []byte {
	return binary.BigEndian.AppendUint32([]byte{keyPart, byte(id)}, uint32(part))
}

func newPartEndKey(id floor.Group, part floor.PartID) []byte {
	return append(newPartKey(id, part), 0xFF)
}

func newFirstSegment(id floor.Group, part *floor.Part) link.Mutation {
	value := slices.Concat(part.Data[:min(len(part.Data), partSegmentSize)], binary.BigEndian.AppendUint64(nil, part.Index))
	return link.Mutation{Key: newPartKey(id, part.ID), Value: value}
}

func (s *storage) putPart(id floor.Group, part *floor.Part) {
	key, firstSize := newPartKey(id, part.ID), min(len(part.Data), partSegmentSize)
	s.mutations = append(s.mutations,
		link.Mutation{Key: key, End: newPartEndKey(id, part.ID)},
		newFirstSegment(id, part))
	size, number := binary.BigEndian.AppendUint32(nil, uint32(len(part.Data))), uint16(0)
	for segment := range slices.Chunk(part.Data[firstSize:], partSegmentSize) {
		number++
		s.mutations = append(
			s.mutations,
			link.Mutation{Key: binary.BigEndian.AppendUint16(slices.Clip(key), number), Value: slices.Concat(size, segment)},
		)
	}
}

func checkPartPair(key, value []byte) error {
	isFirst := (len(key) == partKeySize || len(key) == version2SlideKeySize) && len(value) >= partIndexSize
	hasLaterKey := len(key) == segmentKeySize || len(key) == manifestKeySize || len(key) == stagedKeySize
	if !isFirst && (!hasLaterKey || len(value) < partLengthSize) {
		return errPartPair
	}
	return nil
}

// loadPartPair starts a new element of parts, or continues the last.
func loadPartPair(parts *[]floor.Part, key, value []byte) error {
	if err := checkPartPair(key, value); err != nil {
		return err
	}
	id := floor.PartID(binary.BigEndian.Uint32(key[2:]))
	if len(key) == segmentKeySize {
		if len(*parts) == 0 || (*parts)[len(*parts)-1].ID != id {
			return errPartPair
		}
		last := &(*parts)[len(*parts)-1]
		missingSize := max(int(binary.BigEndian.Uint32(value))-len(last.Data), 0)
		last.Data = append(slices.Grow(last.Data, missingSize), value[partLengthSize:]...)
		return nil
	}
	if len(key) == version2SlideKeySize {
		id |= floor.PartID(binary.BigEndian.Uint32(key[partKeySize:])) << 32
	}
	dataSize := len(value) - partIndexSize
	*parts = append(*parts, floor.Part{ID: id, Index: binary.BigEndian.Uint64(value[dataSize:]), Data: slices.Clone(value[:dataSize])})
	return nil
}
