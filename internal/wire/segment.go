package wire

import (
	"math"

	"zuhra.academy/classroom/internal/codec"
)

// ChunkSegment carries a part of a chunk that is larger than MaxChunkSize.
const ChunkSegment ChunkKind = 28

// MaxSegmentCount segments of MaxSegmentSize hold the largest chunk.
const (
	MaxSegmentCount = 4
	MaxSegmentSize  = MaxChunkSize - 16
)

// Segment is part Index of the Count parts of a chunk.
type Segment struct {
	// QueueID and Number identify the chunk. Number grows within each of the sender's queues.
	QueueID      uint8
	Number       uint32
	Index, Count uint8
	Data         []byte
}

// AppendSegment appends a ChunkSegment.
func AppendSegment(dst []byte, segment *Segment) []byte {
	dst = codec.AppendUint(append(dst, byte(ChunkSegment), segment.QueueID), segment.Number)
	return codec.AppendBytes(append(dst, segment.Index, segment.Count), segment.Data)
}

func readSegment(r *codec.Reader) Segment {
	segment := Segment{
		QueueID: r.ReadByteValue(), Number: uint32(r.ReadUint(math.MaxUint32)), Index: r.ReadByteValue(), Count: r.ReadByteValue(),
		Data: r.ReadBytes(MaxSegmentSize),
	}
	if segment.Index >= segment.Count || segment.Count > MaxSegmentCount || len(segment.Data) == 0 {
		r.Fail()
	}
	return segment
}
