package classtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/timeline"
)

func TestVisitThatDiesWithItsRelayIsMarked(t *testing.T) {
	const visitDuration = 6 * time.Second
	for _, test := range []struct {
		name string
		// outage is the time without floor control. The visit starts 2 s into it.
		outage                                            time.Duration
		isCutOff, survives, hasLaterOutage, isKnownToFail bool
	}{
		{name: "death with a quorum"},
		{name: "death with a quorum before a later outage", hasLaterOutage: true},
		{name: "outage without a death", outage: 9 * time.Second, survives: true},
		{name: "death in an outage", outage: 9 * time.Second},
		{name: "death in an outage before a later one", outage: 9 * time.Second, hasLaterOutage: true, isKnownToFail: true},
		{name: "death early in a long outage", outage: 25 * time.Second, isKnownToFail: true},
		{name: "death of a cut-off relay", isCutOff: true, isKnownToFail: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			c, _ := startClass(t, withWallClock)
			c.joinAt("first", firstRelay)
			c.RunFor(2 * time.Second)
			startedAt := c.GetTime()
			if test.outage > 0 {
				c.processes[floorNode].Pause()
			}
			c.setPartition(test.isCutOff, c.processes[firstRelay], floorNode)
			c.RunFor(2 * time.Second)
			student := c.joinAt("second", firstRelay)
			c.RunFor(visitDuration)
			student.failIf(len(student.played) < 200, "has too few audio frames", len(student.played))
			student.host.Call(student.Close)
			if !test.survives {
				c.processes[firstRelay].Kill()
			}
			if test.outage > 0 {
				c.RunUntil(startedAt + test.outage)
				c.processes[floorNode].Resume()
			}
			c.RunFor(25 * time.Second)
			if test.hasLaterOutage {
				c.processes[floorNode].Pause()
				c.RunFor(5 * time.Second)
				c.processes[floorNode].Resume()
				c.RunFor(5 * time.Second)
			}
			c.gateway.Call(func(now timeline.Instant) {
				c.directory.EndClass(now, className, func(directory.ClassRecord, error) {})
			})
			c.RunFor(attendance.MaxReportDelay)
			page := c.readAttendancePage()
			hasRow := slices.ContainsFunc(page.Students, func(row report.StudentRecord) bool { return row.User == "second" })
			var err error
			if isMarked := len(page.Gaps)+len(page.Outages) > 0; hasRow == isMarked {
				err = fmt.Errorf("the report has the row: %v, with gaps %v and outages %v, expected either the row or a mark",
					hasRow, page.Gaps, page.Outages)
			}
			if test.isKnownToFail {
				knownbug.ExpectFailure(t, "K351", err)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestDrainedRelayLeavesNoGapBeforeAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{0, 4 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			c, _ := startClass(t, withWallClock)
			student := c.joinAt("first", firstRelay)
			c.RunFor(4 * time.Second)
			student.host.Call(student.Close)
			c.RunFor(4 * time.Second)
			for pollCount := 0; c.relays[0].EndVisits(c.gateway.GetInstant()); pollCount++ {
				if pollCount == 10 {
					t.Fatal("the last report is not committed after 1 s")
				}
				c.RunFor(100 * time.Millisecond)
			}
			c.processes[firstRelay].Kill()
			c.RunFor(time.Second)
			if outage > 0 {
				c.processes[floorNode].Pause()
				c.RunFor(outage)
				c.processes[floorNode].Resume()
			}
			c.RunFor(25 * time.Second)
			c.gateway.Call(func(now timeline.Instant) {
				c.directory.EndClass(now, className, func(directory.ClassRecord, error) {})
			})
			c.RunFor(attendance.MaxReportDelay)
			if page := c.readAttendancePage(); len(page.Students) != 1 || len(page.Gaps) > 0 {
				t.Errorf("rows = %+v with the gaps %v, expected one row and no gap", page.Students, page.Gaps)
			}
		})
	}
}
