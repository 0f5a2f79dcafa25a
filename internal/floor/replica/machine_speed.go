package replica

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// speedMemory is the time constant with which machineSpeed forgets.
	speedMemory = 100 * time.Millisecond
	// An idle state machine is assumed to apply priorSize bytes in priorTime, because its lone entries measure only wake-ups. The
	// assumption has no weight from a utilization of one half.
	priorSize, priorTime = 64 << 10, 2 * time.Millisecond
	// The rate of admission exceeds the measured speed while committed entries wait less than targetMachineWait for the state machine,
	// and is below it while they wait longer. It removes the difference in about waitCorrectionTime, which exceeds a commit's delay.
	targetMachineWait, waitCorrectionTime = 20 * time.Millisecond, 200 * time.Millisecond
)

// machineSpeed measures how fast a state machine applies entries. It uses elapsed time, and so includes the wait for a CPU.
type machineSpeed struct {
	// size and seconds are decaying sums over the batches of tasks that have ended until measuredAt.
	size, seconds float64
	measuredAt    timeline.Instant
	// isOutlier is set if the last batch took far longer than expected.
	isOutlier bool
}

// getRate returns bytes per second.
func (s *machineSpeed) getRate() float64 {
	idleShare := max(1-2*s.seconds/speedMemory.Seconds(), 0)
	return (s.size + idleShare*priorSize) / (s.seconds + idleShare*priorTime.Seconds())
}

// recordWork takes a batch of tasks that has applied size bytes in duration.
func (s *machineSpeed) recordWork(now timeline.Instant, size int, duration time.Duration) {
	// One stall of the process says little about the next batch, whereas a slow CPU confirms itself with that.
	seconds, limit := duration.Seconds(), 4*float64(size)/s.getRate()+admissionBurst.Seconds()
	wasOutlier := s.isOutlier
	s.isOutlier = seconds > limit
	if !wasOutlier {
		seconds = min(seconds, limit)
	}
	weight := math.Exp(-now.Sub(s.measuredAt).Seconds() / speedMemory.Seconds())
	s.size, s.seconds, s.measuredAt = s.size*weight+float64(size), s.seconds*weight+seconds, now
}

// getAdmissionRate returns the bytes per second that keep the state machine busy, and its queue short.
func (a *applier) getAdmissionRate(now timeline.Instant) float64 {
	wait := a.lastWait
	if a.queuedSize > 0 {
		wait = max(wait, now.Sub(a.queuedAt))
	}
	return a.speed.getRate() * max(1+float64(targetMachineWait-wait)/float64(waitCorrectionTime), 0.25)
}

// isFarBehind reports whether committed entries have waited so long that the measured speed must be wrong. The end of the running batch
// of tasks then corrects it.
func (a *applier) isFarBehind(now timeline.Instant) bool {
	return a.isRunning && a.queuedSize > 0 && now.Sub(a.queuedAt) > waitCorrectionTime/2
}
