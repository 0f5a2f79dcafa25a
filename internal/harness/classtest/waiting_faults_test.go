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
	"zuhra.academy/classroom/internal/harness/sim/kernel"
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

// slowerRelayCost fills a relay with about half as many students as slowRelayCost.
var slowerRelayCost = kernel.CPUCost{Receive: slowRelayCost.Receive, Send: 2 * slowRelayCost.Send, Handshake: slowRelayCost.Handshake}

// fillRelay gives relay slowerRelayCost, and joins more students than it can serve, who have no other relay.
func (c *cluster) fillRelay(relay link.NodeID) (students []*person) {
	c.processes[relay].GetHosts()[0].SetCPUCost(slowerRelayCost)
	for index := range 32 {
		students = append(students, c.joinAt(class.UserID(fmt.Sprint("crowd-", index)), relay))
		c.RunFor(250 * time.Millisecond)
	}
	c.waitUntil("the last student waits", 10*time.Second, students[len(students)-1].IsWaitingForRelay)
	return students
}

// promisedEventDelay is the age at which T10 counts an event as lost.
const promisedEventDelay = 2 * time.Second

// joinWaitingStudents joins count students at the full first relay, one in each interval.
func (c *cluster) joinWaitingStudents(prefix string, count int, interval time.Duration, params netem.Params) (students []*person) {
	for index := range count {
		config := participant.Config{Relays: []link.NodeID{firstRelay}}
		students = append(students, c.joinWithConfig(link.RoleStudent, class.UserID(fmt.Sprint(prefix, index)), params, config))
		c.RunFor(interval)
	}
	c.RunFor(10 * time.Second)
	return students
}

// measureEventDelay draws a stroke in each interval, and returns the greatest age of one that a waiting student lacks.
func (c *cluster) measureEventDelay(teacher *person, students []*person, strokeCount uint64, interval time.Duration) (delay time.Duration) {
	var indexes []class.EventIndex
	for strokeID := range strokeCount {
		teacher.submitRequest(makeDraw(1+strokeID, 0, 5))
		c.RunFor(interval)
		indexes = append(indexes, teacher.state.Index)
		for _, student := range students {
			student.failIf(len(student.played) > 0, "does not wait, and has audio frames", len(student.played))
			appliedCount, _ := slices.BinarySearch(indexes, student.state.Index+1)
			delay = max(delay, time.Duration(len(indexes)-appliedCount-1)*interval)
		}
	}
	return delay
}

func TestWaitingStudentsGetEventsInTimeAlthoughTheyOutnumberTheServed(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	host := c.processes[firstRelay].GetHosts()[0]
	host.SetCPUCost(slowRelayCost)
	crowd := c.joinCrowd(50, 250*time.Millisecond, firstRelay)
	students := c.joinWaitingStudents("clean-", 50, 100*time.Millisecond, netem.Params{Delay: 80 * time.Millisecond})
	// A relay refuses such a crowd, unless it has lost CPU time since their joins.
	host.SetCPUCost(slowRelayCost.Multiply(2))
	c.RunFor(10 * time.Second)
	if servedCount := len(slices.DeleteFunc(crowd, (*person).IsWaitingForRelay)); servedCount > 25 {
		t.Fatalf("%d of 100 students are served, expected at most 25", servedCount)
	}
	if delay := c.measureEventDelay(teacher, students, 120, 50*time.Millisecond); delay > promisedEventDelay {
		t.Errorf("an event was %v late, expected at most %v", delay, promisedEventDelay)
	}
}

// measureLossyEventDelay returns measureEventDelay of 40 students with lossRate at a relay with cost. They join between two crowds.
// The later one fills the relay until it refuses students, and a refused student is promised no event.
func measureLossyEventDelay(t *testing.T, cost kernel.CPUCost, earlierCount, laterCount int, lossRate float64) time.Duration {
	c, teacher := startClass(t, clusterOptions{})
	c.processes[firstRelay].GetHosts()[0].SetCPUCost(cost)
	c.joinCrowd(earlierCount, 250*time.Millisecond, firstRelay)
	students := c.joinWaitingStudents("lossy-", 40, 250*time.Millisecond, netem.Params{Delay: 30 * time.Millisecond, LossRate: lossRate})
	if laterCount > 0 {
		c.joinWaitingStudents("later-", laterCount, 250*time.Millisecond, cleanLink)
	}
	return c.measureEventDelay(teacher, students, 120, 250*time.Millisecond)
}

func TestWaitingStudentsOnLossyLinksGetEventsInTime(t *testing.T) {
	if delay := measureLossyEventDelay(t, slowRelayCost.Multiply(0.5), 125, 0, 0.2); delay > promisedEventDelay {
		t.Errorf("an event was %v late, expected at most %v", delay, promisedEventDelay)
	}
}

func TestWaitingStudentsOnLossyLinksGetEventsFromASlowerRelay(t *testing.T) {
	cost := slowRelayCost
	cost.Send = 3 * time.Millisecond
	if delay := measureLossyEventDelay(t, cost, 80, 30, 0.2); delay > promisedEventDelay {
		t.Errorf("an event was %v late, expected at most %v", delay, promisedEventDelay)
	}
}

func TestWaitingStudentsOnBadLinksGetEventsInTime(t *testing.T) {
	const maxDelay = 6 * time.Second
	// The longest run of losses varies, so the test takes that of three classes. At 40% loss, only every second class shows the bug.
	var delays [3]time.Duration
	t.Parallel()
	t.Run("classes", func(t *testing.T) {
		for index := range delays {
			t.Run(fmt.Sprint(index), func(t *testing.T) {
				delays[index] = measureLossyEventDelay(t, slowRelayCost.Multiply(0.5), 125+index, 0, 0.45)
			})
		}
	})
	delay := slices.Max(delays[:])
	if delay >= maxDelay {
		t.Errorf("an event was %v late, expected under %v", delay, maxDelay)
	}
	var lateness error
	if delay > promisedEventDelay {
		lateness = fmt.Errorf("an event was %v late, expected at most %v", delay, promisedEventDelay)
	}
	knownbug.ExpectFailure(t, "K311", lateness)
}

func TestServedStudentsKeepTheirServiceAtAFullRelayThatWasCutOff(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	c.fillRelay(secondRelay)
	c.processes[firstRelay].GetHosts()[0].SetCPUCost(slowerRelayCost)
	students := c.joinCrowd(70, 200*time.Millisecond, firstRelay, secondRelay)
	c.RunFor(8 * time.Second)
	served := slices.DeleteFunc(students, func(p *person) bool { return p.IsWaitingForRelay() || p.getNode() != firstRelay })
	if len(served) < 10 {
		t.Fatalf("the first relay serves %d students, expected at least 10", len(served))
	}
	for _, isCutOff := range []bool{true, false} {
		c.setPartition(isCutOff, c.processes[firstRelay], floorNode, firstCore, secondCore, secondRelay)
		c.RunFor(8 * time.Second)
	}
	if waiting := slices.DeleteFunc(slices.Clone(served), func(p *person) bool { return !p.IsWaitingForRelay() }); len(waiting) > 0 {
		t.Errorf("%d of %d students who were served wait, expected 0", len(waiting), len(served))
	}
}

func TestWaitingStudentHearsTheTeacherThroughASlowRelay(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	c.fillRelay(firstRelay)
	c.joinAt("resident", secondRelay)
	c.RunFor(3 * time.Second)
	setPaths := func(params netem.Params) {
		for _, node := range []link.NodeID{firstCore, secondCore, firstRelay} {
			c.GetNodePath(node, secondRelay).SetParams(c.GetTime(), params)
			c.GetNodePath(secondRelay, node).SetParams(c.GetTime(), params)
		}
	}
	setPaths(netem.Params{Delay: 1200 * time.Millisecond})
	c.RunFor(3 * time.Second)
	student := c.joinWithConfig(link.RoleStudent, "student", cleanLink, participant.Config{Relays: []link.NodeID{firstRelay, secondRelay}})
	if c.RunFor(6 * time.Second); !student.IsWaitingForRelay() {
		t.Fatalf("the student does not wait at node %d", student.getNode())
	}
	setPaths(netem.Params{Delay: 700 * time.Millisecond})
	c.RunFor(12 * time.Second)
	playedCount := len(student.played)
	if c.RunFor(4 * time.Second); len(student.played)-playedCount < 195 {
		t.Errorf("%d of 200 audio frames played at node %d", len(student.played)-playedCount, student.getNode())
	}
}
