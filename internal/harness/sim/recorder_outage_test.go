package sim_test

import (
	"fmt"
	"testing"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/sim"
)

func TestRecordingHasTheVideoAndVoicesOfATimeWithoutRecorders(t *testing.T) {
	t.Parallel()
	plan := loadPlan(t, "testdata/known-bugs/stage-without-recorders.yaml")
	misses := map[string]error{"recording_video": nil, "recording_speaker_audio": nil}
	for _, c := range runPlan(t, plan, sim.Options{}).Evaluate(plan) {
		if c.Passed || c.SampleCount == 0 {
			continue
		}
		failure := fmt.Errorf("%s = %v, expected %s %v", c.Metric, c.Value, c.Comparison, c.Limit)
		if _, isKnown := misses[c.Metric]; isKnown {
			misses[c.Metric] = failure
		} else if c.Enforced {
			t.Error(failure)
		}
	}
	for metric, err := range misses {
		t.Run(metric, func(t *testing.T) { knownbug.ExpectFailure(t, "K103", err) })
	}
}
