package attendance

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// Interval is a range of class time. A union is a list of disjoint intervals in ascending order.
type Interval struct {
	_          struct{} `cbor:",toarray"`
	Start, End timeline.ClassTime
}

// addInterval adds to a union of intervals in ascending order.
func addInterval(union []Interval, added Interval) []Interval {
	added.End = max(added.Start, added.End)
	first := 0
	for first < len(union) && union[first].End < added.Start {
		first++
	}
	end := first
	for ; end < len(union) && union[end].Start <= added.End; end++ {
		added.Start, added.End = min(added.Start, union[end].Start), max(added.End, union[end].End)
	}
	return slices.Replace(union, first, end, added)
}

// addBoundedInterval is addInterval, but joins the two oldest intervals beyond MaxLivePeriodCount.
func addBoundedInterval(union []Interval, added Interval) []Interval {
	if union = addInterval(union, added); len(union) > MaxLivePeriodCount {
		return addInterval(union, Interval{Start: union[0].Start, End: union[1].End})
	}
	return union
}

// subtractIntervals returns a new union of the times that are in union and not in removed. Both are in ascending order.
func subtractIntervals(union, removed []Interval) (rest []Interval) {
	for _, part := range union {
		for len(removed) > 0 && removed[0].End <= part.Start {
			removed = removed[1:]
		}
		for _, hole := range removed {
			if hole.Start >= part.End {
				break
			}
			if hole.Start > part.Start {
				rest = append(rest, Interval{Start: part.Start, End: hole.Start})
			}
			part.Start = hole.End
		}
		if part.Start < part.End {
			rest = append(rest, part)
		}
	}
	return rest
}

// measureOverlap returns the time that visit has in common with union.
func measureOverlap(union []Interval, visit Interval) (overlap time.Duration) {
	for _, period := range union {
		overlap += max(min(visit.End, period.End).Sub(max(visit.Start, period.Start)), 0)
	}
	return overlap
}

func containsTime(union []Interval, classTime timeline.ClassTime) bool {
	return slices.ContainsFunc(union, func(part Interval) bool { return part.Start <= classTime && classTime < part.End })
}
