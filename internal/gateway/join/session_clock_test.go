package join

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

func TestLaterJoinHasTheHigherSessionWhateverTheWallClocks(t *testing.T) {
	clocks := []*SessionClock{NewSessionClock(time.Now().Add(time.Hour)), NewSessionClock(time.Now().Add(-time.Hour))}
	var previous uint64
	for join := range 6 {
		// The gateways exchange readings, and the person joins at each in turn.
		clocks[1].Merge(clocks[0].Merge(clocks[1].Merge(0)))
		time.Sleep(50 * time.Millisecond)
		session := clocks[join%2].takeSession(link.NodeID(2 - join%2))
		if session <= previous {
			t.Fatalf("join %d has the session %d, expected more than %d", join, session, previous)
		}
		previous = session
	}
}

func TestSessionNumbersGrowWithoutAnySurvivingState(t *testing.T) {
	var err error
	if older := NewSessionClock(time.Now().Add(time.Hour)).takeSession(1); NewSessionClock(time.Now()).takeSession(1) < older {
		err = errors.New("a gateway with a corrected wall clock gives a lower number than an offline client has")
	}
	knownbug.ExpectFailure(t, "K261", err)
}
