package congestion

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// initialRoundTripTime applies until the first acknowledgement.
	initialRoundTripTime = 120 * time.Millisecond
	// minimumWindow is how long a minimum delay stays valid, at least. It outlasts any queue that the
	// sender builds, and 100 ppm of clock drift adds only 1 ms in two windows.
	minimumWindow = 5 * time.Second
	// maxClockSlip exceeds the drift of two clocks in two minimumWindow, and the rounding of their readings.
	maxClockSlip = 50 * time.Millisecond
)

// minimumFilter tracks the minimum of the last one to two minimumWindow.
type minimumFilter struct {
	current, previous time.Duration
	rotateAt          timeline.Instant
}

func (f *minimumFilter) addSample(now timeline.Instant, sample time.Duration) {
	switch {
	case f.rotateAt == 0:
		*f = minimumFilter{sample, sample, now.Add(minimumWindow)}
	case now >= f.rotateAt:
		*f = minimumFilter{sample, f.current, now.Add(minimumWindow)}
	default:
		f.current = min(f.current, sample)
	}
}

func (f *minimumFilter) hasSample() bool { return f.rotateAt != 0 }

func (f *minimumFilter) getMinimum() time.Duration { return min(f.current, f.previous) }

// DelayMeter measures the round trip and the offset of the peer's clock. One-way delays are
// differences between the two clocks, so they include that offset.
type DelayMeter struct {
	smoothed, variation time.Duration
	forward, backward   minimumFilter
	sampleCount         int
	steps               stepDetector
}

// AddRoundTrip records one exchange: a packet's delay to the peer, of which the sender's own queue was
// predicted to cause queueDelay, and its acknowledgement's delay back. It reports whether a clock has stepped.
func (m *DelayMeter) AddRoundTrip(now timeline.Instant, forward, backward, queueDelay time.Duration) (hasStepped bool) {
	if m.spansStep(now, forward+backward) {
		return false
	}
	m.forward.addSample(now, forward)
	m.backward.addSample(now, backward)
	hasStepped = m.detectStep(now, forward, backward)
	if hasStepped {
		// The older samples include another offset of the clocks.
		*m = DelayMeter{steps: m.steps}
		m.forward.addSample(now, forward)
		m.backward.addSample(now, backward)
	}
	minimum := m.GetMinRoundTripTime()
	sample := max(forward+backward-queueDelay, minimum)
	// A peer that is sent little has few samples, and its first ones wait behind the joining burst.
	m.sampleCount = min(m.sampleCount+1, 8)
	if m.sampleCount < 8 {
		m.smoothed, m.variation = minimum, minimum/8
		return hasStepped
	}
	m.variation += ((sample - m.smoothed).Abs() - m.variation) / 8
	m.smoothed += (sample - m.smoothed) / 8
	return hasStepped
}

// HasSample reports whether any round trip has been measured.
func (m *DelayMeter) HasSample() bool { return m.sampleCount > 0 }

// GetRoundTripTime returns the smoothed round trip, without the sender's own queue.
func (m *DelayMeter) GetRoundTripTime() time.Duration {
	if !m.HasSample() {
		return initialRoundTripTime
	}
	return m.smoothed
}

// GetVariation returns the mean deviation of the round trip.
func (m *DelayMeter) GetVariation() time.Duration { return m.variation }

// GetMinRoundTripTime returns the round trip without queueing or jitter.
func (m *DelayMeter) GetMinRoundTripTime() time.Duration {
	return max(m.forward.getMinimum()+m.backward.getMinimum(), 0)
}

// GetMinBackwardDelay returns the least delay of the peer's acknowledgements.
func (m *DelayMeter) GetMinBackwardDelay() time.Duration { return m.backward.getMinimum() }

// GetPeerOffset returns the peer's clock minus the local clock. It takes each direction's minimum
// separately, so that it needs no single exchange without queueing in both.
func (m *DelayMeter) GetPeerOffset() time.Duration {
	return (m.forward.getMinimum() - m.backward.getMinimum()) / 2
}
