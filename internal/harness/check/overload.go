package check

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	overloadTarget = "T21"
	// cohortRecovered is every client from recoveryDeadline after an overload, when it must have full service.
	cohortRecovered  = "recovered"
	recoveryDeadline = 5 * time.Second
	// servedOrToldDeadline replaces the limit of T16 during an overload. It is the timeout of one dial.
	servedOrToldDeadline = 10 * time.Second
)

// waitRecord follows a joiner whom the relays tell to wait. A viewer who has had audio is admitted, and no wait excuses its frames.
type waitRecord struct {
	// toldAt is when the client was first told to wait, or 0.
	toldAt timeline.Instant
	// excusedUntil is the end of the recovery from the overload in which the client now waits, or 0.
	excusedUntil timeline.Instant
	// endedAt is the end of the last wait, timeline.Never during one, and 0 without any.
	endedAt timeline.Instant
}

// RecordWaiting notes that the client has begun or ceased to tell its user that the relays are full.
func (r *Recorder) RecordWaiting(now timeline.Instant, isWaiting bool) {
	if r.end != timeline.Never {
		return
	}
	r.wait.endedAt = now
	if isWaiting {
		r.wait.endedAt = timeline.Never
	}
	if r.firstAudioTime != timeline.Never {
		return
	}
	if !isWaiting && r.wait.excusedUntil != 0 {
		r.audioStart = min(now.Add(r.config.Link.getJoinAllowance()), r.wait.excusedUntil)
		r.videoStart, r.wait.excusedUntil = r.audioStart, 0
	}
	for index := range r.windows {
		if w := &r.windows[index]; isWaiting && w.isOverload() && w.containsTime(now) {
			r.wait.excusedUntil = w.end.Add(recoveryDeadline)
			r.audioStart, r.videoStart = r.wait.excusedUntil, r.wait.excusedUntil
		}
	}
	if isWaiting && r.wait.toldAt == 0 {
		r.wait.toldAt = now
	}
}

func (w *window) isOverload() bool {
	return w.hasTarget(overloadTarget) && w.group.Scope.Cohort != cohortRecovered
}

// finishOverload evaluates how soon a viewer who joined during w had audio or was told to wait.
func (r *Recorder) finishOverload(w *window) {
	if !w.isOverload() || !w.containsTime(r.config.Start) {
		return
	}
	w.group.Measures[metricWaitingViewers].addVerdict(failIf(r.wait.toldAt != 0), Sample{})
	answeredAt := min(r.firstAudioTime, r.end)
	if r.wait.toldAt != 0 {
		answeredAt = r.wait.toldAt
	}
	w.group.Measures[metricServedOrTold].addDuration(verdictPassed, r.makeSample(r.config.Start, answeredAt.Sub(r.config.Start)))
}
