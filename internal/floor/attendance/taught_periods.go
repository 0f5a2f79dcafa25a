package attendance

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/timeline"
)

// This file finds the time that counts as attended. Only a core with a quorum ends a live period, so the log can have a teacher who
// has left, or lack one who is behind a partition. But each core and relay reports, together with its visits, when it had
// the teacher.

// TeacherPeriodLead is the time by which a core's period of TeacherNode starts before its observation. It spans a core's stalls.
const TeacherPeriodLead = time.Second

// recordRelayedTeacher applies a new report. Nothing is known of the time before the first of a relay, which therefore counts.
func (h *History) recordRelayedTeacher(report *VisitReport) {
	if !report.IsRelay {
		return
	}
	if len(h.RelayedTeacherPeriods) == 0 {
		h.RelayedTeacherPeriods = []Interval{{End: report.Through}}
	}
	for _, period := range report.Periods {
		if period.Node == TeacherNode {
			h.RelayedTeacherPeriods = addBoundedInterval(h.RelayedTeacherPeriods, Interval{Start: period.Start, End: period.End})
		}
	}
}

// ListLivePeriods returns the log's live periods, and the times in which a core had the teacher although another held the epoch.
func (a *Register) ListLivePeriods() []Interval {
	if !a.state.HasRules(replicated.RulesOfFormat9) {
		return a.liveness.LivePeriods
	}
	live := slices.Clone(a.liveness.LivePeriods)
	for _, period := range a.history.TeacherPeriods {
		if start := period.Start.Add(TeacherPeriodLead); start < period.End {
			live = addInterval(live, Interval{Start: start, End: period.End})
		}
	}
	return live
}

// ListTaughtPeriods returns the live periods without the times in which no node had the teacher. The first maxCommitDelay of such a
// time counts, as it does with a quorum. So does a recorded Gap, in which a rollback may have dropped the reports.
func (a *Register) ListTaughtPeriods() []Interval {
	h := &a.history
	if !a.liveness.CountsLiveOnly {
		return []Interval{{Start: -class.MaxStamp, End: class.MaxStamp}}
	}
	live := a.ListLivePeriods()
	if len(h.RelayedTeacherPeriods) == 0 {
		return live
	}
	absences := subtractIntervals(live, []Interval{{Start: h.getReportedThrough(), End: class.MaxStamp}})
	for _, union := range [][]Interval{h.TeacherPeriods, h.RelayedTeacherPeriods, a.gaps} {
		absences = subtractIntervals(absences, union)
	}
	var deducted []Interval
	for _, absence := range absences {
		absence.Start = absence.Start.Add(maxCommitDelay)
		if absence.Start < absence.End {
			deducted = append(deducted, absence)
		}
	}
	return subtractIntervals(live, deducted)
}

// getReportedThrough returns the time through which every core and relay has reported, unless its report is overdue.
func (h *History) getReportedThrough() timeline.ClassTime {
	var (
		ends   []timeline.ClassTime
		newest timeline.ClassTime
	)
	for _, n := range h.Nodes {
		if count := len(n.Reported); count > 0 && !n.IsGateway {
			ends, newest = append(ends, n.Reported[count-1].End), max(newest, n.Reported[count-1].End)
		}
	}
	through := newest
	for _, end := range ends {
		if newest.Sub(end) <= MaxReportDelay {
			through = min(through, end)
		}
	}
	return through
}

// GetTaughtThrough returns the last time at which a core has reported the teacher, or 0.
func (a *Register) GetTaughtThrough() timeline.ClassTime { return getLastEnd(a.history.TeacherPeriods) }

// MayHaveHeardTeacher reports whether member has had a visit since the start of period, and a node the teacher within it.
// Within a Gap, neither is known.
func (a *Register) MayHaveHeardTeacher(member roster.Index, period Interval) bool {
	return a.HasVisitAfter(member, period.Start) &&
		measureOverlap(a.history.TeacherPeriods, period)+measureOverlap(a.history.RelayedTeacherPeriods, period) > 0 ||
		measureOverlap(a.gaps, period) > 0
}
