package floor

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// This file finds the time that counts as attended. Only a core with a quorum ends a live period, so the log can have a teacher who
// has left. But each core and relay reports, together with its visits, when it had the teacher.

// recordRelayedTeacher applies a new report. Nothing is known of the time before the first of a relay, which therefore counts.
func (h *lifecycleHistory) recordRelayedTeacher(report *VisitReport) {
	if !report.IsRelay {
		return
	}
	if len(h.RelayedTeacherPeriods) == 0 {
		h.RelayedTeacherPeriods = []interval{{End: report.Through}}
	}
	for _, period := range report.Periods {
		if period.Node == TeacherNode {
			h.RelayedTeacherPeriods = addBoundedInterval(h.RelayedTeacherPeriods, interval{Start: period.Start, End: period.End})
		}
	}
}

// listTaughtPeriods returns the live periods without the times in which no node had the teacher. The first maxCommitDelay of such a
// time counts, as it does with a quorum. So does a recorded Gap, in which a rollback may have dropped the reports.
func (c *classState) listTaughtPeriods() []interval {
	h := &c.lifecycle
	if !h.CountsLiveOnly {
		return []interval{{Start: -class.MaxStamp, End: class.MaxStamp}}
	}
	if len(h.RelayedTeacherPeriods) == 0 {
		return h.LivePeriods
	}
	absences := subtractIntervals(h.LivePeriods, []interval{{Start: h.getReportedThrough(), End: class.MaxStamp}})
	for _, union := range [][]interval{h.TeacherPeriods, h.RelayedTeacherPeriods, c.gaps} {
		absences = subtractIntervals(absences, union)
	}
	var deducted []interval
	for _, absence := range absences {
		absence.Start = absence.Start.Add(maxCommitDelay)
		if absence.Start < absence.End {
			deducted = append(deducted, absence)
		}
	}
	return subtractIntervals(h.LivePeriods, deducted)
}

// getReportedThrough returns the time through which every core and relay has reported, unless its report is overdue.
func (h *lifecycleHistory) getReportedThrough() timeline.ClassTime {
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

// measureOverlap returns the time that visit has in common with union.
func measureOverlap(union []interval, visit interval) (overlap time.Duration) {
	for _, period := range union {
		overlap += max(min(visit.End, period.End).Sub(max(visit.Start, period.Start)), 0)
	}
	return overlap
}
