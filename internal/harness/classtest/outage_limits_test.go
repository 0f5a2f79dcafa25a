package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestTeachersAbsenceWithoutAQuorumIsNotAttended(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	c.joinStudents(1, cleanLink)
	c.setFloorCutOff(true)
	teacher.process.Kill()
	c.RunFor(25 * time.Second)
	c.setFloorCutOff(false)
	c.RunFor(3 * time.Second)
	if attended := c.readAttendancePage().Students[0].Attended; attended > 10*time.Second {
		t.Errorf("the student has attended %v, expected at most 10 s", attended)
	}
}

// rejoinAfterPageTurnAndStart returns the second session of a teacher who has turned a page and started the class without a quorum.
func rejoinAfterPageTurnAndStart(t *testing.T) *person {
	c := startCluster(t, clusterOptions{})
	c.setFloorCutOff(true)
	teacher := c.joinScheduledClass(link.RoleTeacher, "teacher")
	teacher.submitRequest(class.Request{Kind: class.RequestBoard, Board: class.BoardOperation{Kind: class.BoardShowPage, Page: 1}})
	teacher.submitRequest(class.Request{Kind: class.RequestStart})
	c.RunFor(4 * time.Second)
	teacher.process.Kill()
	teacher = c.joinScheduledClass(link.RoleTeacher, "teacher")
	c.RunFor(4 * time.Second)
	return teacher
}

func TestStartAfterAPageTurnWithoutAQuorumSurvivesAReload(t *testing.T) {
	if teacher := rejoinAfterPageTurnAndStart(t); teacher.GetStatus(teacher.host.GetInstant()).Lifecycle.NeedsStart {
		t.Error("the teacher has to start the class again")
	}
}
