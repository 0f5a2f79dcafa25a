package check

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// delayStep is the resolution of the delays in a Series.
const delayStep = 20 * time.Millisecond

// secondCounts counts the teacher's audio frames that were captured in one second.
type secondCounts struct {
	Verdicts [verdictExcused + 1]uint64 `json:"verdicts,omitzero"`
	// Delays counts the frames that were on time, by their delay in delayStep, rounded up.
	Delays []uint64 `json:"delays,omitempty"`
}

func growSlice[T any](elements []T, size int) []T {
	if size > len(elements) {
		return append(elements, make([]T, size-len(elements))...)
	}
	return elements
}

func (g *Group) addToSeries(capture timeline.Instant, v verdict, delay time.Duration) {
	second := int(max(capture.Sub(0), 0) / time.Second)
	g.Seconds = growSlice(g.Seconds, second+1)
	counts := &g.Seconds[second]
	counts.Verdicts[v]++
	if v == verdictPassed {
		index := int((delay + delayStep - 1) / delayStep)
		counts.Delays = growSlice(counts.Delays, index+1)
		counts.Delays[index]++
	}
}

func (g *Group) mergeSeries(other *Group) {
	g.Seconds = growSlice(g.Seconds, len(other.Seconds))
	for second := range other.Seconds {
		source, target := &other.Seconds[second], &g.Seconds[second]
		for v, count := range source.Verdicts {
			target.Verdicts[v] += count
		}
		target.Delays = growSlice(target.Delays, len(source.Delays))
		for index, count := range source.Delays {
			target.Delays[index] += count
		}
	}
}

// Series follows the teacher's audio through a run, for one link class or for those whom one fault hit.
type Series struct {
	Link   string        `json:"link,omitempty"`
	Window string        `json:"window,omitempty"`
	Points []SeriesPoint `json:"points"`
}

// SeriesPoint describes the frames that were captured in one second.
type SeriesPoint struct {
	Second     int    `json:"second"`
	FrameCount uint64 `json:"frame_count"`
	// OnTimePercent leaves out the excused frames.
	OnTimePercent float64 `json:"on_time_percent"`
	// The delays are rounded up to 20 ms. One beyond the deadline of 1 s is given as 1,020.
	DelayP50Ms int64 `json:"delay_p50_ms"`
	DelayP99Ms int64 `json:"delay_p99_ms"`
}

// GetSeries returns a series for each link class, then one for each cohort that a fault hit.
func (s *Summary) GetSeries() []Series {
	var pooled Summary
	for _, group := range s.Groups {
		switch scope := group.Scope; {
		case len(group.Seconds) == 0:
		case scope.Window == "":
			pooled.getGroup(Scope{Link: scope.Link}).mergeSeries(group)
		case scope.Cohort == CohortAffected || scope.Cohort == CohortCold:
			pooled.getGroup(Scope{Window: scope.Window}).mergeSeries(group)
		}
	}
	var all []Series
	for _, group := range pooled.Groups {
		series := Series{Link: group.Scope.Link, Window: group.Scope.Window}
		for second := range group.Seconds {
			counts := &group.Seconds[second]
			if evaluated := counts.Verdicts[verdictPassed] + counts.Verdicts[verdictFailed]; evaluated > 0 {
				series.Points = append(series.Points, SeriesPoint{
					Second:        second,
					FrameCount:    evaluated,
					OnTimePercent: 100 * float64(counts.Verdicts[verdictPassed]) / float64(evaluated),
					DelayP50Ms:    counts.getDelayQuantile(0.5).Milliseconds(),
					DelayP99Ms:    counts.getDelayQuantile(0.99).Milliseconds(),
				})
			}
		}
		all = append(all, series)
	}
	slices.SortFunc(all, func(a, b Series) int {
		return cmp.Or(cmp.Compare(a.Window, b.Window), new(Policy).compareLinks(a.Link, b.Link))
	})
	return all
}

func (c *secondCounts) getDelayQuantile(quantile float64) time.Duration {
	steps := Histogram{Counts: c.Delays, OverflowCount: c.Verdicts[verdictFailed]}
	return min(time.Duration(steps.getQuantile(quantile))*delayStep, liveDeadline+delayStep)
}
