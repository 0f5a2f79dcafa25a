package hands

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/timeline"
)

// testPresence has an open visit for each member in isOpen. Those in isOverdue are absent although they have one.
type testPresence struct{ isOpen, isOverdue map[roster.Index]bool }

func (p testPresence) HasOpenVisit(member roster.Index) bool { return p.isOpen[member] }

func (p testPresence) MayBePresent(member roster.Index, _ timeline.ClassTime) bool {
	return p.isOpen[member] && !p.isOverdue[member]
}

func (p testPresence) ListOverdueVisitors(timeline.ClassTime) iter.Seq[roster.Index] {
	return maps.Keys(p.isOverdue)
}

func newTestQueue(memberCount int) *Queue {
	members := roster.New()
	for index := range memberCount {
		members.AddMember(roster.Person{User: class.UserID(fmt.Sprint("student-", index)), Name: "Firstname Lastname"})
	}
	return New(&replicated.Class{Conditions: &replicated.Conditions{RuleVersion: replicated.CurrentRules}}, members)
}

func (q *Queue) raiseHand(member roster.Index) {
	q.ApplyRequest(member, 1, &class.Request{Kind: class.RequestRaiseHand}, testPresence{})
}

func TestListingHasEveryHandThatStaysRaised(t *testing.T) {
	const handCount, maxRoundTripCount = 12_000, 60
	random, queue := rand.New(rand.NewPCG(1, 2)), newTestQueue(handCount)
	for member := range roster.Index(handCount) {
		queue.raiseHand(member)
	}
	listing, changedUsers, roundTripCount := class.NewHandListing(0), map[class.UserID]bool{}, 0
	for sequence := uint32(0); !listing.IsComplete(); roundTripCount++ {
		var requests []class.Request
		listing.SubmitReads(func(request class.Request) uint32 {
			sequence++
			request.Sequence = sequence
			requests = append(requests, request)
			return sequence
		})
		random.Shuffle(len(requests), func(i, j int) { requests[i], requests[j] = requests[j], requests[i] })
		for _, request := range requests {
			answer := class.Answer{Sequence: request.Sequence, HandCount: queue.GetCount()}
			answer.Hands, answer.RemainingHands = queue.ReadPage(&request)
			listing.AddPage(&answer)
			changed := roster.Index(random.IntN(handCount))
			changedUsers[queue.members.GetPerson(changed).User] = true
			if queue.LowerHand(changed); random.IntN(2) == 0 {
				queue.raiseHand(changed)
			}
		}
	}
	var actual, expected []class.UserID
	listedUsers := map[class.UserID]bool{}
	for _, hand := range listing.GetHands() {
		if listedUsers[hand.User] {
			t.Errorf("%s is listed twice", hand.User)
		}
		listedUsers[hand.User] = true
		if !changedUsers[hand.User] {
			actual = append(actual, hand.User)
		}
	}
	for member := range roster.Index(handCount) {
		student := queue.members.GetPerson(member)
		if !changedUsers[student.User] {
			expected = append(expected, student.User)
		}
	}
	if !slices.Equal(actual, expected) || roundTripCount > maxRoundTripCount {
		t.Errorf("listed %d unchanged hands in %d round trips, expected %d in queue order and at most %d round trips",
			len(actual), roundTripCount, len(expected), maxRoundTripCount)
	}
	t.Logf("%d round trips", roundTripCount)
}

func TestCheckOfSuspectsEqualsACheckOfAllHands(t *testing.T) {
	const memberCount = 20
	random, queue := rand.New(rand.NewPCG(3, 4)), newTestQueue(memberCount)
	presence := testPresence{isOpen: map[roster.Index]bool{}, isOverdue: map[roster.Index]bool{}}
	// expected holds the time to live of each raised hand.
	expected, now := map[roster.Index]uint8{}, timeline.ClassTime(0)
	for step := range 20_000 {
		member := roster.Index(random.IntN(memberCount))
		switch random.IntN(6) {
		case 0:
			request := class.Request{Kind: class.RequestRaiseHand, LowersWhenAbsent: random.IntN(5) > 0}
			queue.ApplyRequest(member, 1, &request, presence)
			expected[member] = map[bool]uint8{true: TimeToLive}[request.LowersWhenAbsent]
		case 1:
			presence.isOpen[member] = true
		case 2:
			delete(presence.isOpen, member)
			queue.SuspectAbsence(member)
		case 3:
			presence.isOverdue[member] = true
		case 4:
			delete(presence.isOverdue, member)
		default:
			queue.LowerAbsentHands(now, now.Add(attendance.VisitCheckpointInterval), presence)
			now = now.Add(attendance.VisitCheckpointInterval)
			checkAllHands(expected, presence)
		}
		timeToLive, isRaised := expected[member]
		hand := queue.GetHand(member)
		if int(queue.GetCount()) != len(expected) || (hand.Number != 0) != isRaised || isRaised && hand.TimeToLive != timeToLive {
			t.Fatalf("step %d: member %d has %+v among %d hands, expected %v", step, member, hand, queue.GetCount(), expected)
		}
	}
}

func checkAllHands(timesToLive map[roster.Index]uint8, presence Presence) {
	for member, remaining := range timesToLive {
		switch {
		case remaining == 0:
		case presence.MayBePresent(member, 0):
			timesToLive[member] = TimeToLive
		case remaining > 1:
			timesToLive[member]--
		default:
			delete(timesToLive, member)
		}
	}
}
