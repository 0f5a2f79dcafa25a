package sim_test

import (
	"path/filepath"
	"testing"

	"zuhra.academy/classroom/internal/harness/sim"
)

// Each file is a workload on which the product once failed, and names that fault in its first line.
func TestRegressionScenarios(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/regressions/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios, error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			plan := loadPlan(t, path)
			expectChecksPass(t, plan, runPlan(t, plan, sim.Options{}))
		})
	}
}
