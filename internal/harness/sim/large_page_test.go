package sim_test

import (
	"errors"
	"fmt"
	"testing"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/sim"
)

func TestNarrowJoinerLoadsALargePageBesideSpeakers(t *testing.T) {
	t.Parallel()
	const pageMetric, speakerMetric = "lost_events", "narrow_speaker_audio_on_time"
	plan := loadPlan(t, "testdata/late-join-large-page.yaml")
	result := runPlan(t, plan, sim.Options{})
	var err error
	for _, c := range result.Evaluate(plan) {
		failure := fmt.Errorf("%s = %v, expected %s %v", c.Metric, c.Value, c.Comparison, c.Limit)
		switch {
		case !c.HasFailed():
		case c.Metric == pageMetric || c.Metric == speakerMetric:
			err = errors.Join(err, failure)
		default:
			t.Error(failure)
		}
	}
	knownbug.ExpectFailure(t, "K48", err)
}
