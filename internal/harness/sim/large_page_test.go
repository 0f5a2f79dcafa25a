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
	const pageMetric = "lost_events"
	plan := loadPlan(t, "testdata/late-join-large-page.yaml")
	result := runPlan(t, plan, sim.Options{})
	var err error
	for _, c := range result.Evaluate(plan) {
		failure := fmt.Errorf("%s = %v, expected %s %v", c.Metric, c.Value, c.Comparison, c.Limit)
		switch {
		case !c.HasFailed():
		case c.Metric == pageMetric:
			err = errors.Join(err, failure)
		default:
			t.Error(failure)
		}
	}
	knownbug.ExpectFailure(t, "K48", err)
}
