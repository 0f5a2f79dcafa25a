package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestSilentCoreMarksAnEmptyReportUntilItsProcessAnswers(t *testing.T) {
	for name, endsClass := range map[string]bool{"running class": false, "ended class": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, withWallClock)
			c.pollLifecycleFor(time.Second)
			c.setFirstRegionCutOff(true)
			if c.RunFor(30 * time.Second); endsClass {
				c.gateway.Call(func(now timeline.Instant) {
					c.directory.SubmitRequest(now, c.route, class.Request{Kind: class.RequestEnd}, func(error) {})
				})
			}
			if c.RunFor(5 * time.Second); c.readGapDuration() < 30*time.Second {
				t.Error("no gap covers the partition")
			}
			c.setFirstRegionCutOff(false)
			if c.RunFor(3 * time.Second); c.readGapDuration() > 0 {
				t.Error("the gap outlasts the partition")
			}
		})
	}
}

func TestQuickRestartOfCoresMarksNoEmptyReport(t *testing.T) {
	c := startCluster(t, withWallClock)
	c.pollLifecycleFor(time.Minute)
	c.restartNodes(firstCore, secondCore)
	if c.pollLifecycleFor(time.Minute); c.readGapDuration() > 0 {
		t.Error("the report has a gap")
	}
}

func TestDowntimeOfACoreThatDidNotServeTheClassIsNoGapOnceItReturns(t *testing.T) {
	for name, stopped := range map[string][]link.NodeID{"one core": {secondCore}, "all nodes": {floorNode, firstCore, secondCore}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, withWallClock)
			// The cores host the class for a while, as they do to stamp its first event.
			teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
			c.pollLifecycleFor(5 * time.Second)
			teacher.process.Kill()
			c.pollLifecycleFor(2 * time.Minute)
			for _, id := range stopped {
				c.processes[id].Kill()
			}
			c.RunFor(2 * time.Minute)
			c.restartNodes(stopped...)
			c.pollLifecycleFor(10 * time.Second)
			c.join(link.RoleTeacher, "teacher", cleanLink).waitUntilPlaying()
			c.joinStudents(1, cleanLink)
			if c.RunFor(attendance.MaxReportDelay); c.readGapDuration() > 0 {
				t.Errorf("the complete report has gaps of %v", c.readGapDuration())
			}
		})
	}
}

// Floor control sees the same entries as in TestLostPartOfALessonStaysAGap, which requires the gap.
func TestCoresDeathBeforeARecordedLessonIsNoGap(t *testing.T) {
	c := startCluster(t, withWallClock)
	c.pollLifecycleFor(time.Second)
	c.processes[secondCore].Kill()
	c.pollLifecycleFor(time.Minute)
	c.join(link.RoleTeacher, "teacher", cleanLink).waitUntilPlaying()
	c.joinStudents(1, cleanLink)
	c.RunFor(3 * time.Second)
	var err error
	if duration := c.readGapDuration(); duration > 0 {
		err = fmt.Errorf("the complete report has gaps of %v", duration)
	}
	knownbug.ExpectFailure(t, "K125", err)
}

// The status of a core that has served a lesson in the outage must not stand in for its reports.
func TestLessonThatEndsWithinAnOutageStaysAGap(t *testing.T) {
	c := startCluster(t, withWallClock)
	c.pollLifecycleFor(time.Second)
	c.processes[floorNode].Pause()
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(20 * time.Second)
	teacher.process.Kill()
	c.RunFor(time.Minute)
	c.processes[floorNode].Resume()
	for end := c.GetTime() + attendance.MaxReportDelay; c.GetTime() < end; c.RunFor(500 * time.Millisecond) {
		if c.readGapDuration() == 0 {
			t.Fatalf("at %v: the report has no gap", c.GetTime())
		}
	}
}

// The cores die so soon after the start of the silence that the time in which they ran is no gap by itself.
func TestStudentWhomOnlyDeadNodesHaveServedLeavesAGap(t *testing.T) {
	for name, test := range map[string]struct{ isFloorPaused, restartsTwice bool }{
		"without a quorum": {isFloorPaused: true}, "behind a partition": {}, "two restarts behind a partition": {restartsTwice: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, withWallClock)
			c.pollLifecycleFor(time.Second)
			mediaNodes := []link.NodeID{firstCore, secondCore, firstRelay, secondRelay}
			if c.setPartition(true, c.processes[floorNode], mediaNodes...); test.isFloorPaused {
				c.processes[floorNode].Pause()
			}
			teacher, student := c.join(link.RoleTeacher, "teacher", cleanLink), c.join(link.RoleStudent, "student", cleanLink)
			c.RunFor(5 * time.Second)
			student.checkHears(teacher)
			teacher.process.Kill()
			c.processes[firstCore].Kill()
			c.processes[secondCore].Kill()
			c.RunFor(30 * time.Second)
			student.process.Kill()
			if test.restartsTwice {
				c.restartNodes(mediaNodes...)
			}
			if c.restartNodes(mediaNodes...); test.isFloorPaused {
				c.processes[floorNode].Resume()
			}
			c.setPartition(false, c.processes[floorNode], mediaNodes...)
			c.pollLifecycleFor(time.Minute)
			if page := c.readAttendancePage(); len(page.Students) == 0 && len(page.Gaps) == 0 {
				t.Error("the report has neither the student nor a gap")
			}
		})
	}
}
