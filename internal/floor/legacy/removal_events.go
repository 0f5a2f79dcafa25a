package legacy

import (
	"iter"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/timeline"
)

// Audience is what the nodes have reported about the students of one class.
type Audience struct {
	Members  *roster.Roster
	Register *attendance.Register
}

// isProvenAbsent implements absenceCheck.
func (a Audience) isProvenAbsent(user class.UserID, start, end timeline.ClassTime) bool {
	student, isMember := a.Members.FindMember(user)
	return a.Register.IsPeriodReported(attendance.Interval{Start: start, End: end}) &&
		(!isMember || !a.Register.HasVisitAfter(student, start))
}

// hasMissedTeacher is an absenceCheck for a time in which the cores have restarted, and so have lost their reports.
func (a Audience) hasMissedTeacher(user class.UserID, start, end timeline.ClassTime) bool {
	period := attendance.Interval{Start: start, End: end}
	student, isMember := a.Members.FindMember(user)
	return a.Register.IsAudienceReported(period) && (!isMember || !a.Register.MayHaveHeardTeacher(student, period))
}

// IsRemoved reports whether the removal or ban of user, who is listed in the exclusions, keeps an invitation out at classTime. That time
// is 0 if it is unknown. unstamped yields the events without a final stamp, here and below.
func IsRemoved(state *replicated.Class, unstamped iter.Seq[*class.Event], user class.UserID, classTime timeline.ClassTime) bool {
	for event := range unstamped {
		if event.Kind == class.EventRemove && event.User == user {
			return true
		}
	}
	exclusion := state.Final.Exclusions[user]
	return classTime != 0 && (exclusion.IsBan || classTime < exclusion.Since.Add(class.RemovalDuration))
}

// CanRepeatRemoval reports whether the removal of user with stamp is still the newest event about user. A core asked for its repetition
// after a step of the class clock.
func CanRepeatRemoval(state *replicated.Class, unstamped iter.Seq[*class.Event], user class.UserID, stamp timeline.ClassTime) bool {
	for event := range unstamped {
		if event.Kind.IsExclusion() && event.User == user {
			return false
		}
	}
	return state.Final.Exclusions[user] == class.Exclusion{Since: stamp}
}

// ListRepeatedRemovals returns the events that must follow an epoch, and that start the minutes of the waiting removals again.
// The epoch gives those the time at which it was proposed, and nothing bounds the delay until it commits and reaches a viewer.
func ListRepeatedRemovals(state *replicated.Class, unstamped iter.Seq[*class.Event]) (events []class.Event) {
	isRepeated := map[class.UserID]bool{}
	for event := range unstamped {
		if event.Kind != class.EventRemove || isRepeated[event.User] {
			continue
		}
		if exclusion, isListed := state.Head.Exclusions[event.User]; isListed && !exclusion.IsBan {
			events, isRepeated[event.User] = append(events, class.Event{Kind: class.EventRemove, User: event.User}), true
		}
	}
	return events
}
