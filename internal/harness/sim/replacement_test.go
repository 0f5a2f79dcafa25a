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
	for name, action := range map[string]scenario.ClientAction{
		"no interruption": "", "pause": scenario.ClientPause, "restart": scenario.ClientRestart,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loaded, err := scenario.Load("testdata/teacher-core-replaced.yaml")
			if err != nil {
				t.Fatal(err)
			}
			if action != "" {
				loaded.Classes[0].Interruptions = []scenario.Interruption{{
					At: 28 * time.Second, Who: scenario.Who{Role: scenario.ClientTeacher}, Action: action,
					Duration: scenario.DurationRange{Min: 500 * time.Millisecond, Max: 500 * time.Millisecond},
				}}
			}
			plan := scenario.Expand(loaded)
			result := runPlan(t, plan, sim.Options{})
			expectChecksPass(t, plan, result)
			checks := result.Evaluate(plan)
			audio := checks[slices.IndexFunc(checks, func(c check.Check) bool { return c.Metric == "teacher_audio_on_time" })]
			// The partition's start loses a few frames.
			if expected := 0.99 * audio.Limit; audio.Value < expected {
				t.Errorf("teacher_audio_on_time = %v, expected at least %v", audio.Value, expected)
			}
		})
	}
}
