package client

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
)

func TestAnswerDelaysCountStudentsRequestsFromTheirArrival(t *testing.T) {
	s := newScriptedShard(t)
	s.replyAsLeader(floor.Reply{})
	request := class.Request{Sequence: 1, Kind: class.RequestRaiseHand}
	s.submitRequest(student, request)
	s.runFor(120 * time.Millisecond)
	command := floor.NewCommand(&student, &request)
	answer := &floor.Answer{Answer: class.Answer{Outcome: class.OutcomeAccepted}}
	s.replyAsLeader(floor.Reply{Results: []floor.Result{{Key: command.GetKey(), Answer: answer}}})
	s.submitRequest(student, class.Request{Sequence: 2, Kind: class.RequestLowerHand})
	s.submitRequest(teacher, class.Request{Sequence: 1, Kind: class.RequestLowerAllHands})
	s.runFor(2 * callLifetime)
	var expected AnswerDelays
	expected[3], expected[len(expected)-1] = 1, 1
	if actual := s.GetStats().AnswerDelays; actual != expected {
		t.Errorf("the histogram is %v, expected one answer within 150 ms and one abandoned request", actual)
	}
}
