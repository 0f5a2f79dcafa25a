package stream

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/wire"
)

func TestControlMessageDoesNotWaitBehindBulkData(t *testing.T) {
	const delay, maxQueueDelay = 40 * time.Millisecond, 300 * time.Millisecond
	for _, queueID := range []QueueID{EventQueue, CatchUpQueue, BulkQueue} {
		p := newPair(netem.Params{Delay: delay, BitsPerSecond: 400e3, QueueDepth: 400 * time.Millisecond}, audience, 1)
		session := &p.sender.session
		session.Path.AssumeCapacity(400 * congestion.Kbps)
		// A full queue takes over 5 s on this link.
		for range maxQueueLength {
			session.QueueChunk(queueID, wire.AppendBody(nil, wire.ChunkEvent, make([]byte, 500)), OriginBulk)
		}
		p.runFor(500*time.Millisecond, func() {})
		hasArrived := false
		p.receiver.handle = func(chunk *wire.Chunk) { hasArrived = hasArrived || chunk.Kind == wire.ChunkAnswer }
		session.QueueChunk(MessageQueue, wire.AppendBody(nil, wire.ChunkAnswer, []byte{1}), OriginControl)
		if p.runFor(delay+maxQueueDelay, func() {}); !hasArrived || session.GetQueueLength(queueID) < maxQueueLength/2 {
			t.Errorf("queue %d: hasArrived = %t with %d chunks queued, expected the answer before the backlog",
				queueID, hasArrived, session.GetQueueLength(queueID))
		}
	}
}
