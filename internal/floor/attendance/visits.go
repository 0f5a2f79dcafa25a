package attendance

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/timeline"
)

// openVisit is a visit whose end has not been reported, and never will be if its recorder has died.
type openVisit struct {
	_              struct{} `cbor:",toarray"`
	RecorderIndex  int
	Visit, Session uint64
	Start          timeline.ClassTime
	// ResumedAt is the start of the session's next visit after the recorder's Through, or an earlier time.
	ResumedAt timeline.ClassTime
}

// VisitHistory is one student's visits. Overlapping ones count once.
type VisitHistory struct {
	Open []openVisit `cbor:"1,keyasint,omitempty"`
	// Intervals is the union of the ended visits, in ascending order.
	Intervals []Interval `cbor:"2,keyasint,omitempty"`
	// Absence is the sum of measureAbsence over the gaps that were closed to keep Intervals within MaxIntervalCount.
	Absence time.Duration `cbor:"3,keyasint,omitempty"`
	// Loss is the newest that no visit has followed, or nil.
	Loss *connectionLoss `cbor:"4,keyasint,omitempty"`
}

// StartVisit applies a change of a new report that starts a visit of member.
func (a *Register) StartVisit(member roster.Index, recorderIndex int, change *VisitChange, isWHEP bool) {
	a.EnrollStudent(member)
	a.visitors[recorderIndex].addVisitor(member)
	student := a.students.Modify(member)
	// A student's first session has no older one to replace, and so costs a large class's snapshot nothing.
	hasEarlierVisit := len(student.Visits.Open)+len(student.Visits.Intervals) > 0
	if hasEarlierVisit && !isWHEP && a.state.HasRules(replicated.RulesOfFormat4) {
		student.VisitSession = max(student.VisitSession, change.Session)
	}
	for i := range student.Visits.Open {
		if earlier := &student.Visits.Open[i]; earlier.Session == change.Session &&
			earlier.ResumedAt <= a.recorders[earlier.RecorderIndex].Through {
			earlier.ResumedAt = change.Time
		}
	}
	student.Visits.recordReconnection(change.Session, change.Time)
	student.Visits.Open = append(student.Visits.Open,
		openVisit{RecorderIndex: recorderIndex, Visit: change.Visit, Session: change.Session, Start: change.Time})
}

// EndVisit applies a change of a new report that ends a visit of member.
func (a *Register) EndVisit(member roster.Index, recorderIndex int, change *VisitChange) {
	h := &a.students.Modify(member).Visits
	index := slices.IndexFunc(h.Open, func(v openVisit) bool {
		return v.Visit == change.Visit && a.recorders[v.RecorderIndex].hasSameSender(&a.recorders[recorderIndex])
	})
	if index < 0 {
		return
	}
	h.Intervals = addInterval(h.Intervals, Interval{Start: h.Open[index].Start, End: change.Time})
	if change.Session != 0 && a.state.HasRules(replicated.RulesOfFormat7) {
		h.recordLoss(h.Open[index], change)
	}
	ended := h.Open[index]
	h.Open = slices.Delete(h.Open, index, index+1)
	a.removeVisitor(ended.RecorderIndex)
	if len(h.Intervals) > MaxIntervalCount {
		a.closeShortestGap(h)
	}
}

// CopyVisitsAfter returns the visits of member without those that are known only up to through, and whether there are such.
func (a *Register) CopyVisitsAfter(member roster.Index, through timeline.ClassTime) (later VisitHistory, hasEarlier bool) {
	stored := a.students.Get(member)
	later = cloneStudent(stored).Visits
	later.Open = slices.DeleteFunc(later.Open, func(visit openVisit) bool { return a.recorders[visit.RecorderIndex].Through <= through })
	later.Intervals = slices.DeleteFunc(later.Intervals, func(ended Interval) bool { return ended.End <= through })
	return later, len(later.Open)+len(later.Intervals) < len(stored.Visits.Open)+len(stored.Visits.Intervals)
}

// measureAbsence returns the time attended that a student would gain if gap, between two ended visits, were a visit.
func (a *Register) measureAbsence(h *VisitHistory, gap Interval) time.Duration {
	if !a.state.HasRules(replicated.RulesOfFormat4) {
		return gap.End.Sub(gap.Start)
	}
	// Another device of the student may have stayed connected.
	var covered []Interval
	for _, visit := range h.Open {
		through := a.recorders[visit.RecorderIndex].Through
		covered = addInterval(covered, Interval{Start: max(visit.Start, gap.Start), End: min(through, gap.End)})
	}
	taught := a.ListTaughtPeriods()
	absence := measureOverlap(taught, gap)
	for _, part := range covered {
		absence -= measureOverlap(taught, part)
	}
	return absence
}

func (a *Register) closeShortestGap(h *VisitHistory) {
	getGap := func(index int) time.Duration { return h.Intervals[index].Start.Sub(h.Intervals[index-1].End) }
	shortest, end := 1, len(h.Intervals)
	if a.state.HasRules(replicated.RulesOfFormat4) {
		// Reports that are still to come can cover the newer gaps.
		end /= 2
	}
	for index := 2; index < end; index++ {
		if getGap(index) < getGap(shortest) {
			shortest = index
		}
	}
	h.Absence += a.measureAbsence(h, Interval{Start: h.Intervals[shortest-1].End, End: h.Intervals[shortest].Start})
	h.Intervals[shortest-1].End = h.Intervals[shortest].End
	h.Intervals = slices.Delete(h.Intervals, shortest, shortest+1)
}

// Summary is the attendance of one student.
type Summary struct {
	// JoinedAt and LeftAt enclose the visits. They are 0 if none is recorded.
	JoinedAt, LeftAt timeline.ClassTime
	Attended         time.Duration
}

// SummarizeVisits returns the times of member, given ListTaughtPeriods. An open visit lasts to its recorder's last report or, if
// the session failed over or the class ended soon after that, until then.
func (a *Register) SummarizeVisits(member roster.Index, taught []Interval) (record Summary) {
	history := a.students.Get(member).Visits
	union, classEnd := slices.Clone(history.Intervals), a.getEndTime()
	// A recorder that outlives its last report by more has a Gap. Otherwise the student was offline.
	maxExtension := MaxReportDelay
	if !a.state.HasRules(replicated.RulesOfFormat4) {
		maxExtension = maxFailoverGap
	}
	for _, visit := range history.Open {
		end := a.recorders[visit.RecorderIndex].Through
		if visit.ResumedAt > end && visit.ResumedAt.Sub(end) <= maxExtension {
			end = visit.ResumedAt
		} else if classEnd.Sub(end) <= maxCheckpointAge {
			end = classEnd
		}
		union = addInterval(union, Interval{Start: visit.Start, End: end})
	}
	for _, attended := range union {
		if attended.Start < classEnd {
			record.JoinedAt, record.LeftAt = union[0].Start, min(attended.End, classEnd)
			record.Attended += measureOverlap(taught, Interval{Start: attended.Start, End: record.LeftAt})
		}
	}
	record.Attended = max(record.Attended-history.Absence, 0)
	return record
}
