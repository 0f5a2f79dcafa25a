package stream

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/wire"
)

func TestChunksLargerThanADatagramArriveWholeAtHighLoss(t *testing.T) {
	const eventCount = 600
	getBody := func(number uint32) []byte {
		return append(binary.BigEndian.AppendUint32(nil, number), makePayload(number, class.MaxEncodedSize-4-int(number*397%3000))...)
	}
	p, received, queuedCount := newPair(badLink, audience, 1), map[uint32]bool{}, uint32(0)
	p.receiver.handle = func(chunk *wire.Chunk) {
		number := binary.BigEndian.Uint32(chunk.Body)
		received[number] = true
		if !bytes.Equal(chunk.Body, getBody(number)) {
			t.Fatalf("event %d is corrupt", number)
		}
	}
	p.runFor(2*time.Minute, func() {
		chunk := wire.AppendBody(nil, wire.ChunkEvent, getBody(queuedCount))
		if queuedCount < eventCount && p.sender.session.QueueChunk(EventQueue, chunk, OriginControl) {
			queuedCount++
		}
	})
	if partialCount := len(p.receiver.session.segments); len(received) != eventCount || partialCount > maxQueueLength/2 {
		t.Errorf("%d of %d events arrived, and %d partial chunks remain", len(received), eventCount, partialCount)
	}
}
