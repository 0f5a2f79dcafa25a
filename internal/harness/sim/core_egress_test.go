package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// Without a bound on the links between nodes, the core offered six times its interface, and a quarter of the video was frozen.
func TestCoreWithAFullInterfaceShedsLayersAndRestoresThem(t *testing.T) {
	t.Parallel()
	const maxFrozenPercent, restoredAt = 5, 42 * time.Second
	plan, hasTopLayer := loadPlan(t, "../../../scenarios/core-egress.yaml"), false
	result := runPlan(t, plan, sim.Options{ObserveFrame: func(frame check.FrameOutcome) {
		isRestored := frame.IsTeacher && frame.IsVideo && frame.IsOnTime && frame.Layer == 2 && frame.Capture.Sub(0) > restoredAt
		hasTopLayer = hasTopLayer || isRestored
	}})
	expectChecksPass(t, plan, result)
	for _, c := range result.Evaluate(plan) {
		if c.Metric == "teacher_video_frozen" && c.Value > maxFrozenPercent {
			t.Errorf("the teacher's video is frozen for %.1f%% of the time, expected at most %v%%", c.Value, maxFrozenPercent)
		}
	}
	if !hasTopLayer {
		t.Errorf("no viewer has the top layer after %v", restoredAt)
	}
}

func TestRandomLossBetweenNodesCostsNoLayer(t *testing.T) {
	t.Parallel()
	const template = `
duration: 24s
cluster: {regions: [west, east], floors: 1, cores: 2, relays_per_region: 2}
links: {clean: 1}
classes: [{viewers: 12, joins: [{at: 1s, over: 1s, share: 1}]}]
faults: [{at: 6s, action: impair, %s, target: {role: core, select: all}, peers: {role: relay}}]
`
	for _, loss := range []string{"duration: 16s, link: {loss: 0.2}", "duration: 2s, link: {loss: 0.4}"} {
		loaded, err := scenario.Parse(fmt.Appendf(nil, template, loss))
		if err != nil {
			t.Fatal(err)
		}
		plan := scenario.Expand(loaded)
		checks := runPlan(t, plan, sim.Options{}).Evaluate(plan)
		row := checks[slices.IndexFunc(checks, func(c check.Check) bool { return c.Metric == "best_layer_served" && c.Window == "" })]
		if row.Value < 90 {
			t.Errorf("%s: the best layer is served for %.1f%% of the time, expected at least 90%%", loss, row.Value)
		}
	}
}
