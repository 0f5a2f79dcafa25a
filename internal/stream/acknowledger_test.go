package stream

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestGapIsReportedAgainAfterTheNextLongTick(t *testing.T) {
	a, host, now := acknowledger{peerLongTick: wire.LongTick}, NewHost(nil), timeline.Instant(1e9)
	a.recordPacket(now, 0)
	for index, expectsImmediateAck := range []bool{true, true, false} {
		a.recordPacket(now, uint32(2+index))
		a.schedule(now, false)
		if delay := a.dueAt.Sub(now); delay == ackHoldTime != expectsImmediateAck {
			t.Errorf("%d ticks after the gap, the acknowledgement is due in %v", index, delay)
		}
		a.takeAck(now, host)
		now = now.Add(wire.LongTick + 5*time.Millisecond)
	}
}
