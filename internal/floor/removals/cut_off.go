package removals

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/timeline"
)

// AbsenceCheck reports whether the nodes' reports prove that user has not attended from start on, and cover the time until end.
type AbsenceCheck func(user class.UserID, start, end timeline.ClassTime) bool

// expireCutOffRemovals applies a tick. It ends each removal whose student has been out of the class for class.RemovalDuration: until the
// stamp by the nodes' reports, and since then by its enforcement.
func (t *Timers) expireCutOffRemovals(state *replicated.Class, isAbsent AbsenceCheck) (expired []class.UserID) {
	var remaining []DelayedRemoval
	now := state.UnixSeconds
	for _, removal := range t.CutOff {
		exclusion, isListed := state.Final.Exclusions[removal.User]
		if removal.Index > state.Final.Index {
			removal.UnstampedUnixSeconds = now
		}
		sinceStamp := replicated.SubtractSeconds(now, removal.UnstampedUnixSeconds)
		// Any removal may take maxRemovalStampDelay to apply. That margin also covers the error of sinceStamp.
		end := exclusion.Since.Add(-maxRemovalStampDelay)
		switch {
		case sinceStamp > class.RemovalDuration:
		case isListed && sinceStamp > minRemovalEnforcement &&
			replicated.SubtractSeconds(now, removal.UnixSeconds) > class.RemovalDuration &&
			isAbsent(removal.User, end.Add(sinceStamp-class.RemovalDuration), end):
			expired = append(expired, removal.User)
		default:
			remaining = append(remaining, removal)
		}
	}
	t.CutOff = remaining
	return expired
}
