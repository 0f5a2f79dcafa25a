package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/hands"
)

func TestReadOfAHandPostponesItsExpiry(t *testing.T) {
	s := newTestShard(t)
	for _, user := range []string{"absent", "returned"} {
		s.requireAnswer(newStudent(user), class.Request{Kind: class.RequestRaiseHand, LowersWhenAbsent: true}, 0)
	}
	s.requireAnswer(newStudent("kept"), class.Request{Kind: class.RequestRaiseHand}, 0)
	sequence := 0
	runChecks := func(count int) {
		for range count {
			sequence++
			s.applyBatch(21, newVisitBatch(uint32(sequence), 10*sequence))
		}
	}
	runChecks(hands.TimeToLive - 1)
	for _, user := range []string{"returned", "kept"} {
		s.requireAnswer(newStudent(user), class.Request{Kind: class.RequestReadHand}, 0)
	}
	runChecks(hands.TimeToLive - 1)
	s.requireHands("returned", "kept")
	runChecks(1)
	s.requireHands("kept")
}
