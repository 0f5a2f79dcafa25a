package attendance

import (
	"iter"
	"slices"

	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/timeline"
)

// HasOpenVisit reports whether a recorder has reported a visit of member, and not its end.
func (a *Register) HasOpenVisit(member roster.Index) bool {
	return len(a.students.Get(member).Visits.Open) > 0
}

// HasVisitAfter reports whether a reported visit of member is open, or has ended after start.
func (a *Register) HasVisitAfter(member roster.Index, start timeline.ClassTime) bool {
	ended := a.students.Get(member).Visits.Intervals
	return a.HasOpenVisit(member) || len(ended) > 0 && ended[len(ended)-1].End > start
}

// MayBePresent reports whether member has an open visit. A silent recorder may be only cut off, so its visit counts
// while its node gets media, and for some time if that is not known.
func (a *Register) MayBePresent(member roster.Index, now timeline.ClassTime) bool {
	student := a.students.Get(member)
	return slices.ContainsFunc(student.Visits.Open, func(visit openVisit) bool {
		r := &a.recorders[visit.RecorderIndex]
		if a.history.isUnreported(r.Origin.Node, now.Add(-MaxReportDelay)) {
			return true
		}
		reportedAt := r.Through
		if now.Sub(max(reportedAt, a.history.ReportsResumedAt)) > maxFailoverGap && a.state.HasRules(replicated.RulesOfFormat4) {
			return false
		}
		if now.Sub(reportedAt) > MaxReportDelay && a.history.hasLostMedia(a.tracker.GetCores(), r) {
			return false
		}
		return visit.ResumedAt <= reportedAt || now.Sub(reportedAt) <= maxFailoverGap
	})
}

// ListOverdueVisitors yields, possibly more than once, each member with an open visit at a recorder whose report is overdue at now.
func (a *Register) ListOverdueVisitors(now timeline.ClassTime) iter.Seq[roster.Index] {
	return func(yield func(roster.Index) bool) {
		for index, r := range a.recorders {
			if now.Sub(r.Through) <= MaxReportDelay {
				continue
			}
			for member := range a.listOpenVisits(index) {
				if !yield(member) {
					return
				}
			}
		}
	}
}

// HasLaterSession reports whether a later session than afterSession has an open visit, other than over WHEP, at a recorder that
// has not fallen silent.
func (a *Register) HasLaterSession(member roster.Index, afterSession uint64) bool {
	student := a.students.Get(member)
	return slices.ContainsFunc(student.Visits.Open, func(visit openVisit) bool {
		isFarAhead := func(other Recorder) bool {
			return other.Through.Sub(a.recorders[visit.RecorderIndex].Through) > maxFailoverGap
		}
		canReplace := visit.Session == student.VisitSession
		// VisitSession lacks a student's first reported visit, which can overtake that of an earlier session.
		index, isFound := a.history.findNode(a.recorders[visit.RecorderIndex].Origin.Node)
		if isFound && a.state.HasRules(replicated.RulesOfFormat6) {
			canReplace = !a.history.Nodes[index].IsGateway
		}
		return canReplace && visit.Session > afterSession && !slices.ContainsFunc(a.recorders, isFarAhead)
	})
}
