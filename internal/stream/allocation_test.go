package stream

import (
	"bytes"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// payloadCounter is an UpstreamOwner that counts the frames with the expected payload.
type payloadCounter struct {
	UpstreamOwner
	expected [][]byte
	count    int
}

func (c *payloadCounter) HandleFrame(_ timeline.Instant, frame *wire.Frame) {
	if bytes.Equal(frame.Payload, c.expected[frame.Sequence]) {
		c.count++
	}
}

// Each block needs parity that precedes a source shard, and each second frame waits for its reference.
func TestRepairedAndReorderedVideoAllocatesNothing(t *testing.T) {
	const runCount = 50
	owner := new(payloadCounter)
	var blocks []*Block
	for sequence := range uint32(2 * (runCount + 1)) {
		frame := wire.Frame{
			Stream: wire.StreamID{Track: wire.GetVideoTrack(0)}, Sequence: sequence, ReferenceDistance: uint16(sequence % 2),
			Payload: makePayload(sequence, 5*wire.MaxShardSize/2),
		}
		owner.expected = append(owner.expected, frame.Payload)
		blocks = append(blocks, NewBlock([][]byte{wire.AppendFrame(nil, &frame)}, BlockContent{}))
		blocks[sequence].encoder.AppendShard(nil, 4) // The encoder allocates its parity on first use.
	}
	host := NewHost(nil)
	session, source := NewSession(0, host, 1, Policy{}), NewUpstream(host, link.ClassRoute{}, owner).AddSource(link.Address{}, Policy{})
	first, buffer := uint32(0), make([]byte, 0, wire.MaxShardSize)
	allocationCount := testing.AllocsPerRun(runCount, func() {
		for _, number := range [...]uint32{first + 1, first} {
			for _, index := range [...]int{3, 0, 4} {
				data := blocks[number].encoder.AppendShard(buffer, index)
				shard := wire.Shard{Block: uint16(number), Index: uint8(index), SourceCount: 3, Data: data}
				session.handleShard(0, &shard, source)
			}
		}
		first += 2
	})
	if allocationCount != 0 || owner.count != len(blocks) {
		t.Errorf("%v allocations per run and %d intact frames, expected 0 and %d", allocationCount, owner.count, len(blocks))
	}
}

func TestDuplicateEventAllocatesNothing(t *testing.T) {
	upstream := NewUpstream(NewHost(nil), link.ClassRoute{}, nil)
	upstream.Merger.nextEvent = 8
	chunk := wire.Chunk{Kind: wire.ChunkEvent, Body: class.AppendEvent(nil, &class.Event{Index: 7, Kind: class.EventBan, User: "student"})}
	var err error
	if count := testing.AllocsPerRun(10, func() { err = upstream.mergeChunk(0, &chunk) }); count != 0 || err != nil {
		t.Errorf("%v allocations and the error %v, expected none", count, err)
	}
}
