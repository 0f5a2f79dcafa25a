package client

import (
	"slices"

	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// A report cannot wait for a core, so it can date changes by a clock that has jumped. This file reports them again once that is proven.

// undatedChange is a reported change, with its local time, that follows an unconfirmed gap of the clock.
type undatedChange struct {
	change attendance.VisitChange
	proof  link.Proof
	// reportedTime is the change's class time in the report, and earliestTime its class time if the clock has jumped.
	reportedTime, earliestTime timeline.ClassTime
}

// retainUndatedChanges takes the first count of r.changes, before a report converts their times.
func (r *visitRecorder) retainUndatedChanges(count int) {
	proofs := r.proofs
	for _, change := range r.changes[:count] {
		undated := undatedChange{change: change}
		if !change.IsEnd {
			undated.proof, proofs = proofs[0], proofs[1:]
		}
		// An end can be dated before the gap although its start follows it.
		localTime := timeline.Instant(change.Time)
		if (r.clock.FollowsGap(localTime) || change.IsEnd && len(r.undatedChanges) > 0) && len(r.undatedChanges) < maxPendingChangeCount {
			undated.reportedTime = r.clock.GetClassTime(localTime)
			undated.earliestTime = undated.reportedTime.Add(-r.clock.GetMaxJump())
			r.undatedChanges = append(r.undatedChanges, undated)
		}
	}
}

// repeatMisdatedChanges queues the visits of r.undatedChanges again if the clock has stepped back. No report can retract an ended
// visit, so it also reports a gap.
func (r *visitRecorder) repeatMisdatedChanges(now timeline.Instant) {
	if r.clock.GetMaxJump() > 0 {
		return
	}
	var changes []attendance.VisitChange
	var proofs []link.Proof
	hasJumped := false
	for _, undated := range r.undatedChanges {
		change, localTime := undated.change, timeline.Instant(undated.change.Time)
		classTime := r.clock.GetClassTime(localTime)
		isMisdated := undated.reportedTime.Sub(classTime) > timeline.StepThreshold &&
			undated.earliestTime.Sub(classTime) <= timeline.StepThreshold
		if isMisdated {
			hasJumped = true
			r.extendGap(localTime, now)
		}
		if change.IsEnd {
			changes = append(changes, change)
		} else if isMisdated {
			// This end precedes the reported start, so it closes that visit without adding time.
			end := attendance.VisitChange{Visit: change.Visit, User: change.User, Time: change.Time, IsEnd: true}
			changes, proofs = append(changes, end, change), append(proofs, undated.proof)
		}
	}
	r.undatedChanges = nil
	if hasJumped {
		r.changes, r.proofs = slices.Concat(changes, r.changes), slices.Concat(proofs, r.proofs)
	}
}
