package congestion

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// maxPeakDelay bounds a sample, so that one long outage is forgotten as soon as a stall of that length.
	maxPeakDelay = 2 * time.Second
	// peakDecayDivisor makes the peak fall by 10 ms in each second. The stalls of a radio link recur within a minute or two.
	peakDecayDivisor = 100
)

// PeakDelay tracks the longest recent queueing delay of a link. The zero value reports no delay.
type PeakDelay struct {
	// zeroAt is when the peak will have decayed to 0.
	zeroAt timeline.Instant
}

// AddSample records a queueing delay that was measured at now.
func (p *PeakDelay) AddSample(now timeline.Instant, delay time.Duration) {
	p.zeroAt = max(p.zeroAt, now.Add(min(delay, maxPeakDelay)*peakDecayDivisor))
}

// GetDelay returns the peak at now.
func (p *PeakDelay) GetDelay(now timeline.Instant) time.Duration {
	return max(p.zeroAt.Sub(now), 0) / peakDecayDivisor
}
