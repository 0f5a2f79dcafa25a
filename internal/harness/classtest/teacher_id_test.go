package classtest

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestNoEventGivesAStudentTheTeachersID(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	student := c.join(link.RoleStudent, "student", cleanLink)
	c.RunFor(time.Second)
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	teacher.waitUntilPlaying()
	c.RunFor(2 * time.Second)
	student.failIf(student.state.Lifecycle.TeacherName != teacher.identity.Name, "the teacher has no name", student.state.Lifecycle)
	student.failIf(!slices.ContainsFunc(student.events, func(event class.Event) bool {
		return event.Kind == class.EventEpoch && event.Holder == teacher.identity.Session
	}), "no event opens the teacher's epoch", student.events)
	for _, event := range student.events {
		student.failIf(event.User == teacher.identity.User, "an event has the teacher's ID", event)
	}
}
