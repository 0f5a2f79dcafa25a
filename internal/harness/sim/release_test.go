package sim_test

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/sim"
)

// The safety row allows 1.5 s after a release, which only a fault or a lossy link needs.
func TestNoSpeakerPlaysAfterItsReleaseWithoutAFault(t *testing.T) {
	t.Parallel()
	plan := loadPlan(t, "testdata/clean-releases.yaml")
	rows := runPlan(t, plan, sim.Options{}).Evaluate(plan)
	row := rows[slices.IndexFunc(rows, func(c check.Check) bool { return c.Metric == "streams_played_without_release" })]
	if row.Value != 0 || row.SampleCount < 10 {
		t.Errorf("%v of %d speakers were played after their release, expected 0 of at least 10", row.Value, row.SampleCount)
	}
}
