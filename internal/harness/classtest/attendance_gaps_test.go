package classtest

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

func (c *cluster) readAttendancePage() (page report.Page) {
	c.t.Helper()
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.ReadAttendance(now, c.route, 0, func(read report.Page, _ error) { page = read })
	})
	c.waitUntil("the attendance is read", time.Second, func() bool { return page.PageCount > 0 })
	return page
}

// readGapDuration returns the sum of the attendance report's gaps.
func (c *cluster) readGapDuration() (duration time.Duration) {
	c.t.Helper()
	for _, gap := range c.readAttendancePage().Gaps {
		duration += gap.End.Sub(gap.Start)
	}
	return duration
}

func TestStartWithoutAQuorumSurvivesTheTeachersReload(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
	config := participant.Config{Relays: []link.NodeID{firstRelay, secondRelay}, IsScheduled: true}
	student := c.joinWithConfig(link.RoleStudent, "student", cleanLink, config)
	teacher := c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{IsScheduled: true})
	teacher.submitRequest(class.Request{Kind: class.RequestStart})
	c.RunFor(5 * time.Second)
	student.checkHears(teacher)
	teacher.process.Kill()
	c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{IsScheduled: true})
	c.RunFor(20 * time.Second)
	c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
	c.waitUntil("the log has the start", 5*time.Second, func() bool { return student.state.IsLive() })
	c.RunFor(5 * time.Second)
	if duration := c.readGapDuration(); duration < 24*time.Second {
		t.Errorf("the gaps last %v, expected the 25 s before the committed start", duration)
	}
}

func TestLessonThatNoCoreCouldCommitIsAGap(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.join(link.RoleStudent, "student", cleanLink)
	c.RunFor(3 * time.Second)
	c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(20 * time.Second)
	teacher.process.Kill()
	c.RunFor(10 * time.Second)
	c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
	c.RunFor(5 * time.Second)
	if duration := c.readGapDuration(); duration < 18*time.Second {
		t.Errorf("the gaps last %v, expected the lesson's 20 s", duration)
	}
}

func TestPartitionThatLosesNoVisitIsAGapOnlyWhileItLasts(t *testing.T) {
	for name, nodes := range map[string][]link.NodeID{
		"relays": {firstRelay, secondRelay}, "all nodes": {firstCore, secondCore, firstRelay, secondRelay},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startClass(t, clusterOptions{})
			c.RunFor(3 * time.Second)
			c.setPartition(true, c.processes[floorNode], nodes...)
			c.join(link.RoleStudent, "student", cleanLink)
			c.RunFor(25 * time.Second)
			if name == "relays" && c.readGapDuration() == 0 {
				t.Error("the report has neither the student nor a gap")
			}
			c.setPartition(false, c.processes[floorNode], nodes...)
			c.RunFor(time.Second)
			if page := c.readAttendancePage(); len(page.Gaps) > 0 || page.Students[0].Attended < 24*time.Second {
				t.Errorf("the report is %+v, expected 25 s attended and no gap", page)
			}
		})
	}
}

func TestTeacherWhoLeavesWithoutAQuorumLeavesAGap(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	c.joinStudents(1, cleanLink)
	c.setFloorCutOff(true)
	teacher.process.Kill()
	c.RunFor(25 * time.Second)
	c.setFloorCutOff(false)
	c.RunFor(3 * time.Second)
	if duration := c.readGapDuration(); duration < 20*time.Second {
		t.Errorf("the gaps last %v, expected the 25 s in which the log had a teacher", duration)
	}
}

// setFirstRegionCutOff separates firstCore and firstRelay, and people, from the other nodes.
func (c *cluster) setFirstRegionCutOff(isCutOff bool, people ...*person) {
	for _, node := range []link.NodeID{firstCore, firstRelay} {
		c.setPartition(isCutOff, c.processes[node], floorNode, secondCore, secondRelay)
	}
	for _, p := range people {
		c.setPartition(isCutOff, p.process, secondCore, secondRelay)
	}
}

func TestLessonInACutOffRegionIsAGap(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	c.setFirstRegionCutOff(true, teacher, student)
	c.RunFor(25 * time.Second)
	student.checkHears(teacher)
	c.setFirstRegionCutOff(false, teacher, student)
	c.RunFor(3 * time.Second)
	if page, gap := c.readAttendancePage(), c.readGapDuration(); page.Students[0].Attended+gap < 25*time.Second || gap == 0 {
		t.Errorf("the report is %+v, expected a gap for the time without a teacher in the log", page)
	}
}

// checkLostRegion lets a region serve a student while it is cut off, and die. The teacher then leaves.
func (c *cluster) checkLostRegion(isTeacherCutOff bool) error {
	teacher, student := c.join(link.RoleTeacher, "teacher", cleanLink), c.join(link.RoleStudent, "student", cleanLink)
	if c.setFirstRegionCutOff(true, student); isTeacherCutOff {
		c.setFirstRegionCutOff(true, teacher)
	}
	c.RunFor(20 * time.Second)
	student.checkHears(teacher)
	student.process.Kill()
	c.restartNodes(firstCore, firstRelay)
	teacher.process.Kill()
	c.setFirstRegionCutOff(false)
	c.RunFor(attendance.MaxReportDelay)
	if page := c.readAttendancePage(); len(page.Students) == 0 && len(page.Gaps) == 0 {
		return errors.New("the report has neither the student nor a gap")
	}
	return nil
}

func TestTeacherReportsACoreThatDiesWhileCutOff(t *testing.T) {
	if err := startCluster(t, clusterOptions{}).checkLostRegion(false); err != nil {
		t.Error(err)
	}
}

func TestLessonThatNoNodeOrClientOutlivesLeavesAGap(t *testing.T) {
	c := startCluster(t, withWallClock)
	c.pollLifecycleFor(time.Second)
	if err := c.checkLostRegion(true); err != nil {
		t.Error(err)
	}
	c.join(link.RoleTeacher, "teacher", cleanLink).waitUntilPlaying()
	if c.RunFor(attendance.MaxReportDelay); c.readGapDuration() < 20*time.Second {
		t.Error("the gap does not cover the lesson after the teacher has joined to read the report")
	}
}

func TestLostPartOfALessonStaysAGap(t *testing.T) {
	c := startCluster(t, withWallClock)
	c.pollLifecycleFor(time.Second)
	if err := c.checkLostRegion(true); err != nil {
		t.Fatal(err)
	}
	c.join(link.RoleTeacher, "teacher", cleanLink).waitUntilPlaying()
	c.joinStudents(1, cleanLink)
	if c.RunFor(attendance.MaxReportDelay); c.readGapDuration() == 0 {
		t.Error("the report has neither the first part of the lesson nor a gap")
	}
}

func TestRelayReportsAGatewayThatServesStudentsWithoutReporting(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	feed := c.join(link.RoleModerator, feedUser, cleanLink)
	for studentCount := range uint32(2) {
		feed.host.Call(func(timeline.Instant) { feed.SetProxiedAudience(studentCount, studentCount) })
		c.RunFor(attendance.MaxReportDelay + attendance.VisitCheckpointInterval)
		if duration := c.readGapDuration(); (duration > 0) != (studentCount > 0) {
			t.Errorf("with %d students at the gateway, the gaps last %v", studentCount, duration)
		}
	}
}

func TestDeathOfNodesWithAPathToFloorControlIsNoGap(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	c.RunFor(attendance.VisitCheckpointInterval)
	c.processes[student.getNode()].Kill()
	c.processes[firstCore].Kill()
	c.RunFor(attendance.MaxReportDelay + attendance.VisitCheckpointInterval)
	if duration := c.readGapDuration(); duration > 0 {
		t.Errorf("the gaps last %v, expected none", duration)
	}
}

func TestCoresReportTheGapOfARelayThatDiesWhileCutOff(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	c.setPartition(true, c.processes[floorNode], firstRelay, secondRelay)
	student := c.join(link.RoleStudent, "student", cleanLink)
	c.RunFor(28 * time.Second)
	student.process.Kill()
	c.restartNodes(firstRelay, secondRelay)
	c.RunFor(20 * time.Second)
	if duration := c.readGapDuration(); duration < 18*time.Second || duration > 28*time.Second {
		t.Errorf("the gaps last %v, expected the visit's 28 s less at most one checkpoint interval", duration)
	}
}
