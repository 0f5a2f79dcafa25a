package floor

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// MaxReportDelay is the longest that a recorder with a path to floor control goes without a committed report, plus the
// time in which its students fail over.
const MaxReportDelay = VisitCheckpointInterval + 5*time.Second

// Gap is a period in which visits, or the teacher's presence, may have gone unrecorded.
type Gap struct {
	_          struct{} `cbor:",toarray"`
	Start, End timeline.ClassTime
}

func (c *classState) recordGap(gap Gap) {
	if gap != (Gap{}) {
		c.gaps = addInterval(c.gaps, interval(gap))
	}
}

// listGaps returns the gaps that recorders have reported, the uncovered periods, and those of recorders that stopped reporting
// long before their students were seen elsewhere.
func (c *classState) listGaps() []Gap {
	newest := c.getNewestThrough()
	// A stamp shows that time has passed even if every recorder is silent.
	if c.final.Ended || c.shard.conditions.HasRules(RulesOfFormat4) && c.final.Stamp > newest {
		newest = c.final.Stamp
	}
	newest = min(newest, c.getEndTime())
	// stoppedAt bounds the death of each recorder that has open visits.
	stoppedAt := make([]timeline.ClassTime, len(c.recorders))
	for _, student := range c.students {
		for _, visit := range student.Visits.Open {
			bound := &stoppedAt[visit.RecorderIndex]
			if *bound == 0 {
				*bound = newest
			}
			if visit.ResumedAt > c.recorders[visit.RecorderIndex].Through {
				*bound = min(*bound, visit.ResumedAt)
			}
		}
	}
	union := slices.Clone(c.gaps)
	for index, r := range c.recorders {
		if stoppedAt[index].Sub(r.Through) > MaxReportDelay && index >= c.lifecycle.RetiredCount && !c.lifecycle.hasLostMedia(&r) {
			end := min(stoppedAt[index], c.lifecycle.findTeacherAfter(r.Through.Add(MaxReportDelay)))
			union = addInterval(union, interval{Start: r.Through, End: end})
		}
	}
	for _, period := range c.lifecycle.listUncoveredPeriods(newest) {
		union = addInterval(union, period)
	}
	return convertToGaps(union)
}

func convertToGaps(union []interval) (gaps []Gap) {
	for _, gap := range union {
		gaps = append(gaps, Gap(gap))
	}
	return gaps
}
