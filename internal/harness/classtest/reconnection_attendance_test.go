package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor/attendance"
)

func TestShortOutageThatEndsOnAnotherConnectionIsAttended(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	c.RunFor(3 * time.Second)
	otherRelay := firstRelay + secondRelay - student.getNode()
	c.setPartition(true, student.process, firstRelay, secondRelay, firstCore, secondCore)
	c.RunFor(5 * time.Second)
	c.setPartition(false, student.process, otherRelay)
	c.RunFor(attendance.MaxReportDelay)
	record := c.readAttendancePage().Students[0]
	if deducted := record.LeftAt.Sub(record.JoinedAt) - record.Attended; deducted > time.Second {
		t.Errorf("%v is deducted for an outage of 5 s", deducted)
	}
}
