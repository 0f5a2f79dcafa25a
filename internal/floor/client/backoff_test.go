package client

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
)

func TestHandBacksOffUntilAnOutageEnds(t *testing.T) {
	s := newScriptedShard(t)
	for attempt := range uint32(8) {
		s.submitRequest(student, class.Request{Sequence: 1, Attempt: attempt, Kind: class.RequestRaiseHand})
		for range class.RepeatInterval / probeInterval {
			s.replyAsLeader(floor.Reply{})
			s.runFor(probeInterval)
		}
	}
	if count := s.GetStats().SentCommands; count != 5 {
		t.Errorf("%d commands were sent in 8 s, expected 5", count)
	}
	s.runFor(time.Second)
	s.replyAsLeader(floor.Reply{})
	if count := s.GetStats().SentCommands; count != 6 {
		t.Errorf("%d commands were sent by the end of an outage, expected 6", count)
	}
}
