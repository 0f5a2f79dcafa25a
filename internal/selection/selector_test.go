package selection

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// pathFaults are the ways in which a relay's path can be worse than another's.
var pathFaults = map[string]struct {
	apply   func(*fakeNode)
	timeout time.Duration
}{
	"death":          {func(n *fakeNode) { n.isDead = true }, 320 * time.Millisecond},
	"no path":        {func(n *fakeNode) { n.lacksPath = true }, 320 * time.Millisecond},
	"standing lag":   {func(n *fakeNode) { n.lag = 700 * time.Millisecond }, 1200 * time.Millisecond},
	"loop":           {func(n *fakeNode) { n.heartbeat.HopCount = 3 }, 200 * time.Millisecond},
	"drain":          {func(n *fakeNode) { n.state.IsDraining = true }, 120 * time.Millisecond},
	"stale teacher":  {func(n *fakeNode) { n.heartbeat.TeacherAge = time.Second }, 420 * time.Millisecond},
	"missing video":  {func(n *fakeNode) { n.heartbeat.TeacherCore = 0 }, 420 * time.Millisecond},
	"missing quorum": {func(n *fakeNode) { n.heartbeat.HasQuorum = false }, 420 * time.Millisecond},
}

func TestHealthyViewerKeepsOneIdleStandbyInAnotherDomain(t *testing.T) {
	n := newViewer(t, 6)
	n.runFor(5 * time.Minute)
	if n.countDials() != 2 || !n.nodes[2].isDialed || n.trialCount+n.changeCount != 0 || n.GetState() != StateSteady {
		t.Errorf("%d dials, %d steps on trial, %d changes, state %d", n.countDials(), n.trialCount, n.changeCount, n.GetState())
	}
}

func TestViewerLeavesAWorsePath(t *testing.T) {
	for name, fault := range pathFaults {
		t.Run(name, func(t *testing.T) {
			n := newViewer(t, 4)
			fault.apply(n.nodes[1])
			n.runFor(fault.timeout)
			n.expectPrimary(2)
			if n.runFor(3 * time.Minute); n.GetPrimary().Address.Node != 3 {
				t.Errorf("the primary is %d, expected the healthy relay 3 of the home domain", n.GetPrimary().Address.Node)
			}
		})
	}
}

func TestFaultOfEveryPathMovesNobody(t *testing.T) {
	for name, fault := range pathFaults {
		t.Run(name, func(t *testing.T) {
			n := newViewer(t, 2)
			healthy := n.nodes[1].heartbeat
			// The standby's path reports a change later, and its end sooner. A silence is not reported.
			fault.apply(n.nodes[1])
			if n.nodes[1].heartbeat != healthy && name != "loop" {
				n.runFor(150 * time.Millisecond)
			}
			fault.apply(n.nodes[2])
			n.runFor(2 * time.Second)
			for _, node := range []link.NodeID{2, 1} {
				n.nodes[node].heartbeat, n.nodes[node].isDead, n.nodes[node].lacksPath = healthy, false, false
				n.runFor(20 * time.Millisecond)
			}
			if n.runFor(2 * time.Second); n.changeCount != 0 {
				t.Errorf("the primary changed %d times", n.changeCount)
			}
		})
	}
}

func TestOutageOfTheOwnLinkChangesNoPrimary(t *testing.T) {
	for _, duration := range []time.Duration{250 * time.Millisecond, time.Second, 5 * time.Second} {
		n := newViewer(t, 6)
		n.isLinkDown = true
		n.runFor(duration)
		n.isLinkDown = false
		if n.runFor(10 * time.Second); n.changeCount != 0 || len(n.GetParents()) != 2 || n.GetState() != StateSteady {
			t.Errorf("after %v: %d changes, %d parents, state %d", duration, n.changeCount, len(n.GetParents()), n.GetState())
		}
	}
}

func TestFirstUpdateAfterAStallStartsNoFailover(t *testing.T) {
	n := newViewer(t, 2)
	n.now = n.now.Add(350 * time.Millisecond)
	if n.Update(n.now, n.policy); n.GetTrial() != nil {
		t.Error("the standby is on trial before the socket was read")
	}
}

func TestLossyLinkNeedsMoreThanOneHeartbeatOfTheChallenger(t *testing.T) {
	n := newViewer(t, 2)
	n.policy.LossRate, n.nodes[1].isDead = 0.4, true
	for n.GetState() != StateFailingOver {
		n.runFor(stepDuration)
	}
	n.isLinkDown = true
	n.runFor(150 * time.Millisecond)
	n.expectPrimary(1)
	n.isLinkDown = false
	n.runFor(stepDuration)
	n.expectPrimary(2)
}

func TestSearchFindsTheOnlyLivePath(t *testing.T) {
	for _, name := range []string{"death", "no path", "stale teacher"} {
		t.Run(name, func(t *testing.T) {
			n := newViewer(t, 9)
			for node := link.NodeID(1); node < 9; node++ {
				pathFaults[name].apply(n.nodes[node])
			}
			n.runFor(2800 * time.Millisecond)
			n.expectPrimary(9)
		})
	}
}

func TestSearchDialsEachCandidateOnceAndSeesALaterRecovery(t *testing.T) {
	n := newViewer(t, 6)
	for _, node := range n.nodes {
		node.heartbeat.TeacherAge = time.Second
	}
	if n.runFor(time.Minute); n.countDials() != 6 || n.GetTrial() != nil {
		t.Fatalf("%d dials of 6 candidates, trial %v", n.countDials(), n.GetTrial())
	}
	n.nodes[5].heartbeat.TeacherAge = 0
	n.runFor(pingInterval + 400*time.Millisecond)
	n.expectPrimary(5)
}

func TestJoinerSkipsADeadRelay(t *testing.T) {
	for _, deathAt := range []time.Duration{0, 60 * time.Millisecond, 130 * time.Millisecond} {
		n := newNetwork(t, Config{TreeParentCount: 2})
		n.addNode(Candidate{Address: link.Address{Node: 1}})
		n.addNode(Candidate{Address: link.Address{Node: 2}, Cost: 1})
		n.runFor(deathAt)
		n.nodes[1].isDead = true
		n.runFor(750*time.Millisecond - deathAt)
		n.expectPrimary(2)
	}
}

func TestSearchWaitsForAQueueOfHandshakes(t *testing.T) {
	n := newViewer(t, 6)
	for _, node := range n.nodes {
		node.handshakeDuration = 4 * time.Second
	}
	n.nodes[1].isDead, n.nodes[2].isDead = true, true
	if n.runFor(4 * time.Second); n.countDials() != 3 {
		t.Errorf("%d dials, expected one beside the first two", n.countDials())
	}
}

func TestTeacherAudioOutranksANewerEpochWhichOutranksTheRest(t *testing.T) {
	n := newViewer(t, 2)
	n.nodes[2].heartbeat = wire.Heartbeat{Epoch: 7, TeacherAge: time.Second, HasQuorum: true}
	n.runFor(3 * time.Second)
	n.expectPrimary(1)
	n.nodes[2].heartbeat = wire.Heartbeat{Epoch: 7}
	n.runFor(2 * time.Second)
	n.expectPrimary(2)
}

func TestRequestsTakeAParentWithAQuorumWhileTheMediaStays(t *testing.T) {
	n := newViewer(t, 2)
	n.nodes[1].heartbeat.HasQuorum, n.nodes[2].heartbeat.TeacherCore = false, 0
	n.runFor(2 * time.Second)
	if n.expectPrimary(1); n.GetRequestParent().Address.Node != 2 {
		t.Error("requests go to the relay without a quorum")
	}
	n.nodes[1].heartbeat.HasQuorum = true
	if n.runFor(100 * time.Millisecond); n.GetRequestParent() != n.GetPrimary() {
		t.Error("requests have not returned to the primary")
	}
}

func TestTeacherPrefersTheAudienceThenTheQuorumThenOtherCores(t *testing.T) {
	n := newNetwork(t, Config{IsTeacher: true})
	n.policy.Tier = TierStage
	n.addCores()
	n.runFor(time.Second)
	for _, step := range []struct {
		node      link.NodeID
		heartbeat wire.Heartbeat
		expected  link.NodeID
	}{
		{12, wire.Heartbeat{Reach: wire.ReachCores}, 11},
		{11, wire.Heartbeat{TeacherCore: 11, HasQuorum: true, Reach: wire.ReachRelays}, 13},
		{13, wire.Heartbeat{TeacherCore: 13, Reach: wire.ReachCores}, 11},
		{11, wire.Heartbeat{TeacherCore: 11, HasQuorum: true}, 12},
	} {
		n.nodes[step.node].heartbeat = step.heartbeat
		n.runFor(2 * time.Second)
		n.expectPrimary(step.expected)
	}
}

func TestHandoffKeepsThePrimaryUntilTheOtherTierDelivers(t *testing.T) {
	n := newViewer(t, 2)
	n.addCores()
	n.policy.Tier = TierStage
	for n.nodes[11].observation.HeartbeatAt == 0 {
		n.expectPrimary(1)
		n.runFor(stepDuration)
	}
	n.runFor(tickInterval)
	n.expectPrimary(11)
	// A speaker whom no core serves listens through a relay.
	n.nodes[11].isDead, n.nodes[12].isDead, n.nodes[13].isDead = true, true, true
	n.runFor(2 * time.Second)
	n.expectPrimary(1)
	n.nodes[13].isDead = false
	n.runFor(pingInterval + 100*time.Millisecond)
	n.expectPrimary(13)
	n.policy.Tier = TierTree
	n.runFor(100 * time.Millisecond)
	n.expectPrimary(1)
}

func TestPassiveCandidateIsDialedOnlyInASearchAndNeverUsed(t *testing.T) {
	n := newNetwork(t, Config{IsTeacher: true})
	n.policy.Tier = TierStage
	n.addNode(Candidate{Address: link.Address{Node: 1}, IsPassive: true})
	n.addCores()
	if n.runFor(time.Minute); n.nodes[1].dialCount != 0 {
		t.Fatal("the relay was dialed while the cores work")
	}
	n.nodes[11].isDead, n.nodes[12].isDead, n.nodes[13].isDead = true, true, true
	if n.runFor(3 * time.Second); !n.nodes[1].isDialed || n.changeCount != 0 {
		t.Fatalf("isDialed = %v, and the primary changed %d times", n.nodes[1].isDialed, n.changeCount)
	}
	n.nodes[11].isDead = false
	if n.runFor(time.Second); n.nodes[1].isDialed {
		t.Error("the relay stays connected")
	}
}

func TestReturnHomeIsSlowerAfterEachFailure(t *testing.T) {
	n := newViewer(t, 2)
	n.nodes[1].isDead = true
	n.runFor(time.Second)
	n.nodes[1].isDead = false
	n.runFor(n.policy.MoveDelay - 2*time.Second)
	n.expectPrimary(2)
	n.runFor(2*n.policy.MoveDelay + 3*time.Second)
	n.expectPrimary(1)
	n.nodes[1].isDead = true
	n.runFor(time.Second)
	n.nodes[1].isDead = false
	n.runFor(2*n.policy.MoveDelay - 2*time.Second)
	n.expectPrimary(2)
}

func TestViewerLeavesAnOverloadedRelayOnlyForOneThatIsNot(t *testing.T) {
	n := newViewer(t, 4)
	for _, node := range n.nodes {
		node.state.IsOverloaded = true
	}
	if n.runFor(5 * time.Minute); n.changeCount != 0 {
		t.Fatalf("the primary changed %d times between overloaded relays", n.changeCount)
	}
	n.nodes[3].state.IsOverloaded = false
	n.runFor(10 * time.Minute)
	n.expectPrimary(3)
}

func TestFinishedClassDialsNoFallback(t *testing.T) {
	n := newViewer(t, 6)
	n.policy.IsFinished, n.nodes[1].isDead, n.nodes[2].isDead = true, true, true
	if n.runFor(time.Minute); n.countDials() != 2 {
		t.Errorf("%d dials, expected none beside the first two", n.countDials())
	}
}

func TestNoStandbyIsDialedThroughALongQueue(t *testing.T) {
	n := newViewer(t, 4)
	n.nodes[2].isDead, n.nodes[1].observation.QueueDelay = true, time.Second
	if n.runFor(time.Minute); n.countDials() != 2 {
		t.Fatalf("%d dials, expected none beside the first two", n.countDials())
	}
	n.nodes[1].observation.QueueDelay = 0
	if n.runFor(time.Second); !n.nodes[4].isDialed {
		t.Error("no standby was dialed after the queue had drained")
	}
}

func TestOneHeartbeatOfACoreThatHasLostThePrimaryIsEnough(t *testing.T) {
	n := newNetwork(t, Config{IsTeacher: true})
	n.policy.Tier, n.policy.LossRate = TierStage, 0.4
	n.addCores()
	n.runFor(5 * time.Second)
	n.nodes[11].isDead, n.nodes[12].heartbeat.TeacherCore = true, 0
	n.runFor(n.policy.MaxAge + roundTripTime + tickInterval)
	n.expectPrimary(12)
}

func TestEndOfAnOutageStartsAtMostTwoHandshakes(t *testing.T) {
	n := newViewer(t, 9)
	n.isLinkDown, n.nodes[1].isDead, n.nodes[2].isDead = true, true, true
	n.runFor(3 * time.Second)
	for _, node := range n.nodes {
		node.handshakeDuration = 10 * time.Second
	}
	n.isLinkDown = false
	if n.runFor(2 * stepDuration); n.countDials() != 9 || n.countHandshakes() != maxHandshakeCount {
		t.Errorf("%d handshakes after %d dials, expected %d after 9", n.countHandshakes(), n.countDials(), maxHandshakeCount)
	}
}

func TestBurstDoesNotRestartTheHoldTimeOfABetterPath(t *testing.T) {
	n := newViewer(t, 2)
	n.nodes[1].heartbeat.TeacherCore = 0
	n.runFor(tickInterval + stepDuration)
	n.isLinkDown = true
	n.runFor(300 * time.Millisecond)
	n.isLinkDown = false
	n.runFor(tickInterval + stepDuration)
	n.expectPrimary(2)
}

func TestStandbyWhoseAnswerWaitedInAStallStaysConnected(t *testing.T) {
	n := newViewer(t, 4)
	n.policy.StallTimeout = 5 * time.Second
	// The standby's answer leaves the link's queue 800 ms late. The primary's later heartbeats find that queue empty.
	n.nodes[2].lag = 800 * time.Millisecond
	n.runFor(3 * time.Second)
	n.nodes[2].lag = 0
	if n.runFor(10 * time.Second); n.countDials() != 2 || !n.nodes[2].isDialed {
		t.Errorf("%d dials, and the standby is connected: %t; expected 2 and true", n.countDials(), n.nodes[2].isDialed)
	}
}
