package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// pollUntilSettled reads the lifecycle, as a gateway does, until the class needs no core.
func (c *cluster) pollUntilSettled(timeout time.Duration) (report floor.LifecycleReport) {
	c.t.Helper()
	c.waitUntil("the class needs no core", timeout, func() bool {
		c.gateway.Call(func(now timeline.Instant) {
			c.directory.ReadLifecycle(now, c.route, func(read floor.LifecycleReport, _ error) { report = read })
		})
		c.RunFor(time.Second)
		return report.Index != 0 && !report.NeedsCore
	})
	return report
}

func TestAbandonedClassTimesOutAfterItsCoresRestart(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	teacher.openQuiz(40 * time.Second)
	teacher.commitRequest(class.Request{Kind: class.RequestInvite, User: "absent"})
	teacher.process.Kill()
	c.restartNodes(firstCore, secondCore)
	if report := c.pollUntilSettled(50 * time.Second); !report.Lifecycle.IsAway() {
		t.Errorf("the lifecycle is %+v, expected an absent teacher", report.Lifecycle)
	}
}

func TestRemovalFromAnEmptyClassEndsAfterItsMinute(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.SubmitRequest(now, c.route, class.Request{Kind: class.RequestRemove, User: "student"}, func(error) {})
	})
	c.pollUntilSettled(5 * time.Second)
	c.RunFor(class.RemovalDuration)
	c.join(link.RoleTeacher, "teacher", cleanLink).waitUntilPlaying()
	c.RunFor(2 * time.Second)
	c.join(link.RoleStudent, "student", cleanLink).waitUntilPlaying()
}

func TestLessonOfATeacherWhoJoinsWithoutAQuorumIsAttended(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.join(link.RoleStudent, "student", cleanLink)
	c.RunFor(3 * time.Second)
	c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
	c.RunFor(2 * time.Second)
	joinedAt := c.GetTime()
	c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(20 * time.Second)
	c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
	c.RunFor(5 * time.Second)
	c.endClassAndCheckAttendance(map[class.UserID]time.Duration{"student": -joinedAt})
}
