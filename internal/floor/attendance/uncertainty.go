package attendance

import (
	"time"

	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/timeline"
)

// MeasureUncertainTime returns the most by which the time attended of member can be wrong outside a Gap, given ListLivePeriods and
// GetNewestThrough. A recorder that dies loses what happened after its last report, so it is unknown whether an open visit went on.
// Its report of the teacher's presence can be lost too, so ListTaughtPeriods may lack that time.
func (a *Register) MeasureUncertainTime(member roster.Index, live []Interval, newestThrough timeline.ClassTime) (total time.Duration) {
	history, now := a.students.Get(member).Visits, max(newestThrough, a.state.Final.Stamp)
	var unknown []Interval
	for _, visit := range history.Open {
		through := a.recorders[visit.RecorderIndex].Through
		end := through.Add(MaxReportDelay)
		if visit.ResumedAt > through {
			end = min(end, visit.ResumedAt)
		} else if now.Sub(through) <= maxCheckpointAge {
			continue
		}
		unknown = addInterval(unknown, Interval{Start: through, End: min(end, a.getEndTime())})
	}
	if len(unknown) == 0 || !a.state.HasRules(replicated.RulesOfFormat9) {
		return 0
	}
	unknown = subtractIntervals(unknown, history.Intervals)
	for _, visit := range history.Open {
		unknown = subtractIntervals(unknown, []Interval{{Start: visit.Start, End: a.recorders[visit.RecorderIndex].Through}})
	}
	for _, part := range unknown {
		total += measureOverlap(live, part)
	}
	return total
}
