package actor

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// trueOrigin is the true time at which a scenario starts. True time is the same in every generator
	// process, because payloads carry it. The checker prints it as the time of the scenario.
	trueOrigin timeline.Instant = 1
	// localOriginOffset keeps a clock with a negative offset positive.
	localOriginOffset = 2 * time.Hour
)

// toTrueTime converts a time of the scenario.
func toTrueTime(at time.Duration) timeline.Instant { return trueOrigin.Add(at) }

// skewedClock is a client's monotonic clock: true time with an offset and a constant drift.
type skewedClock struct {
	localOrigin timeline.Instant
	rate        float64
}

func newSkewedClock(offset time.Duration, driftPPM float64) skewedClock {
	return skewedClock{localOrigin: trueOrigin.Add(localOriginOffset + offset), rate: 1 + driftPPM/1e6}
}

func (c skewedClock) toLocal(trueTime timeline.Instant) timeline.Instant {
	return c.localOrigin + timeline.Instant(math.Floor(float64(trueTime-trueOrigin)*c.rate))
}

// toTrue returns a true time at which the clock reads local or more, so that a converted deadline is
// never early.
func (c skewedClock) toTrue(local timeline.Instant) timeline.Instant {
	if local == timeline.Never {
		return timeline.Never
	}
	trueTime := trueOrigin + timeline.Instant(float64(local-c.localOrigin)/c.rate)
	for c.toLocal(trueTime) < local {
		trueTime++
	}
	return trueTime
}
