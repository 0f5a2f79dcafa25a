package hands

import (
	"iter"

	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// TimeToLive checks span 30 to 40 s, which outlasts the reload of a page. Checks are counted, not timed, because the
	// reports that have waited for a quorum arrive in any order.
	TimeToLive = 4
	// ExpiryDuration is how long a recorder goes on reporting after its last visit, because reports cause the checks.
	ExpiryDuration = (TimeToLive + 1) * attendance.VisitCheckpointInterval
)

// Presence says which students are connected. *attendance.Register implements it.
type Presence interface {
	// HasOpenVisit reports whether a node has reported the arrival of member, and not the departure.
	HasOpenVisit(member roster.Index) bool
	// MayBePresent is true for every member with an open visit, except for some of those that ListOverdueVisitors yields.
	MayBePresent(member roster.Index, now timeline.ClassTime) bool
	ListOverdueVisitors(now timeline.ClassTime) iter.Seq[roster.Index]
}

// SuspectAbsence makes the next check examine member. It must follow the end of each visit.
func (q *Queue) SuspectAbsence(member roster.Index) {
	if q.numbers.Get(member) == 0 || q.requests.Get(member).TimeToLive == 0 {
		return
	}
	if q.suspects == nil {
		q.suspects = make(map[roster.Index]struct{})
	}
	q.suspects[member] = struct{}{}
}

// ConfirmPresence restarts the expiry of the raised hand of member.
func (q *Queue) ConfirmPresence(member roster.Index) {
	if q.requests.Get(member).TimeToLive != 0 {
		q.requests.Modify(member).TimeToLive = TimeToLive
	}
}

// LowerAbsentHands checks the hands once in each attendance.VisitCheckpointInterval. A report has advanced the class's newest
// attendance.VisitReport.Through from previous to through. The check skips the hands that it would leave unchanged: those with a full
// time to live whose student has an open visit at a node that reports on time.
func (q *Queue) LowerAbsentHands(previous, through timeline.ClassTime, presence Presence) {
	if q.order.count == 0 || through.Sub(0)/attendance.VisitCheckpointInterval <= previous.Sub(0)/attendance.VisitCheckpointInterval {
		return
	}
	for member := range presence.ListOverdueVisitors(through) {
		q.SuspectAbsence(member)
	}
	// Each iteration affects only its own member, so the order of the map does not matter.
	for member := range q.suspects {
		switch remaining := q.requests.Get(member).TimeToLive; {
		case presence.MayBePresent(member, through):
			if remaining != TimeToLive {
				q.ConfirmPresence(member)
			}
			delete(q.suspects, member)
		case remaining > 1:
			q.requests.Modify(member).TimeToLive--
		default:
			q.LowerHand(member)
		}
	}
}
