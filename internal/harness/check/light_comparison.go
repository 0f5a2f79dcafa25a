package check

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// LightTarget is the target of the rows that compare light viewers with the sample of full ones.
const LightTarget = "light"

// comparedMetrics are the rows of frames to which light viewers contribute.
var comparedMetrics = [...]metricID{
	metricTeacherAudio, metricSpeakerAudio, metricNarrowSpeakerAudio, metricTeacherFreeze, metricTeacherFrames,
	metricStudentFreeze, metricStudentFrames, metricLayer,
}

// missShareScale is the resolution of a viewer's missed share. Integers keep a merge independent of its order.
const missShareScale = 1_000_000

// missShares holds the moments of the shares that some viewers missed of one metric.
type missShares struct {
	Count     uint64 `json:"count,omitempty"`
	Sum       uint64 `json:"sum,omitempty"`
	SquareSum uint64 `json:"square_sum,omitempty"`
}

func (m *missShares) addShares(other missShares) {
	m.Count, m.Sum, m.SquareSum = m.Count+other.Count, m.Sum+other.Sum, m.SquareSum+other.SquareSum
}

// getMean returns the mean as a percentage, and the variance of one viewer's percentage.
func (m *missShares) getMean() (percent, variance float64) {
	const toPercent = 100.0 / missShareScale
	count := float64(m.Count)
	mean := float64(m.Sum) / count
	return mean * toPercent, max(float64(m.SquareSum)/count-mean*mean, 0) * count / max(count-1, 1) * toPercent * toPercent
}

// viewerShares is indexed like comparedMetrics.
type viewerShares [len(comparedMetrics)]struct {
	Sampled missShares `json:"sampled,omitzero"`
	Light   missShares `json:"light,omitzero"`
}

func (s *viewerShares) addShares(other *viewerShares) {
	for index := range s {
		s[index].Sampled.addShares(other[index].Sampled)
		s[index].Light.addShares(other[index].Light)
	}
}

// addToComparison adds the client's tallies of the whole run to its group. A sampled viewer who was invited to the stage is left out.
func (r *Recorder) addToComparison() {
	if r.config.Kind == ViewerFull || r.handoff.start != 0 {
		return
	}
	w := &r.windows[0]
	for index, id := range comparedMetrics {
		var frameCount, missCount uint64
		for _, t := range w.tallies {
			if t.id == id {
				frameCount, missCount = frameCount+t.frameCount, missCount+t.missCount
			}
		}
		if frameCount == 0 {
			continue
		}
		shares := &w.group.ViewerShares[index].Sampled
		if r.isLight() {
			shares = &w.group.ViewerShares[index].Light
		}
		share := min(missCount, frameCount) * missShareScale / frameCount
		shares.addShares(missShares{1, share, share * share})
	}
}

// LightComparison is the mean percentage of one metric that the light and the sampled viewers of one link class missed.
type LightComparison struct {
	Metric         string  `json:"metric"`
	Link           string  `json:"link"`
	SampledCount   uint64  `json:"sampled_viewers"`
	LightCount     uint64  `json:"light_viewers"`
	SampledPercent float64 `json:"sampled_missed_percent"`
	LightPercent   float64 `json:"light_missed_percent"`
	// Margin is the sampling error: the most by which LightPercent may be below SampledPercent.
	Margin float64 `json:"margin"`
}

// CompareLightViewers applies Welch's test to each metric and link class that has both groups. If the groups do not differ, any of the
// comparisons exceeds its margin with a probability below significanceLevel.
func (s *Summary) CompareLightViewers() (comparisons []LightComparison) {
	links := map[string]*viewerShares{}
	for _, group := range s.Groups {
		if links[group.Scope.Link] == nil {
			links[group.Scope.Link] = new(viewerShares)
		}
		links[group.Scope.Link].addShares(&group.ViewerShares)
	}
	for index, id := range comparedMetrics {
		for _, link := range slices.SortedFunc(maps.Keys(links), new(Policy).compareLinks) {
			if shares := &links[link][index]; shares.Sampled.Count > 0 && shares.Light.Count > 0 {
				sampledPercent, sampledVariance := shares.Sampled.getMean()
				lightPercent, lightVariance := shares.Light.getMean()
				// Most viewers miss nothing, so a few light ones can show no variance by chance.
				variance := sampledVariance/float64(shares.Sampled.Count) + max(lightVariance, sampledVariance)/float64(shares.Light.Count)
				comparisons = append(comparisons, LightComparison{
					Metric: metrics[id].name, Link: link, SampledCount: shares.Sampled.Count, LightCount: shares.Light.Count,
					SampledPercent: sampledPercent, LightPercent: lightPercent, Margin: math.Sqrt(variance),
				})
			}
		}
	}
	for index := range comparisons {
		comparisons[index].Margin *= math.Sqrt2 * math.Erfinv(1-2*significanceLevel/float64(len(comparisons)))
	}
	return comparisons
}

// checkLightViewers returns a row for each comparison, which fails if the light viewers look better beyond sampling error.
func (s *Summary) checkLightViewers() (checks []Check) {
	for _, c := range s.CompareLightViewers() {
		checks = append(checks, NewBoundCheck(Check{
			Target: LightTarget, Metric: "missed_" + c.Metric, Scope: "all classes, " + c.Link, Link: c.Link,
			Value: c.LightPercent, Unit: "%", Comparison: ">=", Limit: c.SampledPercent - c.Margin, SampleCount: c.LightCount,
			Note: fmt.Sprintf("%d full viewers missed %.3g%%", c.SampledCount, c.SampledPercent),
		}))
	}
	return checks
}
