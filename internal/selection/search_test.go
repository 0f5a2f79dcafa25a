package selection

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

func TestSearchForARelayDoesNotWaitForTheCores(t *testing.T) {
	for name, handshakeDuration := range map[string]time.Duration{"open": 3 * roundTripTime, "in the handshake": 4 * time.Second} {
		t.Run(name, func(t *testing.T) {
			n := newViewer(t, 3)
			n.addCores()
			for node := link.NodeID(11); node <= 13; node++ {
				n.nodes[node].handshakeDuration = handshakeDuration
			}
			n.nodes[1].isDead, n.nodes[2].isDead = true, true
			for end := n.now.Add(900 * time.Millisecond); n.now < end; {
				n.now = n.now.Add(stepDuration)
				for _, parent := range n.GetParents() {
					// A core answers the pings of the audience, but sends it no media.
					isActive := parent.Tier == TierTree && (parent == n.GetPrimary() || parent == n.GetTrial())
					parent.Connection.(*fakeNode).advance(n.now, isActive)
				}
				n.Update(n.now, n.policy)
			}
			if !n.nodes[3].isDialed {
				t.Errorf("relay 3 is not dialed after 900 ms, in state %d", n.GetState())
			}
		})
	}
}
