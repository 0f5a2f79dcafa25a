package classtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// startTwoFullRelays returns a student whom one relay serves and one who waits at the same relay. Both have the other as their standby.
func startTwoFullRelays(t *testing.T) (c *cluster, teacher, served, waiting *person) {
	c, teacher = startClass(t, clusterOptions{})
	config := participant.Config{Relays: []link.NodeID{firstRelay, secondRelay}}
	served = c.joinWithConfig(link.RoleStudent, "served", cleanLink, config)
	for _, relay := range config.Relays {
		c.processes[relay].GetHosts()[0].SetCPUCost(slowRelayCost)
	}
	for index := range 160 {
		c.joinAt(class.UserID(fmt.Sprint("crowd-", index)), config.Relays[index%2])
		c.RunFor(125 * time.Millisecond)
	}
	c.RunFor(8 * time.Second)
	waiting = c.joinWithConfig(link.RoleStudent, "waiting", cleanLink, config)
	c.RunFor(5 * time.Second)
	if !waiting.IsWaitingForRelay() || served.IsWaitingForRelay() || served.getNode() != firstRelay {
		t.Fatalf("the class states are %d and %d, expected ClassLive at the first relay and ClassFull",
			served.getClassState(), waiting.getClassState())
	}
	return c, teacher, served, waiting
}

func TestWaitingStudentsCountAsViewersWhoAreNotOnTime(t *testing.T) {
	c, teacher, students, _ := startFullRelay(t)
	for range 50 {
		c.RunFor(100 * time.Millisecond)
		waiting := slices.DeleteFunc(slices.Clone(students), func(p *person) bool { return !p.IsWaitingForRelay() })
		counts := teacher.readStatus()
		if int(counts.ViewerCount) != len(students) || int(counts.OnTimeCount) > len(students)-len(waiting) {
			t.Fatalf("the teacher has %d viewers, %d on time, expected %d of whom %d wait",
				counts.ViewerCount, counts.OnTimeCount, len(students), len(waiting))
		}
		if !students[len(students)-1].readStatus().HasQuorum {
			t.Fatal("a waiting student has no quorum without a fault")
		}
	}
	c.processes[firstRelay].GetHosts()[0].Call(func(now timeline.Instant) {
		if branch := c.relays[0].Inspect(now, status.Query{}).Branches[0]; branch.ViewerCount != len(students) {
			t.Errorf("the relay reports %d viewers, expected %d", branch.ViewerCount, len(students))
		}
	})
	for _, student := range students[len(students)-10:] {
		student.process.Kill()
	}
	c.waitUntil("the count omits the waiting students who are silent", 7*time.Second, func() bool {
		return int(teacher.readStatus().ViewerCount) == len(students)-10
	})
}

func TestWaitingStudentSendsRequestsToAStandbyWithAQuorum(t *testing.T) {
	c, _, _, waiting := startTwoFullRelays(t)
	c.setPartition(true, c.processes[firstRelay], floorNode)
	sequence := waiting.submitRequest(class.Request{Kind: class.RequestRaiseHand})
	c.waitUntil("the hand is accepted", 5*time.Second, func() bool { return waiting.answers[sequence].Outcome == class.OutcomeAccepted })
	if c.RunFor(5 * time.Second); !waiting.IsWaitingForRelay() || waiting.getNode() != firstRelay {
		t.Errorf("the student has the class state %d at node %d, expected its position in the first relay's list",
			waiting.getClassState(), waiting.getNode())
	}
}

func TestStudentsLeaveACutOffRelayForAFullOne(t *testing.T) {
	for _, hasCore := range []bool{false, true} {
		t.Run(fmt.Sprint("with a core that lacks the teacher ", hasCore), func(t *testing.T) {
			c, teacher, served, waiting := startTwoFullRelays(t)
			served.allowsEarlyStamps = true
			c.setPartition(true, teacher.process, firstCore)
			c.cutOffNodes(true, firstCore, firstRelay)
			c.setPartition(!hasCore, c.processes[firstRelay], firstCore)
			c.RunFor(8 * time.Second)
			teacher.commitRequest(makeDraw(1, 0, 30))
			c.RunFor(3 * time.Second)
			for _, student := range []*person{served, waiting} {
				if !student.hasStateOf(teacher) || student.getNode() != secondRelay {
					t.Errorf("%s has event %d of %d and the class state %d at node %d, expected the second relay",
						student.identity.User, student.state.Index, teacher.state.Index, student.getClassState(), student.getNode())
				}
			}
		})
	}
}

func TestWaitingStudentsOnLossyLinksGetEventsInTime(t *testing.T) {
	const strokeCount, strokeInterval = 120, 250 * time.Millisecond
	const promisedDelay, maxDelay = 2 * time.Second, 4 * time.Second
	c, teacher, _, _ := startFullRelay(t)
	var students []*person
	for index := range 40 {
		params, config := netem.Params{Delay: 30 * time.Millisecond, LossRate: 0.2}, participant.Config{Relays: []link.NodeID{firstRelay}}
		students = append(students, c.joinWithConfig(link.RoleStudent, class.UserID(fmt.Sprint("lossy-", index)), params, config))
		c.RunFor(250 * time.Millisecond)
	}
	c.RunFor(10 * time.Second)
	var indexes []class.EventIndex
	var delay time.Duration
	for strokeID := range uint64(strokeCount) {
		teacher.submitRequest(makeDraw(1+strokeID, 0, 5))
		c.RunFor(strokeInterval)
		indexes = append(indexes, teacher.state.Index)
		for _, student := range students {
			student.failIf(len(student.played) > 0, "does not wait, and has audio frames", len(student.played))
			appliedCount, _ := slices.BinarySearch(indexes, student.state.Index+1)
			delay = max(delay, time.Duration(len(indexes)-appliedCount-1)*strokeInterval)
		}
	}
	if delay >= maxDelay {
		t.Errorf("an event was %v late, expected under %v", delay, maxDelay)
	}
	var lateness error
	if delay > promisedDelay {
		lateness = fmt.Errorf("an event was %v late, expected at most %v", delay, promisedDelay)
	}
	knownbug.ExpectFailure(t, "K311", lateness)
}
