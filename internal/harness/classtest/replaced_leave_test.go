package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

// checkLeaveOfReplacedSession lets the Leave of a speaker's first session reach floor control only delay after the second has joined.
func checkLeaveOfReplacedSession(t *testing.T, delay time.Duration) error {
	c, teacher, first, viewer := startSettledClass(t, clusterOptions{})
	c.setPartition(true, teacher.process, firstCore)
	c.setPartition(true, first.process, secondCore, firstRelay, secondRelay)
	c.RunFor(3 * time.Second)
	c.setPartition(true, c.processes[firstCore], floorNode, secondCore, firstRelay, secondRelay)
	c.RunFor(2 * time.Second)
	first.submitRequest(class.Request{Kind: class.RequestLeave})
	second := c.join(link.RoleStudent, first.identity.User, cleanLink)
	c.setPartition(true, second.process, firstCore)
	c.RunFor(delay)
	c.setPartition(false, c.processes[firstCore], floorNode)
	c.RunFor(4 * time.Second)
	if _, hasSlot := viewer.state.Stage.FindUser(first.identity.User); !hasSlot {
		return fmt.Errorf("the second session has lost its slot, with a delay of %v", delay)
	}
	return nil
}

func TestLeaveOfAReplacedSessionSparesAReportedSuccessor(t *testing.T) {
	if err := checkLeaveOfReplacedSession(t, 3*time.Second); err != nil {
		t.Error(err)
	}
}

func TestLeaveOfAReplacedSessionSparesASuccessorInItsFirstSecond(t *testing.T) {
	knownbug.ExpectFailure(t, "K9", checkLeaveOfReplacedSession(t, 400*time.Millisecond))
}
