package floor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
)

func TestListingHasEveryHandThatStaysRaised(t *testing.T) {
	const handCount, maxRoundTripCount = 12_000, 60
	random, state := rand.New(rand.NewPCG(1, 2)), NewShard().newClassState(1, testRoute.Cores)
	var students []*member
	for index := range handCount {
		students = append(students, &member{User: class.UserID(fmt.Sprint("student-", index)), Name: "Firstname Lastname"})
		state.raiseHand(students[index])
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
			answer := class.Answer{Sequence: request.Sequence, HandCount: state.getHandCount()}
			answer.Hands, answer.RemainingHands = state.readHandPage(&request)
			listing.AddPage(&answer)
			changed := students[random.IntN(handCount)]
			changedUsers[changed.User] = true
			if state.lowerHand(changed); random.IntN(2) == 0 {
				state.raiseHand(changed)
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
	for _, student := range students {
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

func TestHandIsLoweredOnlyAfterItsStudentHasLeft(t *testing.T) {
	const liveRelay, silentRelay = 21, 22
	s := newTestShard(t)
	s.applyBatch(liveRelay, newVisitBatch(1, 1, newVisitStart("left", 1, 1), newVisitStart("reloaded", 1, 1), newVisitStart("kept", 1, 1)))
	s.applyBatch(silentRelay, newVisitBatch(1, 1, newVisitStart("cut off", 1, 1), newVisitStart("failed over", 1, 1)))
	users := []class.UserID{"left", "reloaded", "kept", "cut off", "failed over"}
	for _, user := range users {
		s.requireAnswer(newStudent(string(user)), class.Request{Kind: class.RequestRaiseHand, LowersWhenAbsent: user != "kept"}, 0)
	}
	sequence := uint32(1)
	reportVisits := func(throughSeconds int, changes ...VisitChange) {
		sequence++
		s.applyBatch(liveRelay, newVisitBatch(sequence, throughSeconds, changes...))
	}
	reportVisits(9, newVisitEnd("left", 1, 8), newVisitEnd("reloaded", 1, 8), newVisitEnd("kept", 1, 8), newVisitStart("failed over", 1, 8))
	for seconds := 10; seconds < 40; seconds++ {
		reportVisits(seconds)
	}
	s.requireHands(users...)
	reportVisits(40, newVisitStart("reloaded", 2, 39))
	s.requireHands(users[1:]...)
	// After ten minutes without a quorum, the end of a visit arrives before the start of the next.
	reportVisits(640, newVisitEnd("reloaded", 2, 50), newVisitEnd("failed over", 1, 50))
	s.requireHands(users[1:]...)
	reportVisits(650, newVisitStart("reloaded", 3, 50))
	reportVisits(660)
	reportVisits(670)
	s.requireHands("reloaded", "kept", "cut off")
}
