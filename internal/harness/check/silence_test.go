package check

import (
	"testing"
	"time"
)

func TestSilenceCountsLostFramesAndTheWaitForTheNextOne(t *testing.T) {
	for name, test := range map[string]struct {
		lostCount, excusedCount       int
		nextDelayMs                   int
		failedCount, plainFailedCount uint64
	}{
		"one second":                   {50, 0, 400, 0, 0},
		"one frame more":               {51, 0, 400, 1, 1},
		"a loss and a stall":           {30, 0, 900, 1, 1},
		"a loss and a shorter delay":   {60, 0, 100, 0, 0},
		"an outage of the link":        {10, 200, 400, 0, 1},
		"a slow return after one":      {60, 200, 400, 1, 1},
		"a silence until the very end": {51, 0, 0, 1, 1},
	} {
		var meter silenceMeter
		var group Group
		meter.addFrame(true, 400*time.Millisecond, verdictPassed)
		for range test.excusedCount {
			meter.addFrame(false, neverDuration, verdictExcused)
		}
		for range test.lostCount {
			meter.addFrame(false, neverDuration, verdictFailed)
		}
		if test.nextDelayMs != 0 {
			meter.addFrame(true, time.Duration(test.nextDelayMs)*time.Millisecond, verdictPassed)
		}
		meter.addVerdicts(&group, "student")
		failedCount, plainFailedCount := group.Measures[metricSilence].Failed, group.Measures[metricPlainSilence].Failed
		if failedCount != test.failedCount || plainFailedCount != test.plainFailedCount {
			t.Errorf("%s: %d failed with excuses and %d without, expected %+v", name, failedCount, plainFailedCount, test)
		}
	}
}
