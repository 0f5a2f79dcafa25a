package stream

import (
	"time"

	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
)

const meterPeriod = 250 * time.Millisecond

// rateMeter follows a rate quickly upward and slowly downward, so that what fits beside speech is not
// decided in its pauses.
type rateMeter struct {
	// latest is the rate of the last period alone.
	rate, latest congestion.Rate
	size         int
	since        timeline.Instant
}

func (m *rateMeter) update(now timeline.Instant) {
	elapsed := now.Sub(m.since)
	if elapsed < meterPeriod {
		return
	}
	if m.since != 0 {
		m.latest = congestion.Rate(float64(m.size) / elapsed.Seconds())
		difference := m.latest - m.rate
		m.rate += max(difference/5, difference/10)
	}
	m.size, m.since = 0, now
}

// GetEssentialRate returns the recent rate of all that the session sends but video, bulk data and padding.
func (s *Session) GetEssentialRate() congestion.Rate { return s.essentialRate.rate }
