package selection

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

func TestViewerMovesToAFullRelayOnlyForALastingFaultOfThePrimary(t *testing.T) {
	setStale := func(node *fakeNode, isStale bool) {
		node.heartbeat.TeacherAge = 0
		if isStale {
			node.heartbeat.TeacherAge = time.Minute
		}
	}
	for _, test := range []struct {
		name      string
		duration  time.Duration
		setFault  func(n *fakeNetwork, isSet bool)
		mustLeave bool
	}{
		{"no path", 6 * time.Second, func(n *fakeNetwork, isSet bool) { n.nodes[1].lacksPath = isSet }, true},
		{"no teacher", 6 * time.Second, func(n *fakeNetwork, isSet bool) { setStale(n.nodes[1], isSet) }, true},
		{"briefly no path", time.Second, func(n *fakeNetwork, isSet bool) { n.nodes[1].lacksPath = isSet }, false},
		{"no path at both", 6 * time.Second, func(n *fakeNetwork, isSet bool) {
			n.nodes[1].lacksPath, n.nodes[2].lacksPath = isSet, isSet
		}, false},
		{"no teacher at both", 6 * time.Second, func(n *fakeNetwork, isSet bool) {
			setStale(n.nodes[1], isSet)
			setStale(n.nodes[2], isSet)
		}, false},
		{"own link", 4 * time.Second, func(n *fakeNetwork, isSet bool) { n.isLinkDown = isSet }, false},
	} {
		for _, isWaiting := range []bool{false, true} {
			t.Run(fmt.Sprint(test.name, ", waiting ", isWaiting), func(t *testing.T) {
				for offset := time.Duration(0); offset < pingInterval; offset += 70 * time.Millisecond {
					n := newViewer(t, 2)
					n.nodes[2].state.IsFull = true
					n.runFor(2*time.Second + offset/2)
					n.nodes[1].state.IsFull = isWaiting
					n.runFor(2*time.Second + offset)
					test.setFault(n, true)
					if n.runFor(test.duration); test.mustLeave {
						n.expectPrimary(2)
						continue
					}
					test.setFault(n, false)
					if n.runFor(5 * time.Second); n.changeCount != 0 {
						t.Fatalf("at offset %v the primary changed %d times, expected 0", offset, n.changeCount)
					}
				}
			})
		}
	}
}

func TestWaitingViewerTriesNoFullRelayForAQuorum(t *testing.T) {
	n := newViewer(t, 2)
	n.nodes[2].state.IsFull = true
	n.runFor(2 * time.Second)
	n.nodes[1].state.IsFull, n.nodes[1].heartbeat.HasQuorum = true, false
	if n.runFor(5 * time.Second); n.trialCount != 0 || n.GetRequestParent().Address.Node != 2 {
		t.Errorf("%d steps had a trial and node %d takes the requests, expected 0 and 2", n.trialCount, n.GetRequestParent().Address.Node)
	}
}

func newViewerWithFullStandbys(t *testing.T) *fakeNetwork {
	n := newViewer(t, 3)
	n.nodes[2].state.IsFull, n.nodes[3].state.IsFull = true, true
	n.runFor(2 * time.Second)
	return n
}

// setPathDelay delays the node's heartbeats as a slow link from the cores does, of which wire.TransitAllowance is not reported.
func (n *fakeNode) setPathDelay(delay time.Duration) {
	n.lag, n.heartbeat.TeacherAge = delay, max(delay-300*time.Millisecond, 0)
}

func TestViewerLeavesASlowRelayForAFullOneOnlyIfItsAudioCannotPlay(t *testing.T) {
	for delay, mustLeave := range map[time.Duration]bool{
		450 * time.Millisecond: false, 700 * time.Millisecond: false, 900 * time.Millisecond: false,
		1100 * time.Millisecond: true, 1250 * time.Millisecond: true, 1500 * time.Millisecond: true,
	} {
		n := newViewerWithFullStandbys(t)
		n.nodes[1].setPathDelay(delay)
		if n.runFor(20 * time.Second); (n.changeCount != 0) != mustLeave {
			t.Errorf("with a delay of %v the primary changed %d times, expected a change: %t", delay, n.changeCount, mustLeave)
		}
	}
}

func TestWaitingViewerMovesToASlowRelayWhoseAudioCanPlay(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{
		450 * time.Millisecond: 1, 700 * time.Millisecond: 1, 900 * time.Millisecond: 1, 1100 * time.Millisecond: 0,
	} {
		n := newViewer(t, 2)
		n.nodes[2].setPathDelay(delay)
		n.runFor(2 * time.Second)
		n.nodes[1].state.IsFull = true
		var err error
		if n.runFor(20 * time.Second); n.changeCount != expectedCount {
			err = fmt.Errorf("with a delay of %v the primary changed %d times, expected %d", delay, n.changeCount, expectedCount)
		}
		if delay == 900*time.Millisecond && n.changeCount <= expectedCount {
			knownbug.ExpectFailure(t, "K333", err)
		} else if err != nil {
			t.Error(err)
		}
	}
}

func TestWaitingViewerKeepsItsPositionWhileAFreeRelayLosesTheTeacher(t *testing.T) {
	for offset := time.Duration(0); offset < pingInterval; offset += 70 * time.Millisecond {
		n := newViewer(t, 2)
		n.runFor(offset)
		for n.nodes[2].heartbeat.TeacherAge < 5*time.Second {
			n.nodes[2].heartbeat.TeacherAge += stepDuration
			n.nodes[1].state.IsFull = n.nodes[2].received.IsStale()
			n.runFor(stepDuration)
		}
		if n.changeCount != 0 {
			t.Errorf("at offset %v the primary changed %d times, expected 0", offset, n.changeCount)
		}
	}
}

func TestWaitingViewerReturnsOnceItsFormerRelayRecovers(t *testing.T) {
	for name, setFault := range map[string]func(node *fakeNode, isSet bool){
		"no path": func(node *fakeNode, isSet bool) { node.lacksPath = isSet },
		"no teacher": func(node *fakeNode, isSet bool) {
			node.heartbeat.TeacherAge = 0
			if isSet {
				node.heartbeat.TeacherAge = time.Minute
			}
		},
	} {
		for _, duration := range []time.Duration{4 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(name, " for ", duration), func(t *testing.T) {
				n := newViewerWithFullStandbys(t)
				setFault(n.nodes[1], true)
				if n.runFor(duration); !n.IsPrimaryFull() {
					t.Fatalf("the primary is %d, expected a full relay", n.GetPrimary().Address.Node)
				}
				setFault(n.nodes[1], false)
				n.runFor(pingInterval + 200*time.Millisecond)
				n.expectPrimary(1)
				if n.runFor(5 * time.Second); n.nodes[1].dialCount != 1 || len(n.GetParents()) != 2 {
					t.Errorf("relay 1 has %d dials and the viewer %d parents, expected 1 and 2", n.nodes[1].dialCount, len(n.GetParents()))
				}
			})
		}
	}
}

func TestWaitingViewerClosesAFormerRelayThatDrains(t *testing.T) {
	n := newViewerWithFullStandbys(t)
	n.nodes[1].lacksPath = true
	n.runFor(5 * time.Second)
	n.nodes[1].state.IsDraining = true
	if n.runFor(2 * pingInterval); !n.IsPrimaryFull() || n.nodes[1].isDialed {
		t.Errorf("IsPrimaryFull is %t and relay 1 has isDialed %t, expected true and false", n.IsPrimaryFull(), n.nodes[1].isDialed)
	}
}

func TestViewerIgnoresAFullRelaysLateHeartbeatFromBeforeASharedFault(t *testing.T) {
	const answerDelay = 2300 * time.Millisecond
	n := newViewer(t, 2)
	standby := n.nodes[2]
	standby.state.IsFull = true
	for n.runFor(2 * time.Second); n.now.Sub(standby.heardAt) != 200*time.Millisecond; {
		n.runFor(stepDuration)
	}
	n.nodes[1].lacksPath, standby.isDead = true, true
	n.runFor(answerDelay)
	standby.isDead, standby.lag = false, answerDelay
	n.runFor(stepDuration)
	standby.lacksPath = true
	if n.runFor(5 * time.Second); n.changeCount != 0 {
		t.Errorf("the primary changed %d times, expected 0", n.changeCount)
	}
}

func TestPrimaryThatMissesHeartbeatsBeforeItIsFullIsNotDown(t *testing.T) {
	n := newViewerWithFullStandbys(t)
	n.nodes[1].lacksPath = true
	n.runFor(500 * time.Millisecond)
	n.nodes[1].state.IsFull = true
	if n.runFor(100 * time.Millisecond); !n.IsPrimaryFull() {
		t.Errorf("the primary has the defects %b, expected isFull without isDown", n.GetPrimary().defects)
	}
}

// newJoiner returns a viewer who is about to dial the first of three relays.
func newJoiner(t *testing.T) *fakeNetwork {
	n := newNetwork(t, Config{TreeParentCount: 2})
	for node := link.NodeID(1); node <= 3; node++ {
		n.addNode(Candidate{Address: link.Address{Node: node}})
	}
	return n
}

func TestViewerWithTheMinimalServiceDialsOnlyWhenItIsAskedToMove(t *testing.T) {
	n := newJoiner(t)
	n.nodes[1].state.IsOverloaded, n.policy.HasMinimalService = true, true
	n.runFor(2 * time.Minute)
	if dialCount := n.nodes[2].dialCount + n.nodes[3].dialCount; dialCount != 0 {
		t.Errorf("the other relays were dialed %d times, expected 0", dialCount)
	}
	n.StartMove(n.now)
	if n.runFor(2 * time.Second); n.GetPrimary().Address.Node == 1 {
		t.Error("the primary is still relay 1 after StartMove")
	}
}

func TestJoinerWaitsInOneRelaysQueue(t *testing.T) {
	n := newJoiner(t)
	for _, node := range n.nodes {
		node.handshakeDuration = 2500 * time.Millisecond
	}
	if n.runFor(2 * time.Second); len(n.GetParents()) != 1 || n.nodes[2].dialCount+n.nodes[3].dialCount != 1 {
		t.Errorf("%d dials are left after %d and %d of the other relays, expected 1 after one in all",
			len(n.GetParents()), n.nodes[2].dialCount, n.nodes[3].dialCount)
	}
}
