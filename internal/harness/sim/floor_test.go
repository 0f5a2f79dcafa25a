package sim_test

import (
	"testing"

	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

func TestFloorFaultsMeetT9ToT12OnCleanLinks(t *testing.T) {
	t.Parallel()
	small := loadPlan(t, "../../../scenarios/floor-faults.yaml").Scenario.WithViewerCount(24)
	// So few viewers are no sample of the lossy link classes.
	small.Links = map[string]float64{"clean": 1}
	plan := scenario.Expand(small)
	expectChecksPass(t, plan, runPlan(t, plan, sim.Options{}))
}

func TestRandomFloorFaultsLoseAndReorderNothing(t *testing.T) {
	t.Parallel()
	err := sim.RunSeeds(t.Context(), loadPlan(t, "testdata/floor-random.yaml").Scenario, []uint64{1, 2, 3, 4}, 1, func(plan *scenario.Plan, result *sim.Result, err error) {
		if err != nil {
			t.Errorf("seed %d: %v", plan.Scenario.Seed, err)
			return
		}
		expectChecksPass(t, plan, result)
	})
	if err != nil {
		t.Fatal(err)
	}
}
