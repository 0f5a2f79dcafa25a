package stream

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/wire"
)

// Nothing arrives, so no acknowledgement ends the copies.
func TestCopiesOfAnEventNearItsDeadlineAreBounded(t *testing.T) {
	p := newPair(netem.Params{Outage: true}, audience, 1)
	session := &p.sender.session
	session.AssumeLoss(0.3)
	session.QueueChunk(LaneEvents, wire.AppendBody(nil, wire.ChunkEvent, make([]byte, 100)), p.sender.getNow().Add(-audienceDelay+300*time.Millisecond))
	p.runFor(400*time.Millisecond, func() {})
	if count := session.host.Stats.RepairedChunks; count < 3 || count > 8 {
		t.Errorf("%d copies in 20 flushes, expected 3 to 8", count)
	}
}

func TestFrameWithheldAtAFixedDelayIsSentOnceTheListenerWaits(t *testing.T) {
	p := newPair(cleanLink, Policy{Delay: 290 * time.Millisecond, Redundancy: RedundancySpread, IsDelayFixed: true}, 1)
	session, isReceived := &p.sender.session, false
	session.AssumeLoss(0.3)
	p.receiver.handle = func(*wire.Chunk) { isReceived = true }
	session.QueueChunk(LaneTeacherAudio, wire.AppendFrame(nil, &wire.Frame{}), p.sender.getNow().Add(-400*time.Millisecond))
	if p.runFor(100*time.Millisecond, func() {}); isReceived {
		t.Fatal("a frame was sent after the fixed delay")
	}
	session.SetDelayFixed(false)
	if p.runFor(100*time.Millisecond, func() {}); !isReceived {
		t.Error("the frame was not sent to a listener who waits")
	}
}
