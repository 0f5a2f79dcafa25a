package sim_test

import (
	"fmt"
	"testing"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

// missedRow identifies one row of one test's run.
type missedRow struct {
	test          string
	seed          uint64
	metric, scope string
}

// missedRows maps each row that is expected to fail to its bug.
var missedRows = map[missedRow]string{
	{"TestFailoverScenarios/rolling-restart", 1, "teacher_audio_on_time", "all classes, bad, faults of T13 T15: bystanders"}:    "K60",
	{"TestRandomFloorFaultsLoseAndReorderNothing", 1, "resumed_hand_answer_p99", "all classes, bad, faults of T11: bystanders"}: "K60",
}

// expectMissIfKnown reports whether c is in missedRows, and then requires it to fail.
func expectMissIfKnown(t *testing.T, seed uint64, c *check.Check) bool {
	t.Helper()
	bugID, isKnown := missedRows[missedRow{t.Name(), seed, c.Metric, c.Scope}]
	if isKnown {
		var err error
		if !c.Passed {
			err = fmt.Errorf("%s (%s) = %v, expected %s %v", c.Metric, c.Scope, c.Value, c.Comparison, c.Limit)
		}
		knownbug.ExpectFailure(t, bugID, err)
	}
	return isKnown
}
