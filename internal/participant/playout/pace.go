package playout

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// Rates for a large error, just inside the 0.8 to 1.25 that listeners tolerate, and for a small one.
	fastRate, slowRate             = 1.24, 0.81
	gentleFastRate, gentleSlowRate = 1.06, 0.94
	largeError                     = 40 * time.Millisecond
	// A correction starts at startError and runs until the error changes sign, so that playout is at
	// the natural rate most of the time.
	startError = 10 * time.Millisecond
	// maxSpacingError exceeds one correction of a slewing clock. A larger difference between capture times is a pause or a step.
	maxSpacingError = 4 * time.Millisecond
)

// cursor is a position on the class timeline that moves at a variable rate.
type cursor struct {
	position timeline.ClassTime
	rate     float64
	// spacingError is the time from the sounding frame's capture to that of the next, less the frame's duration.
	// It is 0 unless the publisher has corrected its class clock between them.
	spacingError time.Duration
}

// getSpeed returns the class time that the cursor covers in a unit of time. That is its rate, unless the sounding frame
// would then play outside slowRate to fastRate.
func (c *cursor) getSpeed() float64 {
	if c.spacingError == 0 {
		return c.rate
	}
	scale := 1 + float64(c.spacingError)/float64(wire.AudioFrameDuration)
	return min(max(c.rate, slowRate*scale), fastRate*scale)
}

// getPositionAfter returns the position after elapsed, if nothing stops the cursor.
func (c *cursor) getPositionAfter(elapsed time.Duration) timeline.ClassTime {
	return c.position.Add(time.Duration(float64(elapsed) * c.getSpeed()))
}

// getTimeUntil returns the time that the cursor takes to reach position.
func (c *cursor) getTimeUntil(position timeline.ClassTime) time.Duration {
	return time.Duration(float64(position.Sub(c.position))/c.getSpeed()) + 2*time.Microsecond
}

// adjustRate steers toward the position target. Before urgentBefore, even a small error gets the fast rate.
func (c *cursor) adjustRate(target, urgentBefore timeline.ClassTime) {
	switch excess := target.Sub(c.position); {
	case excess > largeError || excess > startError && c.position < urgentBefore:
		c.rate = fastRate
	case excess < -largeError:
		c.rate = slowRate
	case excess > startError || excess > 0 && c.rate > 1:
		c.rate = gentleFastRate
	case excess < -startError || excess < 0 && c.rate < 1:
		c.rate = gentleSlowRate
	default:
		c.rate = 1
	}
}
