package sim_test

import "testing"

func TestFloorFaultsMeetT9ToT12(t *testing.T) {
	t.Parallel()
	runOnOwnAndCleanLinks(t, loadPlan(t, "../../../scenarios/floor-faults.yaml").Scenario.WithViewerCount(24))
}

func TestRandomFloorFaultsLoseAndReorderNothing(t *testing.T) {
	t.Parallel()
	expectSuitePasses(t, loadPlan(t, "testdata/floor-random.yaml").Scenario.WithViewerCount(24), missesLimit)
}
