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

func TestOverdueAudioIsRepairedUntilItExpires(t *testing.T) {
	for _, test := range []struct {
		age        time.Duration
		isExpected bool
	}{{700 * time.Millisecond, true}, {MaxAudioAge, false}} {
		p := newPair(cleanLink, Policy{Delay: 275 * time.Millisecond, IsUrgent: true}, 1)
		p.sender.session.AssumeLoss(0.3)
		p.sender.setOutage(0, 100*time.Millisecond)
		isReceived := false
		p.receiver.handle = func(*wire.Chunk) { isReceived = true }
		p.sender.session.QueueChunk(LaneStageAudio, wire.AppendFrame(nil, &wire.Frame{}), p.sender.getNow().Add(-test.age))
		if p.runFor(200*time.Millisecond, func() {}); isReceived != test.isExpected {
			t.Errorf("age %v: isReceived = %t within 100 ms of a blackout's end, expected %t", test.age, isReceived, test.isExpected)
		}
	}
}
