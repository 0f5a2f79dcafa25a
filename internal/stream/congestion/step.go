package congestion

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// An undetected step makes DelayMeter.GetPeerOffset wrong by half of it. Playout tolerates that below minClockStep.
	minClockStep = 2 * maxClockSlip
	// maxSpanDuration exceeds the time for which acknowledgements repeat an arrival.
	maxSpanDuration = 300 * time.Millisecond
)

// stepDetector remembers the highest recent value of each least one-way delay, negated. The least delay itself follows a step
// at once, even if jitter hides the rise in the other direction.
type stepDetector struct {
	forward, backward minimumFilter
	// spannedAt is the first exchange that spansStep has reported, or 0.
	spannedAt timeline.Instant
}

// spansStep reports whether an exchange of roundTrip is so far below the least that the peer's clock may have stepped between
// the arrival and its acknowledgement. It would pass for a precise measurement. A shorter path outlasts maxSpanDuration.
func (m *DelayMeter) spansStep(now timeline.Instant, roundTrip time.Duration) bool {
	d, minimum := &m.steps, m.GetMinRoundTripTime()
	if !m.HasSample() || minimum > maxQueuelessRoundTrip || minimum-roundTrip < minClockStep {
		return false
	}
	if d.spannedAt == 0 || now.Sub(d.spannedAt) > minimumWindow {
		d.spannedAt = now
	}
	return now.Sub(d.spannedAt) < maxSpanDuration
}

// detectStep reports whether the exchange with these delays shows that a clock has stepped or stood still. A step moves delay
// from one direction to the other, and can make the least round trip negative.
func (m *DelayMeter) detectStep(now timeline.Instant, forward, backward time.Duration) bool {
	d, minForward, minBackward := &m.steps, m.forward.getMinimum(), m.backward.getMinimum()
	d.forward.addSample(now, -minForward)
	d.backward.addSample(now, -minBackward)
	forwardFall, backwardFall := -d.forward.getMinimum()-forward, -d.backward.getMinimum()-backward
	if max(min(forwardFall, backward-minBackward), min(backwardFall, forward-minForward)) > minClockStep {
		*d = stepDetector{}
		return true
	}
	return minForward+minBackward < -maxClockSlip
}
