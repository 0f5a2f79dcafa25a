package sim_test

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/sim"
)

// T19 counts no path through a replaced core, so this test reads the share of all frames.
func TestClassHearsATeacherWhoseCoreIsReplacedBehindAPartition(t *testing.T) {
	t.Parallel()
	plan := loadPlan(t, "testdata/teacher-core-replaced.yaml")
	result := runPlan(t, plan, sim.Options{})
	expectChecksPass(t, plan, result)
	checks := result.Evaluate(plan)
	audio := checks[slices.IndexFunc(checks, func(c check.Check) bool { return c.Metric == "teacher_audio_on_time" })]
	// The partition's start loses a few frames.
	if audio.Value < 0.99*audio.Limit {
		t.Errorf("teacher_audio_on_time = %v, expected at least %v", audio.Value, 0.99*audio.Limit)
	}
}
