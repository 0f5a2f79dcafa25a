package sim_test

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// T19 counts no path through a replaced core, so this test reads the share of all frames.
func TestClassHearsATeacherWhoseCoreIsReplacedBehindAPartition(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		action scenario.ClientAction
		// minShare allows for the frames that the partition's start and action lose.
		minShare float64
	}{
		"no interruption": {"", 0.99},
		"pause":           {scenario.ClientPause, 0.96},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loaded, err := scenario.Load("testdata/teacher-core-replaced.yaml")
			if err != nil {
				t.Fatal(err)
			}
			if test.action != "" {
				loaded.Classes[0].Interruptions = []scenario.Interruption{{
					At: 28 * time.Second, Who: scenario.Who{Role: "teacher"}, Action: test.action,
					Duration: scenario.DurationRange{Min: 500 * time.Millisecond, Max: 500 * time.Millisecond},
				}}
			}
			plan := scenario.Expand(loaded)
			result := runPlan(t, plan, sim.Options{})
			expectChecksPass(t, plan, result)
			checks := result.Evaluate(plan)
			audio := checks[slices.IndexFunc(checks, func(c check.Check) bool { return c.Metric == "teacher_audio_on_time" })]
			if audio.Value < test.minShare*audio.Limit {
				t.Errorf("teacher_audio_on_time = %v, expected at least %v", audio.Value, test.minShare*audio.Limit)
			}
		})
	}
}
