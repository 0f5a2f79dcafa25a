package sim_test

import (
	"path/filepath"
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
	paths, err := filepath.Glob("testdata/playout/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios, error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			loaded := loadPlan(t, path).Scenario
			pooled := actor.Result{Summary: new(check.Summary)}
			for range loaded.Suite.SeedCount {
				pooled.AddRun(runPlan(t, scenario.Expand(loaded), sim.Options{}).Result, loaded.Seed)
				loaded.Seed++
			}
			rowCount := 0
			for _, c := range pooled.EvaluateSuite(loaded) {
				if c.Enforced && c.Link == "clean" && c.SampleCount > 0 {
					if rowCount++; !c.Passed {
						t.Errorf("%s of %+v = %v, beyond the limit %v", c.Metric, c.Scope, c.Value, c.Limit)
					}
				}
			}
			if rowCount < 2 {
				t.Errorf("%d enforced rows have samples, expected at least 2", rowCount)
			}
		})
	}
}
