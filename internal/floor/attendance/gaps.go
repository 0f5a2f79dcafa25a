package attendance

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/timeline"
)

// Gap is a period in which visits, or the teacher's presence, may have gone unrecorded.
type Gap = Interval

// MergeGaps returns the union of gaps, in ascending order.
func MergeGaps(gaps []Gap) (union []Gap) {
	for _, gap := range gaps {
		union = addInterval(union, gap)
	}
	return union
}

func (a *Register) recordGap(gap Gap) {
	if gap != (Gap{}) {
		a.gaps = addInterval(a.gaps, gap)
	}
}

// ListGaps returns the gaps that recorders have reported, the uncovered periods, and those of recorders that stopped reporting
// long before their students were seen elsewhere.
func (a *Register) ListGaps() []Gap {
	newest := a.GetNewestThrough()
	// A stamp shows that time has passed even if every recorder is silent.
	if a.state.Final.Ended || a.state.HasRules(replicated.RulesOfFormat4) && a.state.Final.Stamp > newest {
		newest = a.state.Final.Stamp
	}
	newest = min(newest, a.getEndTime())
	union := slices.Clone(a.gaps)
	for index, r := range a.recorders {
		if newest.Sub(r.Through) <= MaxReportDelay || index < a.history.RetiredCount {
			continue
		}
		stoppedAt := a.findStopTime(index, newest)
		if stoppedAt.Sub(r.Through) > MaxReportDelay && !a.history.hasLostMedia(a.tracker.GetCores(), &r) {
			end := min(stoppedAt, a.history.findTeacherAfter(r.Through.Add(MaxReportDelay)))
			union = addInterval(union, Interval{Start: r.Through, End: end})
		}
	}
	for _, period := range a.listUncoveredPeriods(newest) {
		union = addInterval(union, period)
	}
	return union
}

// findStopTime returns the time, at most newest, by which the recorder with index had stopped, or 0 if it has no open visit.
func (a *Register) findStopTime(index int, newest timeline.ClassTime) (stoppedAt timeline.ClassTime) {
	for _, visit := range a.listOpenVisits(index) {
		stoppedAt = cmp.Or(stoppedAt, newest)
		if visit.ResumedAt > a.recorders[index].Through {
			stoppedAt = min(stoppedAt, visit.ResumedAt)
		}
	}
	return stoppedAt
}

// ListOutages returns the periods of wall time in which floor control or a core may have missed a part of the lesson. Before disk
// format 8, a report with any time attended omitted the silences of cores.
func (a *Register) ListOutages() []availability.Outage {
	silences := a.tracker.ListCoreSilences()
	if len(silences) > 0 && !a.state.HasRules(replicated.RulesOfFormat8) && a.hasTimeAttended() {
		silences = nil
	}
	return slices.Concat(a.tracker.ListOutages(), silences)
}

func (a *Register) hasTimeAttended() bool {
	taught := a.ListTaughtPeriods()
	return len(taught) > 0 && slices.ContainsFunc(a.rows, func(member roster.Index) bool {
		return a.SummarizeVisits(member, taught).Attended > 0
	})
}

// RecordOmittedVisit marks the report as incomplete for a visit from start, reported at through, whose student the full class has
// refused. The gap lasts until the next report is due, so that the gaps of many such visits merge.
func (a *Register) RecordOmittedVisit(start, through timeline.ClassTime) {
	a.recordGap(Gap{Start: start, End: through.Add(MaxReportDelay)})
}
