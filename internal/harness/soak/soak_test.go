package soak

import (
	"strings"
	"testing"
)

func TestTrendsSeparateLeaksFromCompactionCycles(t *testing.T) {
	for name, test := range map[string]struct {
		getSample func(index int) float64
		isFlat    bool
	}{
		"constant":          {func(int) float64 { return 30 }, true},
		"warm-up":           {func(index int) float64 { return float64(min(index, 50)) }, true},
		"compaction cycles": {func(index int) float64 { return float64(20 + 3*(index%17)) }, true},
		"long cycles":       {func(index int) float64 { return float64(40 + (index+15)%55) }, true},
		"leak":              {func(index int) float64 { return 30 + float64(index)/4 }, false},
		"leak under cycles": {func(index int) float64 { return float64(20 + index%17 + index/3) }, false},
	} {
		var samples []float64
		for index := range sampleCount {
			samples = append(samples, test.getSample(index))
		}
		if trend := newTrend("relay-1", resources[0], samples); trend.IsFlat() != test.isFlat {
			t.Errorf("%s: IsFlat is %t for peaks %v, expected %t", name, trend.IsFlat(), trend.Peaks, test.isFlat)
		}
	}
}

func TestClusterThatServesNobodyFails(t *testing.T) {
	working := Activity{Visits: 1000, SilentVisits: 10, Strokes: 1, Promotions: 1, EndedClasses: 1}
	silent := working
	silent.SilentVisits++
	for activity, expected := range map[Activity]string{working: "", silent: "played no audio", {}: "expected visits"} {
		failures := strings.Join((&Result{Activity: activity}).GetFailures(), "; ")
		if (failures == "") != (expected == "") || !strings.Contains(failures, expected) {
			t.Errorf("failures of %+v are %q, expected %q", activity, failures, expected)
		}
	}
}
