package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// joinWaitingStudent returns a student who waits at the first relay, and lists no other.
func (c *cluster) joinWaitingStudent() *person {
	student := c.joinWithConfig(link.RoleStudent, "waiting", cleanLink, participant.Config{Relays: []link.NodeID{firstRelay}})
	c.waitUntil("the student waits", 5*time.Second, student.IsWaitingForRelay)
	return student
}

func TestWaitingStudentGetsTheBoardAndEveryEvent(t *testing.T) {
	c, teacher, students, _ := startFullRelay(t)
	for strokeID := range uint64(20) {
		teacher.commitRequest(makeDraw(1+strokeID, 0, 30))
	}
	c.RunFor(3 * time.Second)
	waiting := []*person{students[len(students)-1], c.joinWaitingStudent()}
	for strokeID := range uint64(50) {
		teacher.commitRequest(makeDraw(100+strokeID, 0, 30))
	}
	c.RunFor(6 * time.Second)
	for index, student := range waiting {
		if !student.IsWaitingForRelay() || len(student.played) > 0 || !student.hasStateOf(teacher) {
			t.Errorf("student %d has the class state %d, %d audio frames and event %d of %d, expected ClassFull, none and the board",
				index, student.getClassState(), len(student.played), student.state.Index, teacher.state.Index)
		}
	}
}

func TestWaitingStudentAttendsAndKeepsARaisedHand(t *testing.T) {
	const waitDuration = 55 * time.Second
	c, teacher, _, _ := startFullRelay(t)
	student := c.joinWaitingStudent()
	student.commitRequest(class.Request{Kind: class.RequestRaiseHand, LowersWhenAbsent: true})
	c.RunFor(waitDuration)
	if hands := teacher.commitRequest(class.Request{Kind: class.RequestListHands}).Hands; len(hands) != 1 || !student.IsWaitingForRelay() {
		t.Errorf("the hands are %+v and the class state is %d, expected one hand and ClassFull", hands, student.getClassState())
	}
	var page report.Page
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.ReadAttendance(now, c.route, 0, func(read report.Page, _ error) { page = read })
	})
	c.waitUntil("the attendance is read", time.Second, func() bool { return page.PageCount > 0 })
	var attended time.Duration
	for _, row := range page.Students {
		if row.User == student.identity.User {
			attended = row.Attended
		}
	}
	if attended < waitDuration-attendance.VisitCheckpointInterval {
		t.Errorf("the student has attended %v until the last checkpoint, after a wait of %v", attended, waitDuration)
	}
}

func TestWaitingStudentGoesOnStageAndReturnsWithoutWaiting(t *testing.T) {
	c, teacher, _, _ := startFullRelay(t)
	student := c.joinWaitingStudent()
	teacher.promoteStudent(student)
	teacher.checkHears(student)
	teacher.commitRequest(class.Request{Kind: class.RequestDemote, User: student.identity.User})
	for range 20 {
		student.checkHears(teacher)
	}
	if student.getNode() != firstRelay {
		t.Errorf("the student is at node %d, expected the relay", student.getNode())
	}
}
