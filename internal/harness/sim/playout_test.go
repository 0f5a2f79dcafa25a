package sim_test

import (
	"testing"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// One stall is over 1% of a single run's frames, so the p99 is that of pooled runs.
func TestCleanListenersStayInStepWithAStallingSpeaker(t *testing.T) {
	t.Parallel()
	loaded := loadPlan(t, "testdata/clean-listener-drift.yaml").Scenario
	pooled := actor.Result{Summary: new(check.Summary)}
	for loaded.Seed = 1; loaded.Seed <= 16; loaded.Seed++ {
		pooled.AddRun(runPlan(t, scenario.Expand(loaded), sim.Options{}).Result, loaded.Seed)
	}
	rowCount := 0
	for _, c := range pooled.EvaluateSuite(loaded) {
		if c.Target == "T7" && c.Enforced && c.Link == "clean" && c.SampleCount > 0 {
			if rowCount++; !c.Passed {
				t.Errorf("%s = %v ms, expected at most %v", c.Metric, c.Value, c.Limit)
			}
		}
	}
	if rowCount != 2 {
		t.Errorf("%d rows of T7 have samples, expected 2", rowCount)
	}
}
