package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestShortVisitAtAGatewayThatNeverReportsIsAGap(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	feed := c.join(link.RoleModerator, feedUser, cleanLink)
	feed.host.Call(func(timeline.Instant) { feed.SetProxiedAudience(1, 1) })
	c.RunFor(8 * time.Second)
	feed.process.Kill()
	c.RunFor(attendance.VisitCheckpointInterval)
	if c.readGapDuration() == 0 {
		t.Error("the report has neither the student nor a gap")
	}
}

func TestShortAbsencesOfTheTeacherAddUpToAGap(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	c.joinStudents(1, cleanLink)
	c.RunFor(3 * time.Second)
	c.setFloorCutOff(true)
	for range 2 {
		teacher.process.Kill()
		c.RunFor(12 * time.Second)
		teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
		c.RunFor(5 * time.Second)
	}
	c.setFloorCutOff(false)
	c.RunFor(3 * time.Second)
	if duration := c.readGapDuration(); duration < 20*time.Second {
		t.Errorf("the gaps last %v, expected most of two absences of 12 s", duration)
	}
}

func TestRelaysDeathBeforeTheTeacherJoinsIsNoGap(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	student := c.join(link.RoleStudent, "student", cleanLink)
	c.RunFor(5 * time.Second)
	c.processes[student.getNode()].Kill()
	student.process.Kill()
	c.RunFor(20 * time.Second)
	c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(attendance.VisitCheckpointInterval)
	if duration := c.readGapDuration(); duration > 0 {
		t.Errorf("the gaps last %v, expected none", duration)
	}
}
