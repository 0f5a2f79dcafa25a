package check

import (
	"cmp"
	"slices"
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
	// refusedAt is when the client last waited without any connection, or 0.
	refusedAt timeline.Instant
	// servedFrom is Surge.ServedFrom.
	servedFrom timeline.Instant
	// endedAt is the end of the last wait, timeline.Never during one, and 0 without any.
	endedAt timeline.Instant
}

// RecordWaiting notes that the client has begun or ceased to tell its user that the relays are full. Only a wait that begins
// in an overload excuses anything.
func (r *Recorder) RecordWaiting(now timeline.Instant, isWaiting bool) {
	index := r.findOverload(now)
	isJoiner := r.firstAudioTime == timeline.Never
	switch {
	case r.end != timeline.Never:
	case isWaiting && index >= 0:
		r.wait.endedAt = timeline.Never
		if isJoiner {
			r.wait.toldAt, r.videoStart = cmp.Or(r.wait.toldAt, now), r.windows[index].end.Add(recoveryDeadline)
			r.audioStart = r.limitWait(r.videoStart)
		}
	case !isWaiting && r.wait.endedAt == timeline.Never:
		r.wait.endedAt = now
		if isJoiner {
			r.audioStart = min(now.Add(r.config.Link.getJoinAllowance()), r.audioStart)
			r.videoStart = r.audioStart
		}
	}
}

// limitWait returns from when a joiner is owed audio whose wait is excused until end.
func (r *Recorder) limitWait(end timeline.Instant) timeline.Instant {
	return min(end, max(cmp.Or(r.wait.servedFrom, end), r.config.Start.Add(r.config.Link.getJoinAllowance())))
}

// RecordRefusal notes that the client waits without any connection. It counts only for a joiner, and only in an overload.
func (r *Recorder) RecordRefusal(now timeline.Instant) {
	if r.wait.endedAt == timeline.Never && r.firstAudioTime == timeline.Never && r.findOverload(now) >= 0 {
		r.wait.refusedAt = now
	}
}

// findOverload returns the index of the overload window that contains now, or -1.
func (r *Recorder) findOverload(now timeline.Instant) int {
	return slices.IndexFunc(r.windows, func(w window) bool { return w.isOverload() && w.containsTime(now) })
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
