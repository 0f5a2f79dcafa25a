package actor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/timeline"
)

// moderatorFixture stands in for the participant. A request's sequence number is its index plus one.
type moderatorFixture struct {
	*moderator
	t        *testing.T
	now      timeline.Instant
	requests []class.Request
	listed   []class.Hand
}

func newModeratorFixture(t *testing.T, storms []scenario.Storm, invitations ...scenario.Invitation) *moderatorFixture {
	f := &moderatorFixture{t: t}
	f.moderator = newModerator(&scenario.ClassPlan{Class: &scenario.Class{Storms: storms}, Invitations: invitations},
		func(_ timeline.Instant, request class.Request) uint32 {
			f.requests = append(f.requests, request)
			return uint32(len(f.requests))
		},
		func(_ timeline.Instant, hands []class.Hand) { f.listed = hands })
	return f
}

// expectRequests advances to the time at, and compares the requests that are submitted then.
func (f *moderatorFixture) expectRequests(at time.Duration, expected ...string) {
	f.t.Helper()
	f.now = toTrueTime(at)
	previousCount := len(f.requests)
	if deadline := f.performActions(f.now); deadline <= f.now {
		f.t.Fatalf("the deadline at %v is not in the future", at)
	}
	names := map[class.RequestKind]string{class.RequestInvite: "invite", class.RequestDemote: "demote"}
	var actual []string
	for _, request := range f.requests[previousCount:] {
		if request.Kind == class.RequestListHands {
			actual = append(actual, fmt.Sprint("list ", request.Hands.After))
		} else {
			actual = append(actual, names[request.Kind]+" "+string(request.User))
		}
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("requests at %v = %q, expected %q", at, actual, expected)
	}
}

// answerListing answers the newest request with one hand for each letter of users.
func (f *moderatorFixture) answerListing(users string, handCount uint32) {
	answer := class.Answer{Sequence: uint32(len(f.requests)), Outcome: class.OutcomeAccepted, HandCount: handCount}
	for _, user := range users {
		answer.Hands = append(answer.Hands, class.Hand{User: class.UserID(user)})
	}
	f.handleAnswer(f.now, &answer)
}

func (f *moderatorFixture) refuseNewestRequest(refusal class.Refusal) {
	f.handleAnswer(f.now, &class.Answer{Sequence: uint32(len(f.requests)), Outcome: class.OutcomeRefused, Refusal: refusal})
}

func TestModeratorWaitsForAHandThenTogglesAndDemotes(t *testing.T) {
	f := newModeratorFixture(t, nil, scenario.Invitation{At: time.Second, Stay: 5 * time.Second, ToggleStay: time.Second})
	f.expectRequests(0)
	f.expectRequests(time.Second, "list 0")
	f.answerListing("", 0)
	f.expectRequests(time.Second)
	f.expectRequests(2*time.Second, "list 0")
	f.answerListing("ab", 2)
	f.expectRequests(2*time.Second, "invite a")
	f.handleStageEvent(f.now, class.EventGrant, "a")
	f.expectRequests(3*time.Second, "demote a")
	f.handleStageEvent(f.now, class.EventRelease, "a")
	f.expectRequests(3*time.Second, "invite a")
	f.handleStageEvent(f.now, class.EventGrant, "a")
	f.expectRequests(7 * time.Second)
	f.expectRequests(8*time.Second, "demote a")
	f.refuseNewestRequest(class.RefusalNoQuorum)
	f.expectRequests(9*time.Second, "demote a")
	f.handleStageEvent(f.now, class.EventRelease, "a")
	f.expectRequests(time.Minute)
}

func TestModeratorExceedsTheSlotsOnlyInABurst(t *testing.T) {
	burst := slices.Repeat([]scenario.Invitation{{Stay: time.Minute, Forced: true}}, 7)
	f := newModeratorFixture(t, nil, append(burst, scenario.Invitation{Stay: time.Minute})...)
	f.expectRequests(0, "list 0")
	f.answerListing("abcdefgh", 8)
	f.expectRequests(0, "invite a", "invite b", "invite c", "invite d", "invite e", "invite f", "invite g")
	f.refuseNewestRequest(class.RefusalStageFull)
	f.expectRequests(time.Second)
	f.handleStageEvent(f.now, class.EventRelease, "c")
	f.expectRequests(2*time.Second, "list 0")
	f.answerListing("gh", 2)
	f.expectRequests(2*time.Second, "invite g")
}

func TestModeratorListsEveryPageAfterAStorm(t *testing.T) {
	f := newModeratorFixture(t, []scenario.Storm{{Over: time.Second}})
	f.expectRequests(2*time.Second, "list 0")
	f.handleAnswer(f.now, &class.Answer{
		Sequence: 1, Outcome: class.OutcomeAccepted, HandCount: 3,
		Hands: []class.Hand{{User: "a"}, {User: "b"}}, RemainingHands: class.HandRange{After: 2, Through: 3},
	})
	f.expectRequests(2*time.Second, "list 2")
	f.answerListing("c", 3)
	if len(f.listed) != 3 {
		t.Errorf("recorded hands = %v, expected 3", f.listed)
	}
	f.expectRequests(time.Minute)
}
