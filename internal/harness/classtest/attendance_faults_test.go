package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

func TestFlappingLinkTakesNoTimeAttended(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinWithConfig(link.RoleStudent, "student", cleanLink, participant.Config{Relays: []link.NodeID{firstRelay}})
	joinedAt := c.GetTime()
	teacher.allowsEarlyStamps, student.allowsEarlyStamps = true, true
	// With a speaker on stage, the other core takes the epoch in each partition.
	teacher.promoteStudent(student)
	for range 8 {
		for _, isCutOff := range []bool{true, false} {
			c.RunFor(5 * time.Second)
			for _, node := range []link.NodeID{firstCore, firstRelay} {
				c.setPartition(isCutOff, c.processes[node], floorNode, secondCore, secondRelay)
			}
			c.setPartition(isCutOff, teacher.process, secondCore, secondRelay)
			c.setPartition(isCutOff, student.process, secondCore, secondRelay)
		}
	}
	c.RunFor(attendance.MaxReportDelay)
	c.endClassAndCheckAttendance(map[class.UserID]time.Duration{"student": -joinedAt})
}

func TestUncertainTimeBoundsTheErrorOfARelaysDeath(t *testing.T) {
	for _, deathDelay := range []time.Duration{12 * time.Second, 16 * time.Second, 20 * time.Second} {
		t.Run(fmt.Sprint("death after ", deathDelay), func(t *testing.T) {
			c, _ := startClass(t, clusterOptions{})
			joinAt := func(user class.UserID, relays ...link.NodeID) *person {
				return c.joinWithConfig(link.RoleStudent, user, cleanLink, participant.Config{Relays: relays})
			}
			joinedAt, leaver := c.GetTime(), joinAt("leaves", firstRelay)
			joinAt("fails over", firstRelay, secondRelay)
			joinAt("unaffected", secondRelay)
			c.RunFor(deathDelay)
			c.processes[firstRelay].Kill()
			leaver.process.Kill()
			c.RunFor(20 * time.Second)
			lessonDuration := c.GetTime() - joinedAt
			c.gateway.Call(func(now timeline.Instant) {
				c.directory.EndClass(now, className, func(directory.ClassRecord, error) {})
			})
			c.RunFor(attendance.MaxReportDelay)
			var page report.Page
			c.gateway.Call(func(now timeline.Instant) {
				c.directory.ReadAttendance(now, c.route, 0, func(read report.Page, _ error) { page = read })
			})
			c.waitUntil("the report has every student", time.Second, func() bool { return len(page.Students) == 3 })
			uncertain := map[class.UserID]time.Duration{}
			for _, marked := range page.UncertainTimes {
				uncertain[marked.User] = marked.Duration
			}
			present := map[class.UserID]time.Duration{"leaves": deathDelay, "fails over": lessonDuration, "unaffected": lessonDuration}
			for _, student := range page.Students {
				bound := uncertain[student.User]
				if (student.Attended-present[student.User]).Abs() > bound+attendanceTolerance || bound > attendance.MaxReportDelay ||
					student.User == "unaffected" && bound != 0 {
					t.Errorf("%q has attended %v ± %v, expected %v", student.User, student.Attended, bound, present[student.User])
				}
			}
		})
	}
}

func TestUncertainTimeIsReportedRightAfterTheEnd(t *testing.T) {
	const presence = 12500 * time.Millisecond
	c, _ := startClass(t, clusterOptions{})
	student := c.joinAt("student", firstRelay)
	c.RunFor(presence)
	c.processes[firstRelay].Kill()
	student.process.Kill()
	c.RunFor(6 * time.Second)
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.EndClass(now, className, func(directory.ClassRecord, error) {})
	})
	checkBound := func() error {
		page, bound := c.readAttendancePage(), attendanceTolerance
		for _, marked := range page.UncertainTimes {
			bound += marked.Duration
		}
		if attended := page.Students[0].Attended; (attended - presence).Abs() > bound {
			return fmt.Errorf("the student has attended %v ± %v, expected %v", attended, bound, presence)
		}
		return nil
	}
	c.RunFor(time.Second)
	knownbug.ExpectFailure(t, "K338", checkBound())
	c.RunFor(attendance.MaxReportDelay)
	if err := checkBound(); err != nil {
		t.Error(err)
	}
}

func TestCorrectedClockStepLeavesNoGapOutsideTheLesson(t *testing.T) {
	c, _ := startClass(t, withWallClock)
	c.joinStudents(1, cleanLink)
	for _, step := range []time.Duration{0, time.Hour, 0} {
		c.floorClockStep = step
		c.RunFor(attendance.MaxReportDelay)
	}
	var err error
	if duration := c.readGapDuration(); duration > 0 {
		err = fmt.Errorf("a lesson of %v without an outage has gaps of %v", c.GetTime(), duration)
	}
	knownbug.ExpectFailure(t, "K337", err)
}
