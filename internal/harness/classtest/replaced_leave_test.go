package classtest

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

// delayLeaveOfReplacedSession lets the Leave of a speaker's first session reach floor control only delay after the second has joined.
// With cutOffNodes, the second reaches only those, and they no floor node. It returns the second session, and the other people.
func delayLeaveOfReplacedSession(t *testing.T, delay time.Duration, cutOffNodes ...link.NodeID) (second, teacher, viewer *person) {
	c, teacher, first, viewer := startSettledClass(t, clusterOptions{})
	c.setPartition(true, teacher.process, firstCore)
	c.setPartition(true, first.process, secondCore, firstRelay, secondRelay)
	c.RunFor(3 * time.Second)
	c.setPartition(true, c.processes[firstCore], floorNode, secondCore, firstRelay, secondRelay)
	c.RunFor(2 * time.Second)
	first.submitRequest(class.Request{Kind: class.RequestLeave})
	c.setPartition(true, c.processes[floorNode], cutOffNodes...)
	second = c.join(link.RoleStudent, first.identity.User, cleanLink)
	c.setPartition(true, second.process, firstCore)
	c.setPartition(len(cutOffNodes) > 0, second.process, secondCore)
	c.RunFor(delay)
	c.setPartition(false, c.processes[firstCore], floorNode)
	c.RunFor(2 * time.Second)
	c.setPartition(false, c.processes[floorNode], cutOffNodes...)
	c.RunFor(2 * time.Second)
	return second, teacher, viewer
}

func TestLeaveOfAReplacedSessionSparesAReportedSuccessor(t *testing.T) {
	second, teacher, viewer := delayLeaveOfReplacedSession(t, 3*time.Second)
	for _, p := range []*person{second, teacher, viewer} {
		p.requireSlot(second.identity.User, true)
	}
}

func TestLeaveThatPrecedesTheReportOfASuccessorReleasesTheSlotForEveryone(t *testing.T) {
	second, teacher, viewer := delayLeaveOfReplacedSession(t, 400*time.Millisecond, firstRelay, secondRelay)
	for _, p := range []*person{second, teacher, viewer} {
		p.requireSlot(second.identity.User, false)
	}
	second.checkHears(teacher)
}

func TestLeaveOfAReplacedSessionSparesASuccessorInItsFirstSecond(t *testing.T) {
	second, _, viewer := delayLeaveOfReplacedSession(t, 400*time.Millisecond)
	viewer.requireSlot(second.identity.User, true)
}

func TestLeaveOfAReplacedSessionSparesASuccessorThatIsCutOffFromFloorControl(t *testing.T) {
	second, _, viewer := delayLeaveOfReplacedSession(t, 400*time.Millisecond, firstRelay, secondRelay)
	var err error
	if _, hasSlot := viewer.state.Stage.FindUser(second.identity.User); !hasSlot {
		err = errors.New("the second session has lost its slot")
	}
	knownbug.ExpectFailure(t, "K145", err)
}
