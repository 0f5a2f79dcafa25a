package classtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

// slowRelayCost lets a relay serve audio to about 45 clean viewers, while up to 60 more wait.
var slowRelayCost = kernel.CPUCost{Receive: 500 * time.Microsecond, Send: 4500 * time.Microsecond, Handshake: time.Millisecond}

// joinCrowd joins count students who have these relays, one in each interval.
func (c *cluster) joinCrowd(count int, interval time.Duration, relays ...link.NodeID) (students []*person) {
	for index := range count {
		user := class.UserID(fmt.Sprint("crowd-", relays[0], "-", index))
		students = append(students, c.joinWithConfig(link.RoleStudent, user, cleanLink, participant.Config{Relays: relays}))
		c.RunFor(interval)
	}
	return students
}

// startFullRelay returns the students of the first relay, in the order of their joins. Those from servedCount on wait.
func startFullRelay(t *testing.T) (c *cluster, teacher *person, students []*person, servedCount int) {
	c, teacher = startClass(t, clusterOptions{})
	c.processes[firstRelay].GetHosts()[0].SetCPUCost(slowRelayCost)
	students = c.joinCrowd(94, 250*time.Millisecond, firstRelay)
	c.RunFor(8 * time.Second)
	if servedCount = slices.IndexFunc(students, (*person).IsWaitingForRelay); servedCount < 10 {
		t.Fatalf("the first waiting student has index %d, expected at least 10", servedCount)
	}
	return c, teacher, students, servedCount
}

func TestFullRelayKeepsItsViewersAndAdmitsTheOthersInOrder(t *testing.T) {
	c, teacher, students, servedCount := startFullRelay(t)
	last, shownCount := students[len(students)-1], len(students[0].shown)
	packetCount := last.link.Up.GetStats().SentPackets
	c.RunFor(10 * time.Second)
	if count := last.link.Up.GetStats().SentPackets - packetCount; count > 10 || len(students[0].shown) != shownCount {
		t.Errorf("in 10 s a waiting student sent %d packets, and another got %d video frames", count, len(students[0].shown)-shownCount)
	}
	for index, student := range students {
		if index < servedCount {
			student.checkNoTeacherAudioLost()
		} else if state := student.getClassState(); state != participant.ClassFull && len(student.played) == 0 {
			t.Errorf("student %d has no audio and the class state %d, expected ClassFull", index, state)
		}
	}
	last.commitRequest(class.Request{Kind: class.RequestRaiseHand})

	for _, student := range students[:servedCount/2] {
		student.host.Call(student.Close)
	}
	c.waitUntil("the first waiting student plays", 2*time.Second, func() bool { return len(students[servedCount].played) > 0 })
	if !last.IsWaitingForRelay() {
		t.Error("the last student was admitted as early as the first who waited")
	}
	for _, student := range students[servedCount/2 : len(students)-5] {
		student.host.Call(student.Close)
	}
	c.waitUntil("the last student has video", 5*time.Second, func() bool { return len(last.shown) > 0 })
	if last.checkHears(teacher); last.getClassState() != participant.ClassLive || c.relays[0].GetStats().WaitingCount != 0 {
		t.Errorf("the class state is %d, and the relay has the stats %+v", last.getClassState(), c.relays[0].GetStats())
	}
}

func TestJoinerLeavesAFullRelayForOneWithRoom(t *testing.T) {
	c, _, _, _ := startFullRelay(t)
	joiner := c.join(link.RoleStudent, "zuhra", cleanLink)
	c.waitUntil("the joiner plays", 2*time.Second, func() bool { return len(joiner.played) > 0 })
	if joiner.getNode() != secondRelay || joiner.network.dialCount != 2 {
		t.Errorf("the joiner is at node %d after %d dials, expected the second relay after 2", joiner.getNode(), joiner.network.dialCount)
	}
}

func TestSpeakerReturnsToAFullRelayWithoutWaiting(t *testing.T) {
	c, teacher, students, _ := startFullRelay(t)
	teacher.promoteStudent(students[0])
	c.RunFor(3 * time.Second)
	teacher.commitRequest(class.Request{Kind: class.RequestDemote, User: students[0].identity.User})
	// A new session has a new connection, which the relay has never served.
	reloaded := c.joinAt(students[0].identity.User, firstRelay)
	c.waitUntil("the speaker plays", 2*time.Second, func() bool { return len(reloaded.played) > 0 })
}

func TestFailoverBeyondARelaysCapacitySuspendsOnlyTheNewestViewers(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	c.processes[firstRelay].GetHosts()[0].SetCPUCost(slowRelayCost)
	resident := c.joinAt("aziz", firstRelay)
	displaced := c.joinCrowd(100, 100*time.Millisecond, secondRelay, firstRelay)
	c.RunFor(6 * time.Second)
	c.processes[secondRelay].Kill()
	c.RunFor(15 * time.Second)
	resident.checkHears(teacher)
	stateCounts := map[participant.ClassState]int{}
	for _, student := range displaced {
		stateCounts[student.getClassState()]++
	}
	if liveCount := stateCounts[participant.ClassLive]; liveCount < 10 || liveCount+stateCounts[participant.ClassFull] != len(displaced) {
		t.Errorf("the displaced students have the class states %v, expected ClassLive for at least 10, and else ClassFull", stateCounts)
	}
	var loss error
	first, last := resident.played[0], resident.played[len(resident.played)-1]
	if int(last.Sequence-first.Sequence) >= len(resident.played) {
		loss = fmt.Errorf("the relay's first viewer played %d of %d audio frames", len(resident.played), last.Sequence-first.Sequence+1)
	}
	knownbug.ExpectFailure(t, "K56", loss)
}
