package participant

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func TestOnlyTheHeadOfTheHandQueueConnectsToTheCores(t *testing.T) {
	const now = timeline.Instant(1e6)
	hands := make([]handPosition, 1000)
	for index := range hands {
		hands[index].handleRequest(class.RequestRaiseHand, 1)
		hands[index].handleAnswer(now, &class.Answer{Sequence: 1, Outcome: class.OutcomeAccepted, HandCount: uint32(index + 1)})
	}
	// The teacher never invites any of these students.
	for invitationCount := range 100 {
		nearCount := 0
		for index := range hands {
			if hands[index].isNearHead() {
				nearCount++
			}
		}
		if !hands[invitationCount].isNearHead() || nearCount > 2*handHeadLength {
			t.Fatalf("after %d invitations %d students are near the head, and the first is %+v", invitationCount, nearCount,
				hands[invitationCount])
		}
		for index := range hands {
			hands[index].handleInvitation(false)
		}
	}
	last, later := &hands[len(hands)-1], now.Add(handCountDelay)
	if last.handleCount(later, 3); !last.isNearHead() {
		t.Errorf("hand %+v is not near the head of a queue of 3", last)
	}
	if last.handleCount(later, 0); last.isNearHead() {
		t.Errorf("hand %+v is near the head of an empty queue", last)
	}
}
