package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// attendanceTolerance covers the handshakes of a student's joins.
const attendanceTolerance = time.Second

// endClassAndCheckAttendance ends the class, and compares the report with the virtual time for which each student
// was present. A negative duration counts from then until the end.
func (c *cluster) endClassAndCheckAttendance(expected map[class.UserID]time.Duration) {
	c.t.Helper()
	endedAt := c.GetTime()
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.EndClass(now, className, func(directory.ClassRecord, error) {})
	})
	// The second read follows the reports of the relays.
	for _, delay := range []time.Duration{500 * time.Millisecond, 10 * time.Second} {
		c.RunFor(delay)
		var page report.Page
		c.gateway.Call(func(now timeline.Instant) {
			c.directory.ReadAttendance(now, c.route, 0, func(read report.Page, _ error) { page = read })
		})
		c.waitUntil("the attendance is read", time.Second, func() bool { return page.PageCount > 0 })
		if len(page.Students) != len(expected) {
			c.t.Fatalf("the report lists %+v, expected %v", page.Students, expected)
		}
		for _, student := range page.Students {
			present := expected[student.User]
			if present < 0 {
				present += endedAt
			}
			if (student.Attended - present).Abs() > attendanceTolerance {
				c.t.Errorf("%v after the end, %s has attended %v, expected %v", delay, student.User, student.Attended, present)
			}
		}
	}
}

func TestAttendanceAcrossReconnectsDevicesAndTheStage(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	c.join(link.RoleModerator, "moderator", cleanLink)
	start, students := c.GetTime(), map[class.UserID]*person{}
	for _, user := range []class.UserID{"speaker", "reconnects", "vanishes", "two devices", "banned"} {
		students[user] = c.join(link.RoleStudent, user, cleanLink)
	}
	c.join(link.RoleStudent, "lossy", badLink)
	c.RunFor(8 * time.Second)
	students["reconnects"].host.Call(students["reconnects"].Close)
	students["vanishes"].process.Kill()
	c.join(link.RoleStudent, "two devices", cleanLink)
	teacher.commitRequest(class.Request{Kind: class.RequestBan, User: "banned"})
	c.RunUntil(start + 11*time.Second)
	c.join(link.RoleStudent, "reconnects", cleanLink)
	teacher.promoteStudent(students["speaker"])
	c.RunFor(5 * time.Second)
	teacher.commitRequest(class.Request{Kind: class.RequestDemote, User: "speaker"})
	c.join(link.RoleStudent, "banned", cleanLink)
	c.RunFor(8 * time.Second)
	c.endClassAndCheckAttendance(map[class.UserID]time.Duration{
		"speaker": -start, "two devices": -start, "lossy": -start, "reconnects": -start - 3*time.Second, "vanishes": 8 * time.Second,
		"banned": 8 * time.Second,
	})
}

func TestAttendanceAcrossFailuresOfRelaysAndFloorControl(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	start := c.GetTime()
	c.join(link.RoleStudent, "stays", cleanLink)
	leaver := c.join(link.RoleStudent, "leaves", cleanLink)
	// The relay dies just before its checkpoint.
	c.RunFor(10 * time.Second)
	c.crashNodes(4*time.Second, firstRelay)
	c.processes[floorNode].Pause()
	c.RunFor(2 * time.Second)
	leaver.host.Call(leaver.Close)
	joinedAt := c.GetTime()
	c.join(link.RoleStudent, "joins", cleanLink)
	c.RunFor(12 * time.Second)
	c.processes[floorNode].Resume()
	c.RunFor(3 * time.Second)
	c.crashNodes(4*time.Second, secondRelay)
	c.endClassAndCheckAttendance(map[class.UserID]time.Duration{"stays": -start, "leaves": 16 * time.Second, "joins": -joinedAt})
}

func TestPausedRelayDoesNotExtendAVisit(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	student := c.join(link.RoleStudent, "student", cleanLink)
	c.RunFor(5 * time.Second)
	c.processes[firstRelay].Pause()
	c.RunFor(3 * time.Second)
	student.host.Call(student.Close)
	c.RunFor(15 * time.Second)
	c.processes[firstRelay].Resume()
	c.RunFor(10 * time.Second)
	c.endClassAndCheckAttendance(map[class.UserID]time.Duration{"student": 8 * time.Second})
}
