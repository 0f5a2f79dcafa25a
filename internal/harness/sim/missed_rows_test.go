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
var missedRows = map[missedRow]string{}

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
