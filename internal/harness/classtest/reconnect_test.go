package classtest

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

func TestColdViewerSkipsDeadCandidates(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	// The floor node and the gateway answer no dial.
	viewer := c.joinWithConfig(link.RoleStudent, "zuhra", cleanLink,
		participant.Config{Relays: []link.NodeID{firstRelay, floorNode, gatewayNode, secondRelay}})
	viewer.waitUntilPlaying()
	c.processes[firstRelay].Kill()
	c.waitUntil("the viewer has moved", 1500*time.Millisecond, func() bool { return viewer.getNode() == secondRelay })
}

func TestColdViewerWaitsForARelayThatHasAnswered(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	c.joinAt("aziz", secondRelay).waitUntilPlaying()
	c.processes[secondRelay].GetHosts()[0].SetCPUCost(kernel.CPUCost{Handshake: 4 * time.Second})
	viewer := c.joinWithConfig(link.RoleStudent, "zuhra", cleanLink,
		participant.Config{Relays: []link.NodeID{firstRelay, secondRelay, floorNode, gatewayNode}})
	viewer.waitUntilPlaying()
	c.processes[firstRelay].Kill()
	c.waitUntil("the viewer has moved", 5*time.Second, func() bool { return viewer.getNode() == secondRelay })
	if c.RunFor(500 * time.Millisecond); viewer.network.dialCount != 2 {
		t.Errorf("the viewer dialed %d times, expected once for each relay", viewer.network.dialCount)
	}
	viewer.checkHears(teacher)
}

func TestViewerAddsNoLoadWhileAnOverloadedRelayIsSlow(t *testing.T) {
	c, _ := startClass(t, clusterOptions{egressLimit: 1})
	viewer := c.joinStudents(1, cleanLink)[0]
	// The standby is overloaded too.
	c.joinAt("aziz", secondRelay)
	c.RunFor(6 * time.Second)
	packetCount := viewer.link.Up.GetStats().SentPackets
	c.processes[firstRelay].Pause()
	c.RunFor(480 * time.Millisecond)
	// Keepalives and an acknowledgement go to the relay, and a ping and a consent check to the standby.
	if count := viewer.link.Up.GetStats().SentPackets - packetCount; count > 5 || c.relays[1].GetStats().ViewerCount > 1 {
		t.Errorf("the viewer sent %d packets, and its standby has %d viewers", count, c.relays[1].GetStats().ViewerCount)
	}
	c.waitUntil("the viewer has moved", 500*time.Millisecond, func() bool { return viewer.getNode() == secondRelay })
	viewer.checkNoTeacherAudioLost()
}

func TestClientsOwnStallStartsNoFailover(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	viewer := c.joinStudents(1, cleanLink)[0]
	c.RunFor(6 * time.Second)
	viewer.process.Pause()
	c.RunFor(300 * time.Millisecond)
	// A real driver can run its timers before it reads the socket.
	viewer.Participant.Advance(viewer.host.GetInstant())
	c.RunFor(5 * time.Millisecond)
	viewer.process.Resume()
	for range 100 {
		if c.RunFor(time.Millisecond); c.relays[1].GetStats().ViewerCount > 0 {
			t.Fatal("the viewer activated its standby")
		}
	}
}

func TestViewerReplacesAStandbyInItsOwnRegion(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	const localRelay = thirdCore + 1
	c.addRelay(localRelay)
	c.processes[secondRelay].Kill()
	viewer := c.joinWithConfig(link.RoleStudent, "zuhra", cleanLink, participant.Config{
		Relays:       []link.NodeID{firstRelay, secondRelay, localRelay},
		RelayDomains: map[link.NodeID]link.Domain{firstRelay: 1, secondRelay: 2, localRelay: 1},
	})
	c.waitUntil("the standby is local", 15*time.Second, func() bool { return c.relays[2].GetStats().ConnectionCount == 1 })
	c.starters[secondRelay]()
	c.waitUntil("the standby is remote", 30*time.Second, func() bool {
		return c.relays[2].GetStats().ConnectionCount == 0 && c.relays[3].GetStats().ConnectionCount == 1
	})
	viewer.checkNoTeacherAudioLost()
}

func TestLossyViewerHasAnAnswerAndANewRelayWithin500Milliseconds(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	student := c.joinStudents(1, netem.Params{Delay: 30 * time.Millisecond, LossRate: 0.15})[0]
	c.RunFor(8 * time.Second)
	killedAt := c.GetTime()
	c.processes[firstRelay].Kill()
	sequence := student.submitRequest(class.Request{Kind: class.RequestRaiseHand})
	c.waitUntil("the hand is answered", 500*time.Millisecond, func() bool {
		return student.answers[sequence].Outcome == class.OutcomeAccepted
	})
	if c.RunUntil(killedAt + 500*time.Millisecond); student.getNode() != secondRelay {
		t.Error("the student has not moved to its standby")
	}
}

func TestRefusedCrowdSendsLittleAndConnectsAtTheRelaysHandshakeRate(t *testing.T) {
	const studentCount, handshakeCost = 60, 100 * time.Millisecond
	c, _ := startClass(t, clusterOptions{})
	c.processes[firstRelay].GetHosts()[0].SetCPUCost(kernel.CPUCost{Handshake: handshakeCost})
	students := c.joinCrowd(studentCount, time.Millisecond, firstRelay)
	c.RunFor(2 * time.Second)
	refusedCount, packetCount := c.GetStats().RefusedCheckCount, students[studentCount-1].link.Up.GetStats().SentPackets
	if refusedCount < studentCount/3 || packetCount > 12 {
		t.Errorf("in 2 s the relay refused %d checks and the last student sent %d packets, expected at least 20 and at most 12",
			refusedCount, packetCount)
	}
	c.waitUntil("every student plays", studentCount*handshakeCost-time.Second, func() bool {
		return !slices.ContainsFunc(students, func(student *person) bool { return len(student.played) == 0 })
	})
}
