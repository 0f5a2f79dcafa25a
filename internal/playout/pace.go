package playout

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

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
	startError = 12 * time.Millisecond
	// A wait for a speaker interrupts the teacher, so it is too short and too rare to be noticed. It
	// covers one more copy of a frame than the target does.
	speakerWait         = 22 * time.Millisecond
	speakerWaitInterval = 200 * time.Millisecond
	failoverWait        = 300 * time.Millisecond
	stallPollInterval   = 5 * time.Millisecond
	// trimThreshold is the excess delay from which silence is trimmed.
	trimThreshold = 30 * time.Millisecond
)

// Goal is the delay that playout aims for, and the Limit up to which it waits for the teacher's audio.
type Goal struct {
	Target, Limit time.Duration
	// WaitsForSpeakers allows a short wait for a speaker's audio too.
	WaitsForSpeakers bool
	// IsFailingOver lengthens that wait, because the missing frames are on their way through another node.
	IsFailingOver bool
}

// pace controls the speed of the position.
type pace struct {
	rate      float64
	isStalled bool
	// mayTrim is set by a silent frame of the teacher, and cleared by speech and by a trim.
	mayTrim bool
	// speakerWaitStart is the start of the last wait for a speaker.
	speakerWaitStart timeline.Instant
}

// mayWaitForSpeaker starts or continues a wait, if one is allowed.
func (p *pace) mayWaitForSpeaker(now timeline.Instant, isFailingOver bool) bool {
	if isFailingOver {
		if now.Sub(p.speakerWaitStart) > MaxDelay {
			p.speakerWaitStart = now
		}
		return now.Sub(p.speakerWaitStart) < failoverWait
	}
	if now.Sub(p.speakerWaitStart) > speakerWaitInterval {
		p.speakerWaitStart = now
	}
	return now.Sub(p.speakerWaitStart) < speakerWait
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
