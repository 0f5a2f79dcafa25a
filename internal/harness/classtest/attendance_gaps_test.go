package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// readGapDuration returns the sum of the attendance report's gaps.
func (c *cluster) readGapDuration() (duration time.Duration) {
	c.t.Helper()
	var page floor.AttendancePage
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.ReadAttendance(now, c.route, 0, func(read floor.AttendancePage, _ error) { page = read })
	})
	c.waitUntil("the attendance is read", time.Second, func() bool { return page.PageCount > 0 })
	for _, gap := range page.Gaps {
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

func TestIsolationOfARelayWithStudentsIsAGap(t *testing.T) {
	// The offsets cover the phases of the relay's checkpoints.
	for _, offset := range []time.Duration{2 * time.Second, 6 * time.Second, 10 * time.Second} {
		t.Run(offset.String(), func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			c.join(link.RoleStudent, "student", cleanLink)
			c.RunFor(offset)
			for _, duration := range []time.Duration{3 * time.Second, 17 * time.Second} {
				c.setPartition(true, c.processes[floorNode], firstRelay, secondRelay)
				c.RunFor(duration)
				c.setPartition(false, c.processes[floorNode], firstRelay, secondRelay)
				c.RunFor(2*floor.VisitCheckpointInterval - duration)
				if gap := c.readGapDuration(); (gap >= duration) != (duration > floor.MaxReportDelay) {
					t.Errorf("the gaps last %v after a partition of %v", gap, duration)
				}
			}
		})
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
