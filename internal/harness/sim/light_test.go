package sim_test

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/sim"
)

func TestLightViewersFailOverMakeRequestsAndLookNoBetter(t *testing.T) {
	t.Parallel()
	plan := loadPlan(t, "testdata/light-viewers.yaml")
	result := runPlan(t, plan, sim.Options{HasLightViewers: true})
	expectVerdictsPass(t, plan, result)
	comparisons := result.Summary.CompareLightViewers()
	if len(comparisons) == 0 || comparisons[0].LightCount < 80 {
		t.Fatalf("the comparisons are %+v, expected at least 80 light viewers", comparisons)
	}
	checks := result.Evaluate(plan)
	// There are fewer full viewers than either row needs.
	for metric, minCount := range map[string]uint64{"hand_answer_p99": 190, "displaced_teacher_audio_on_time": 80} {
		if !slices.ContainsFunc(checks, func(c check.Check) bool {
			return c.Metric == metric && c.Passed && c.IndependentCount >= minCount
		}) {
			t.Errorf("no row of %s passes with %d independent samples", metric, minCount)
		}
	}
}
