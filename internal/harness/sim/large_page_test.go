package sim_test

import (
	"errors"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

// One speaker's link decides a seed's share of late audio, so the shares are judged on a pool of seeds.
func TestNarrowJoinerLoadsALargePageBesideSpeakers(t *testing.T) {
	t.Parallel()
	const pageMetric = "lost_events"
	var err error
	loaded := loadPlan(t, "testdata/late-join-large-page.yaml").Scenario
	for _, miss := range listSuiteMisses(t, *loaded, func(c check.Check) bool { return c.HasFailed() || !c.PerRun && missesLimit(c) }) {
		if strings.Contains(miss, pageMetric) {
			err = errors.Join(err, errors.New(miss))
		} else {
			t.Error(miss)
		}
	}
	knownbug.ExpectFailure(t, "K48", err)
}
