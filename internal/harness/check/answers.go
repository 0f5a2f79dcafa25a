package check

import (
	"slices"

	"zuhra.academy/classroom/internal/timeline"
)

// This file decides which of T8, T11 and T12 bounds the answer to a student's tap, and when a missing answer is lost.

// timedAnswer is the wait for a final answer. Its end is the time of Leave unless isAnswered.
type timedAnswer struct {
	interval
	isAnswered bool
	// failoverID replaces id for a request that waits for a new floor leader.
	id, failoverID metricID
}

// findQuorumLoss returns the window without a quorum that overlaps span, or nil.
func (r *Recorder) findQuorumLoss(span interval) *window {
	for index := range r.windows[1:] {
		if w := &r.windows[1+index]; w.hasTarget("T12") && w.start <= span.end && span.start < w.end {
			return w
		}
	}
	return nil
}

// findFirstAcknowledgement returns when the class first acknowledged an event that was submitted from start on, or timeline.Never.
func (c *ClassRecord) findFirstAcknowledgement(start timeline.Instant) timeline.Instant {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	first := timeline.Never
	for index := range c.data.Events {
		for _, acknowledged := range c.data.Events[index].Acknowledgements {
			if acknowledged.Submitted >= start {
				first = min(first, acknowledged.Time)
			}
		}
	}
	return first
}

// findFailover returns the start of the last failover that overlaps span. One starts when the floor leader fails or a
// quorum returns, and ends when writes are acknowledged again, after writeDeadline at the latest.
func (r *Recorder) findFailover(span interval) (start timeline.Instant, isFound bool) {
	for index := range slices.Backward(r.windows[1:]) {
		switch w := &r.windows[1+index]; {
		case w.hasTarget("T11"):
			start = w.start
		case w.hasTarget("T12"):
			start = w.end
		default:
			continue
		}
		if start <= span.end && span.start < start.Add(writeDeadline) && span.start < r.config.Class.findFirstAcknowledgement(start) {
			return start, true
		}
	}
	return 0, false
}

// evaluateAnswerTimes runs in Finish, because the end of a failover may be recorded in another process.
func (r *Recorder) evaluateAnswerTimes() {
	for _, answer := range r.timedAnswers {
		id, start, timeout := answer.id, answer.start, answerDeadline
		if failoverStart, isFound := r.findFailover(interval{start, min(answer.end, start.Add(answerDeadline))}); isFound {
			id, start, timeout = answer.failoverID, failoverStart, writeDeadline
		}
		if sample, v, isDue := r.evaluateWait(&answer, interval{start, start.Add(timeout)}); isDue {
			r.addDuration(id, answer.start, sample.Duration, v)
		}
	}
	r.timedAnswers = nil
}

// evaluateWait measures answer from allowed.start. isDue is false if the client left unanswered before allowed.end.
func (r *Recorder) evaluateWait(answer *timedAnswer, allowed interval) (sample Sample, v verdict, isDue bool) {
	sample = r.makeSample(answer.start, answer.end.Sub(allowed.start))
	if answer.end <= allowed.end {
		return sample, verdictPassed, answer.isAnswered
	}
	if !answer.isAnswered {
		sample.Duration = neverDuration
	}
	return sample, excuseIf(r.config.Link.isRequestExcused(answer.start, allowed.end.Sub(answer.start))), true
}

// isAnswerLost reports whether a request of the time sent, which has no final answer at Leave, was due one. A node owes a first
// answer whether or not it reaches a quorum. The final one is due once floor control has been without a fault, or has
// acknowledged a later write.
func (r *Recorder) isAnswerLost(sent timeline.Instant, isPending bool) bool {
	limit := r.findDeliveryLimit()
	if limit <= sent || !isPending {
		return limit > sent
	}
	last := interval{limit, limit.Add(deliveryTimeout)}
	if _, isFailover := r.findFailover(last); isFailover || r.findQuorumLoss(last) != nil {
		return false
	}
	hasFault := r.config.DescribePath != nil && r.end < r.config.ScenarioEnd && r.config.DescribePath(last.start, last.end).HasFault
	return !hasFault || r.config.Class.findFirstAcknowledgement(sent) <= limit && r.config.Class.findFirstAcknowledgement(limit) <= last.end
}
