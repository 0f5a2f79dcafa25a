package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// startClassWithAHand returns a class whose only student has a reported visit and a hand that is lowered in an absence.
func startClassWithAHand(t *testing.T) (c *cluster, teacher, student *person) {
	c, teacher = startClass(t, clusterOptions{})
	teacher.layerCount, student = 0, c.joinStudents(1, cleanLink)[0]
	student.commitRequest(class.Request{Kind: class.RequestRaiseHand, LowersWhenAbsent: true})
	c.RunFor(3 * time.Second)
	return c, teacher, student
}

func TestStudentWhoLeavesWithADeadRelayLeavesNoHandAndNoGap(t *testing.T) {
	c, teacher, student := startClassWithAHand(t)
	c.processes[student.getNode()].Kill()
	student.process.Kill()
	c.RunFor(time.Minute)
	hands := teacher.commitRequest(class.Request{Kind: class.RequestListHands}).Hands
	if gap := c.readGapDuration(); len(hands) > 0 || gap > 0 {
		t.Errorf("the hands are %v and the gaps last %v, expected neither", hands, gap)
	}
}

func TestStudentKeepsTheHandAtARelayThatOnlyLacksFloorControl(t *testing.T) {
	c, teacher, _ := startClassWithAHand(t)
	c.setPartition(true, c.processes[floorNode], firstRelay, secondRelay)
	c.RunFor(110 * time.Second)
	if hands := teacher.commitRequest(class.Request{Kind: class.RequestListHands}).Hands; len(hands) != 1 {
		t.Errorf("the hands are %v, expected one", hands)
	}
}

func TestRelayEndsAnOfflineStudentsVisitBeforeItExits(t *testing.T) {
	c, _, student := startClassWithAHand(t)
	node := student.getNode()
	student.process.Kill()
	c.RunFor(3 * time.Second)
	c.relays[node-firstRelay].EndVisits(c.gateway.GetInstant())
	c.RunFor(100 * time.Millisecond)
	c.processes[node].Kill()
	if attended := c.readAttendancePage().Students[0].Attended; attended < 3*time.Second || attended > 5*time.Second {
		t.Errorf("the student has attended %v, expected 3 to 5 s", attended)
	}
}
