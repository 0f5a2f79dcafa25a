package recording

import (
	"slices"
	"testing"
)

func TestCoverageAfterTheEndExtendsNoGap(t *testing.T) {
	summary := Summary{
		Start: 10, HasEnded: true, EventRuns: []Run{{First: 1, Last: 2, Interval: Interval{10, 50}}},
		Coverage: []Interval{{10, 20}, {90, 95}},
	}
	if gaps, expected := summary.FindGaps(), []Gap{{TrackCoverage, Interval{20, 50}}}; !slices.Equal(gaps, expected) {
		t.Errorf("gaps = %v, expected %v", gaps, expected)
	}
}
