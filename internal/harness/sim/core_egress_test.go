package sim_test

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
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
