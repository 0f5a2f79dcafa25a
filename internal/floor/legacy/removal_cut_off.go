package legacy

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/timeline"
)

// absenceCheck reports whether the nodes' reports prove that user has not attended from start on, and cover the time until end.
type absenceCheck func(user class.UserID, start, end timeline.ClassTime) bool

// expireCutOffRemovals applies a tick. It ends each removal whose student has been out of the class for class.RemovalDuration: until the
// stamp by the nodes' reports, and since then by its enforcement.
func (t *Removals) expireCutOffRemovals(state *replicated.Class, isAbsent absenceCheck) (expired []class.UserID) {
	var remaining []DelayedRemoval
	now := state.UnixSeconds
	for _, removal := range t.CutOff {
		if removal.Index > state.Final.Index {
			removal.UnstampedUnixSeconds = now
		}
		switch {
		case replicated.SubtractSeconds(now, removal.UnstampedUnixSeconds) > class.RemovalDuration:
		case removal.isDue(now) && removal.isAbsenceProven(state, isAbsent):
			expired = append(expired, removal.User)
		default:
			remaining = append(remaining, removal)
		}
	}
	t.CutOff = remaining
	return expired
}
