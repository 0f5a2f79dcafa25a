package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor/attendance"
)

func TestOutageIsConfirmedAtOnceAfterAReportHasLostItsAnswer(t *testing.T) {
	c, _ := startClass(t, withWallClock)
	c.joinStudents(1, cleanLink)
	c.RunFor(3 * time.Second)
	// The next report of secondCore is committed before the outage, and repeated after it.
	c.SetBlocked(c.processes[floorNode], c.processes[secondCore], true)
	c.RunFor(attendance.VisitCheckpointInterval)
	c.setFloorCutOff(true)
	c.processes[floorNode].Pause()
	c.RunFor(20 * time.Second)
	c.processes[floorNode].Resume()
	c.setFloorCutOff(false)
	if c.RunFor(2 * time.Second); c.readGapDuration() > 0 {
		t.Error("the report has a gap 2 s after the outage")
	}
}
