package sim_test

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// One stall is over 1% of a single run's frames, so each file's suite is pooled. A row of clean links must meet its limit
// even if it has too few viewers for a verdict.
func TestCleanListenersMeetTheLimitsInPooledRuns(t *testing.T) {
	t.Parallel()
	for name, metrics := range map[string][]string{
		"address-changes":      {"clean_audio_gaps", "stage_audio_on_time"},
		"clean-listener-drift": {"voice_drift_p99", "picture_drift_p99"},
		"drift-after-failover": {"voice_drift_p99", "picture_drift_p99"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loaded := loadPlan(t, "testdata/playout/"+name+".yaml").Scenario
			pooled := actor.Result{Summary: new(check.Summary)}
			for range loaded.Suite.SeedCount {
				pooled.AddRun(runPlan(t, scenario.Expand(loaded), sim.Options{}).Result, loaded.Seed)
				loaded.Seed++
			}
			for _, c := range pooled.EvaluateSuite(loaded) {
				isClean := c.Enforced && c.Link == "clean" && c.SampleCount > 0
				if isClean && !c.Passed || c.Enforced && c.Verdict == check.Fail {
					t.Errorf("%s of %+v = %v, beyond the limit %v", c.Metric, c.Scope, c.Value, c.Limit)
				}
				metrics = slices.DeleteFunc(metrics, func(metric string) bool { return isClean && metric == c.Metric })
			}
			if len(metrics) > 0 {
				t.Errorf("%v have no enforced row with samples", metrics)
			}
		})
	}
}
