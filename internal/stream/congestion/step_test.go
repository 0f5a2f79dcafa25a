package congestion

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const testOneWayDelay, testSampleInterval = 80 * time.Millisecond, 100 * time.Millisecond

func addExchanges(e *Estimator, now *timeline.Instant, count int, forward, backward time.Duration) {
	for range count {
		*now = now.Add(testSampleInterval)
		e.AddRoundTrip(*now, testOneWayDelay+forward, testOneWayDelay+backward, 0)
	}
}

func TestPeerOffsetFollowsAStepOfAboutOneRoundTrip(t *testing.T) {
	for _, step := range []time.Duration{120 * time.Millisecond, 184 * time.Millisecond, -184 * time.Millisecond, time.Minute} {
		e, now := NewEstimator(), timeline.Instant(1)
		addExchanges(&e, &now, 20, 0, 0)
		// The peer's clock steps between this arrival and its acknowledgement.
		addExchanges(&e, &now, 1, 0, -step)
		if roundTrip := e.GetMinRoundTripTime(); roundTrip != 2*testOneWayDelay {
			t.Errorf("step %v: least round trip %v during the step, expected %v", step, roundTrip, 2*testOneWayDelay)
		}
		addExchanges(&e, &now, 1, step, -step)
		if offset := e.GetPeerOffset(); offset != step {
			t.Errorf("peer offset %v, expected %v", offset, step)
		}
	}
}

func TestAlternatingQueuesAreNoClockStep(t *testing.T) {
	e, now := NewEstimator(), timeline.Instant(1)
	addExchanges(&e, &now, 5, 0, 0)
	addExchanges(&e, &now, 5, 300*time.Millisecond, 0)
	addExchanges(&e, &now, 5, 0, 300*time.Millisecond)
	if offset := e.GetPeerOffset(); offset != 0 {
		t.Errorf("peer offset %v, expected 0", offset)
	}
}

func TestLongPathIsDrainedOnlyOnce(t *testing.T) {
	const extraDelay = 250 * time.Millisecond
	e, now := NewEstimator(), timeline.Instant(1)
	if addExchanges(&e, &now, 1, extraDelay, extraDelay); !e.IsDraining(now) {
		t.Error("a new path with a round trip of 660 ms is not drained")
	}
	addExchanges(&e, &now, 10, extraDelay, extraDelay)
	for range 300 {
		if addExchanges(&e, &now, 1, extraDelay, extraDelay); e.IsDraining(now) || e.GetInitialQueueDelay(now) != 0 {
			t.Fatalf("the path is still drained after %v", now.Sub(0))
		}
	}
}

func TestFailoverDoesNotDrainALongPathAgain(t *testing.T) {
	e, now := NewEstimator(), timeline.Instant(1)
	e.AssumeDelays(now, 4*testOneWayDelay, 2*testOneWayDelay)
	if addExchanges(&e, &now, 1, testOneWayDelay, testOneWayDelay); e.IsDraining(now) {
		t.Error("a path with the peer's own least round trip of 320 ms is drained")
	}
}
