package floor

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// This file dates class times. They count from the class's creation, unless the class clock has stepped, or a core with a wrong wall
// clock has started it without floor control.

const (
	// MaxWallClockSkew is the difference up to which two wall clocks count as equal.
	MaxWallClockSkew = maxCreationSkewSeconds * time.Second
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
func (c *classState) recordDate(report *VisitReport) {
	if report.UnixSeconds == 0 || !isWithinSkew(int64(report.UnixSeconds), int64(c.shard.conditions.UnixSeconds)) {
		return
	}
	periods := c.lifecycle.DatedPeriods
	origin := int64(report.UnixSeconds) - int64(report.Through.Sub(timeline.ClassOrigin).Round(time.Second)/time.Second)
	if count := len(periods); count > 0 && isWithinSkew(origin, periods[count-1].OriginUnixSeconds) {
		// A node's reading of the replicas' time errs only by being old, so the latest origin is the best.
		last := &periods[count-1]
		last.End, last.OriginUnixSeconds = max(last.End, report.Through), max(last.OriginUnixSeconds, origin)
	} else if count < maxDatedPeriodCount {
		c.lifecycle.DatedPeriods = append(c.lifecycle.DatedPeriods,
			DatedPeriod{Start: report.Through, End: report.Through, OriginUnixSeconds: origin})
	}
}

func isWithinSkew(firstUnixSeconds, secondUnixSeconds int64) bool {
	return max(firstUnixSeconds-secondUnixSeconds, secondUnixSeconds-firstUnixSeconds) <= maxCreationSkewSeconds
}

// correctTimes makes the page's class times count from the creation at startUnixSeconds, each by the nearest DatedPeriod.
func (p *AttendancePage) correctTimes(startUnixSeconds uint32) {
	correctTime := func(classTime timeline.ClassTime) timeline.ClassTime {
		origin, minDistance := int64(startUnixSeconds), timeline.ClassTime(math.MaxInt64)
		for _, period := range p.DatedPeriods {
			if distance := max(period.Start-classTime, classTime-period.End, 0); distance <= minDistance {
				origin, minDistance = period.OriginUnixSeconds, distance
			}
		}
		if classTime == 0 || isWithinSkew(origin, int64(startUnixSeconds)) {
			return classTime
		}
		return classTime.Add(time.Duration(origin-int64(startUnixSeconds)) * time.Second)
	}
	for index := range p.Students {
		student := &p.Students[index]
		student.JoinedAt = correctTime(student.JoinedAt)
		student.LeftAt = max(correctTime(student.LeftAt), student.JoinedAt)
	}
	for index, gap := range p.Gaps {
		p.Gaps[index] = Gap{Start: correctTime(gap.Start), End: correctTime(gap.End)}
	}
	p.DatedPeriods = nil
}
