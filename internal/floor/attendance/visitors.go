package attendance

import (
	"iter"
	"slices"

	"zuhra.academy/classroom/internal/floor/roster"
)

// visitorList indexes the open visits of one recorder, so that questions about a silent recorder need not examine the whole class.
type visitorList struct {
	// members includes every member with an open visit. It can repeat members, and can include some whose visits have ended.
	members   []roster.Index
	openCount int
}

func (l *visitorList) addVisitor(member roster.Index) {
	l.members = append(l.members, member)
	l.openCount++
}

// removeVisitor follows the end of a visit at the recorder with recorderIndex. Its amortized cost is logarithmic.
func (a *Register) removeVisitor(recorderIndex int) {
	list := &a.visitors[recorderIndex]
	list.openCount--
	if len(list.members) <= 2*list.openCount {
		return
	}
	slices.Sort(list.members)
	list.members = slices.Clone(slices.DeleteFunc(slices.Compact(list.members), func(member roster.Index) bool {
		return !slices.ContainsFunc(a.students.Get(member).Visits.Open, func(visit openVisit) bool {
			return visit.RecorderIndex == recorderIndex
		})
	}))
}

// listOpenVisits yields the open visits at the recorder with recorderIndex, in no particular order and possibly more than once.
func (a *Register) listOpenVisits(recorderIndex int) iter.Seq2[roster.Index, openVisit] {
	return func(yield func(roster.Index, openVisit) bool) {
		for _, member := range a.visitors[recorderIndex].members {
			for _, visit := range a.students.Get(member).Visits.Open {
				if visit.RecorderIndex == recorderIndex && !yield(member, visit) {
					return
				}
			}
		}
	}
}
