package selection

import (
	"testing"
	"time"
)

func TestLossyViewerKeepsASilentStandbyUntilItsSuccessorIsOpen(t *testing.T) {
	n := newViewer(t, 3)
	n.policy.LossRate, n.nodes[2].isDead = 0.4, true
	for range 20 * time.Second / stepDuration {
		n.runFor(stepDuration)
		if !n.nodes[2].isDialed && !n.nodes[3].observation.IsOpen {
			t.Fatal("the standby was closed before its successor was open")
		}
	}
	if n.nodes[2].isDialed && n.nodes[2].observation.IsOpen || !n.nodes[3].isDialed {
		t.Error("after 20s, relay 3 has not replaced the dead standby")
	}
}

func TestFormerSpeakerWaitsAtAFullRelayOnceTheCoresStopServing(t *testing.T) {
	for _, lacksPath := range []bool{false, true} {
		n := newViewer(t, 2)
		n.addCores()
		n.policy.Tier = TierStage
		n.runFor(2 * time.Second)
		n.expectPrimary(11)
		for _, relay := range []*fakeNode{n.nodes[1], n.nodes[2]} {
			relay.lacksPath, relay.state.IsFull = lacksPath, true
		}
		n.runFor(5 * time.Second)
		n.nodes[11].lacksPath, n.nodes[12].lacksPath, n.nodes[13].lacksPath = true, true, true
		n.policy.Tier = TierTree
		if lacksPath {
			// A full relay that repeats one heartbeat reaches no core, and so replaces no primary until it has a path.
			n.runFor(3 * time.Second)
			n.expectPrimary(11)
			n.nodes[1].lacksPath, n.nodes[2].lacksPath = false, false
		}
		if n.runFor(3 * time.Second); !n.IsPrimaryFull() {
			t.Errorf("with lacksPath %t the primary is %d, expected a full relay", lacksPath, n.GetPrimary().Address.Node)
		}
	}
}

func TestStandbyInThePrimarysDomainIsSoonReplaced(t *testing.T) {
	n := newViewer(t, 3)
	n.nodes[2].isDead = true
	for !n.nodes[3].observation.IsOpen {
		n.runFor(stepDuration)
	}
	n.nodes[2].isDead = false
	if n.runFor(3500 * time.Millisecond); !n.nodes[2].isDialed || !n.nodes[2].observation.IsOpen || n.nodes[3].isDialed {
		t.Error("3.5s after its recovery, relay 2 of the other domain has not replaced relay 3 as the standby")
	}
}

func TestLossyViewerKeepsASilentStandbyBesideOneInThePrimarysDomain(t *testing.T) {
	n := newViewer(t, 3)
	n.policy.LossRate, n.nodes[2].isDead = 0.4, true
	for !n.nodes[3].observation.IsOpen {
		n.runFor(stepDuration)
	}
	n.runFor(200 * time.Millisecond)
	n.nodes[1].isDead, n.nodes[2].isDead, n.nodes[3].isDead = true, false, true
	n.runFor(700 * time.Millisecond)
	if n.expectPrimary(2); n.nodes[2].dialCount != 1 {
		t.Errorf("relay 2 was dialed %d times, expected its first connection to take over", n.nodes[2].dialCount)
	}
}
