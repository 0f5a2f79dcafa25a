package main

import (
	"testing"

	"zuhra.academy/classroom/internal/harness/load"
)

// The upload of the first slide and the epoch that stamps it precede every join, and no recorder has them.
func TestAuditReadsTheEventsBeforeTheFirstJoinFromFloorControl(t *testing.T) {
	t.Parallel()
	report := runForReport(t, "run", writeScenario(t, `
duration: 22s
cluster: {cores: 1, relays_per_region: 1}
classes:
  - {viewers: 4, start: 12s, slide_interval: 6s, stage: {interval: 0s},
     joins: [{at: 10s, over: 1s, share: 0.5}, {at: 14s, over: 1s, share: 0.5}]}
`))
	requireCorrectness(t, &load.Report{Reported: report.Checks}, "inconsistent_snapshots")
}
