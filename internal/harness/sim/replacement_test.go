package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// T19 counts no path through a replaced core, so this test reads the share of all frames.
func TestClassHearsATeacherWhoseCoreIsReplacedBehindAPartition(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		action scenario.ClientAction
		// losesRemoteViewers marks an action after which only the viewers in the teacher's region are sure to play.
		losesRemoteViewers bool
	}{
		"no interruption": {"", false},
		"pause":           {scenario.ClientPause, false},
		"restart":         {scenario.ClientRestart, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loaded, err := scenario.Load("testdata/teacher-core-replaced.yaml")
			if err != nil {
				t.Fatal(err)
			}
			if test.action != "" {
				loaded.Classes[0].Interruptions = []scenario.Interruption{{
					At: 28 * time.Second, Who: scenario.Who{Role: scenario.ClientTeacher}, Action: test.action,
					Duration: scenario.DurationRange{Min: 500 * time.Millisecond, Max: 500 * time.Millisecond},
				}}
			}
			plan := scenario.Expand(loaded)
			result := runPlan(t, plan, sim.Options{})
			expectChecksPass(t, plan, result)
			checks := result.Evaluate(plan)
			audio := checks[slices.IndexFunc(checks, func(c check.Check) bool { return c.Metric == "teacher_audio_on_time" })]
			checkShare := func(minShare float64) error {
				if audio.Value < minShare*audio.Limit {
					return fmt.Errorf("teacher_audio_on_time = %v, expected at least %v", audio.Value, minShare*audio.Limit)
				}
				return nil
			}
			// The partition's start loses a few frames.
			err = checkShare(0.99)
			if test.losesRemoteViewers {
				knownbug.ExpectFailure(t, "K23", err)
				// The share is 0.82 if no viewer plays until the partition ends.
				err = checkShare(0.87)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
}
