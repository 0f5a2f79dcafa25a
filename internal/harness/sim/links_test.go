package sim_test

import (
	"testing"

	"zuhra.academy/classroom/internal/harness/sim"
)

func TestNarrowLinksMeetTheirChecks(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"audio-only", "crowded-phones", "short-teacher-pauses"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := loadPlan(t, "testdata/"+name+".yaml")
			expectChecksPass(t, plan, runPlan(t, plan, sim.Options{}))
		})
	}
}
