package stream

import (
	"bytes"
	"slices"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// queueSegments queues a chunk that no datagram holds. Each segment is repeated by itself.
func (l *chunkQueue) queueSegments(id QueueID, chunk []byte, origin timeline.Instant) {
	parts := slices.Collect(slices.Chunk(chunk, wire.MaxSegmentSize))
	segment := wire.Segment{QueueID: uint8(id), Number: l.items.End(), Count: uint8(len(parts))}
	for index, part := range parts {
		segment.Index, segment.Data = uint8(index), part
		l.items.Push(item{chunk: wire.AppendSegment(nil, &segment), copyState: copyState{origin: origin}})
	}
}

type partialChunk struct {
	queueID uint8
	number  uint32
	parts   [wire.MaxSegmentCount][]byte
}

// segmentAssembler restores chunks from their segments.
type segmentAssembler []partialChunk

// addSegment returns the chunk that segment completes, or nil.
func (a *segmentAssembler) addSegment(segment *wire.Segment) []byte {
	// A queue's items span at most maxQueueLength, so the sender has given up an older chunk, or it is a duplicate's.
	*a = slices.DeleteFunc(*a, func(c partialChunk) bool {
		return c.queueID == segment.QueueID && int32(segment.Number-c.number) > maxQueueLength+wire.MaxSegmentCount
	})
	index := slices.IndexFunc(*a, func(c partialChunk) bool { return c.queueID == segment.QueueID && c.number == segment.Number })
	if index < 0 {
		// Only a peer that breaks the protocol reaches this bound.
		if len(*a) == int(queueCount)*maxQueueLength {
			*a = nil
		}
		index, *a = len(*a), append(*a, partialChunk{queueID: segment.QueueID, number: segment.Number})
	}
	parts := (*a)[index].parts[:segment.Count]
	parts[segment.Index] = bytes.Clone(segment.Data)
	if slices.ContainsFunc(parts, func(part []byte) bool { return part == nil }) {
		return nil
	}
	chunk := slices.Concat(parts...)
	*a = slices.Delete(*a, index, index+1)
	return chunk
}

func (s *Session) handleSegment(now timeline.Instant, segment *wire.Segment, handler Handler) (isValid bool) {
	encoded := s.segments.addSegment(segment)
	if encoded == nil {
		return true
	}
	reader, chunk := codec.NewReader(encoded), &wire.Chunk{}
	wire.ReadChunk(&reader, chunk)
	return reader.Err() == nil && chunk.Kind != wire.ChunkSegment && s.handleChunk(now, chunk, handler)
}
