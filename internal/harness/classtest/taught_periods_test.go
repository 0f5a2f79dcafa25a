package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
)

func TestTeachersAbsenceWithoutCoresIsNotAttended(t *testing.T) {
	c, teacher := startClass(t, withWallClock)
	c.joinStudents(1, cleanLink)
	c.RunFor(5 * time.Second)
	c.processes[firstCore].Kill()
	c.processes[secondCore].Kill()
	teacher.process.Kill()
	c.RunFor(10 * time.Second)
	c.join(link.RoleStudent, "late", cleanLink)
	c.RunFor(30 * time.Second)
	c.restartNodes(firstCore, secondCore)
	c.RunFor(attendance.MaxReportDelay)
	// The first 5 s of an absence count.
	if rows := c.readAttendancePage().Students; (rows[0].Attended-10*time.Second).Abs() > attendanceTolerance || rows[1].Attended != 0 {
		t.Errorf("the rows are %+v, expected 10 s and 0 s attended", rows)
	}
}

func TestLessonCountsAlthoughItsCoresDieBeforeTheyReport(t *testing.T) {
	c, _ := startClass(t, withWallClock)
	joinedAt := c.GetTime()
	c.join(link.RoleStudent, "student", cleanLink)
	c.RunFor(3 * time.Second)
	c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
	c.RunFor(25 * time.Second)
	c.restartNodes(firstCore, secondCore)
	c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
	c.RunFor(attendance.MaxReportDelay)
	c.endClassAndCheckAttendance(map[class.UserID]time.Duration{"student": -joinedAt})
}
