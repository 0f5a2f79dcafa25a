package selection

import (
	"fmt"
	"testing"
	"time"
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
