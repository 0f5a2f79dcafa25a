package playout

import "time"

const (
	// MaxDelay is the longest delay at which anything plays. It leaves the rest of one second for the
	// error of the class clock and for scheduling.
	MaxDelay = 960 * time.Millisecond

	// Rates for a large error, just inside the 0.8 to 1.25 that listeners tolerate, and for a small one.
	fastRate, slowRate             = 1.22, 0.82
	gentleFastRate, gentleSlowRate = 1.06, 0.94
	largeError                     = 40 * time.Millisecond
	// A correction starts at startError and runs until the error changes sign, so that playout is at
	// the natural rate most of the time.
	startError        = 12 * time.Millisecond
	stallPollInterval = 5 * time.Millisecond
	// trimThreshold is the excess delay from which silence is trimmed.
	trimThreshold = 30 * time.Millisecond
)

// Goal is the delay that playout aims for, and how long it waits for a missing frame.
type Goal struct {
	// The position waits for the teacher until the delay is Limit, or has grown by MaxPause if that is later.
	Target, Limit, MaxPause time.Duration
	// MaxLag is how far a speaker may trail the position.
	MaxLag time.Duration
}

// pace controls the speed of the position.
type pace struct {
	rate      float64
	isStalled bool
	// mayTrim is set by a silent frame of the teacher, and cleared by speech and by a trim.
	mayTrim bool
	// teacherDelay is the delay of the teacher's last frame.
	teacherDelay time.Duration
}

// adjustRate sets the rate for a delay that exceeds its target by excess.
func (p *pace) adjustRate(excess time.Duration) {
	switch {
	case excess > largeError:
		p.rate = fastRate
	case excess < -largeError:
		p.rate = slowRate
	case excess > startError || excess > 0 && p.rate > 1:
		p.rate = gentleFastRate
	case excess < -startError || excess < 0 && p.rate < 1:
		p.rate = gentleSlowRate
	default:
		p.rate = 1
	}
}
