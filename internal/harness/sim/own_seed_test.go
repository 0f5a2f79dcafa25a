package sim_test

import (
	"testing"

	"zuhra.academy/classroom/internal/harness/sim"
)

// failover_test.go judges these scenarios on a pool of seeds, in which one run can miss a share.
func TestFailoverScenariosMeetEveryLimitInTheirOwnRun(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"all-cores-lost", "reroute", "teacher-drops-layer"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := loadPlan(t, "testdata/"+name+".yaml")
			expectChecksPass(t, plan, runPlan(t, plan, sim.Options{}))
		})
	}
}
