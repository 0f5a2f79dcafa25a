package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
)

// joinLossyViewer returns a student who sends a raised hand to both relays, and the standby.
func (c *cluster) joinLossyViewer() (student *person, standby link.NodeID) {
	student = c.joinStudents(1, cleanLink)[0]
	lossyLink := netem.Params{Delay: cleanLink.Delay, LossRate: 0.1}
	student.link.SetProfile(c.GetTime(), netem.Profile{Up: cleanLink, Down: lossyLink})
	c.RunFor(10 * time.Second)
	return student, firstRelay + secondRelay - student.getNode()
}

func (p *person) countHands() int {
	return len(p.commitRequest(class.Request{Kind: class.RequestListHands}).Hands)
}

func TestHandThatOneRelayRefusesIsRaisedOnlyIfAccepted(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student, _ := c.joinLossyViewer()
	var last uint32
	for range 35 {
		last = student.submitRequest(class.Request{Kind: class.RequestListOwnQuestions})
	}
	sequence := student.submitRequest(class.Request{Kind: class.RequestRaiseHand})
	c.RunFor(3 * time.Second)
	student.requireOutcome(last, class.RefusalRateLimited)
	answer, handCount := student.answers[sequence], teacher.countHands()
	if answer.Outcome != class.OutcomeAccepted || handCount != 1 {
		t.Errorf("the answer is %+v with handCount = %d, expected an accepted hand", answer, handCount)
	}
}

func TestLateCopyRaisesNoLoweredHand(t *testing.T) {
	for name, lowerHand := range map[string]func(teacher, student *person){
		"by the student": func(_, student *person) { student.commitRequest(class.Request{Kind: class.RequestLowerHand}) },
		"by the teacher": func(teacher, _ *person) { teacher.commitRequest(class.Request{Kind: class.RequestLowerAllHands}) },
		"by a reload": func(_, student *person) {
			student.reloadPage().commitRequest(class.Request{Kind: class.RequestLowerHand})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			student, standby := c.joinLossyViewer()
			c.setPartition(true, c.processes[floorNode], standby)
			student.commitRequest(class.Request{Kind: class.RequestRaiseHand})
			lowerHand(teacher, student)
			c.setPartition(false, c.processes[floorNode], standby)
			c.RunFor(5 * time.Second)
			if handCount := teacher.countHands(); handCount != 0 {
				t.Errorf("handCount = %d, expected 0", handCount)
			}
		})
	}
}
