package attendance

import (
	"math"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/timeline"
)

// This file dates class times. They count from the class's creation, unless the class clock has stepped, or a core with a wrong wall
// clock has started it without floor control.

const (
	// MaxWallClockSkew is the difference up to which two wall clocks count as equal.
	MaxWallClockSkew = replicated.MaxClockSkewSeconds * time.Second
	// maxDatedPeriodCount bounds the memory of a class whose nodes keep different class clocks.
	maxDatedPeriodCount = 64
)

// DatedPeriod is a range of class time in which timeline.ClassOrigin corresponded to the wall time OriginUnixSeconds.
type DatedPeriod struct {
	_                 struct{} `cbor:",toarray"`
	Start, End        timeline.ClassTime
	OriginUnixSeconds int64
}

// recordDate ignores a report whose UnixSeconds the entry's time does not confirm. It was delayed, or its sender was paused.
func (a *Register) recordDate(report *VisitReport) {
	if report.UnixSeconds == 0 || !isWithinSkew(int64(report.UnixSeconds), int64(a.state.UnixSeconds)) {
		return
	}
	periods := a.history.DatedPeriods
	origin := int64(report.UnixSeconds) - int64(report.Through.Sub(timeline.ClassOrigin).Round(time.Second)/time.Second)
	if count := len(periods); count > 0 && isWithinSkew(origin, periods[count-1].OriginUnixSeconds) {
		// A node's reading of the replicas' time errs only by being old, so the latest origin is the best.
		last := &periods[count-1]
		last.End, last.OriginUnixSeconds = max(last.End, report.Through), max(last.OriginUnixSeconds, origin)
	} else if count < maxDatedPeriodCount {
		a.history.DatedPeriods = append(a.history.DatedPeriods,
			DatedPeriod{Start: report.Through, End: report.Through, OriginUnixSeconds: origin})
	}
}

func isWithinSkew(firstUnixSeconds, secondUnixSeconds int64) bool {
	return max(firstUnixSeconds-secondUnixSeconds, secondUnixSeconds-firstUnixSeconds) <= replicated.MaxClockSkewSeconds
}

// GetDatedPeriods returns the argument for CorrectTime, which is valid until the register's next change.
func (a *Register) GetDatedPeriods() []DatedPeriod { return a.history.DatedPeriods }

// getOriginAfter returns OriginUnixSeconds, unless that dates p before the end of previous, whose origin is corrected. The wall clock has
// then stepped back, and p follows previous at once, so that a report has one clock. An origin that agrees with the creation stays.
func (p DatedPeriod) getOriginAfter(previous DatedPeriod, startUnixSeconds uint32) int64 {
	earliest := previous.OriginUnixSeconds + int64(previous.End.Sub(p.Start)/time.Second)
	if isWithinSkew(p.OriginUnixSeconds, int64(startUnixSeconds)) || p.OriginUnixSeconds >= earliest-replicated.MaxClockSkewSeconds {
		return p.OriginUnixSeconds
	}
	return earliest
}

// orderPeriods returns periods with origins by which their dates ascend. A period that agrees with the creation moves its predecessors.
func orderPeriods(periods []DatedPeriod, startUnixSeconds uint32) []DatedPeriod {
	if len(periods) < 2 {
		return periods
	}
	ordered := slices.Clone(periods)
	for index := 1; index < len(ordered); index++ {
		ordered[index].OriginUnixSeconds = ordered[index].getOriginAfter(ordered[index-1], startUnixSeconds)
	}
	for index := len(ordered) - 2; index >= 0; index-- {
		period, next := &ordered[index], ordered[index+1]
		latest := next.OriginUnixSeconds + int64(next.Start.Sub(period.End)/time.Second)
		if period.OriginUnixSeconds > latest+replicated.MaxClockSkewSeconds &&
			!isWithinSkew(period.OriginUnixSeconds, int64(startUnixSeconds)) {
			period.OriginUnixSeconds = latest
		}
	}
	return ordered
}

// GetMeasuredPeriod returns the class time in which the log has last run without an outage or a forward step, or zero if no report has
// dated the class clock.
func (a *Register) GetMeasuredPeriod() Interval {
	periods := a.history.DatedPeriods
	if len(periods) == 0 {
		return Interval{}
	}
	getClassTime := func(unixSeconds uint32) timeline.ClassTime {
		return timeline.ClassOrigin.Add(time.Duration(max(int64(unixSeconds)-periods[len(periods)-1].OriginUnixSeconds, 0)) * time.Second)
	}
	return Interval{Start: getClassTime(a.tracker.GetRecoveryUnixSeconds()), End: getClassTime(a.tracker.GetAvailableUnixSeconds())}
}

// CorrectTime makes classTime count from the class's creation at startUnixSeconds, by the nearest of periods.
func CorrectTime(classTime timeline.ClassTime, periods []DatedPeriod, startUnixSeconds uint32) timeline.ClassTime {
	origin, minDistance := int64(startUnixSeconds), timeline.ClassTime(math.MaxInt64)
	for _, period := range orderPeriods(periods, startUnixSeconds) {
		if distance := max(period.Start-classTime, classTime-period.End, 0); distance <= minDistance {
			origin, minDistance = period.OriginUnixSeconds, distance
		}
	}
	if classTime == 0 || isWithinSkew(origin, int64(startUnixSeconds)) {
		return classTime
	}
	return classTime.Add(time.Duration(origin-int64(startUnixSeconds)) * time.Second)
}
