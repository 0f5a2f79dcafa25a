package relay

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// silentNetwork records the nodes that are dialed, none of which answers.
type silentNetwork struct {
	isDialed map[link.NodeID]bool
	lastConn link.ConnID
}

func (n *silentNetwork) Dial(target link.Address, _ link.ClassRoute) link.ConnID {
	n.isDialed[target.Node] = true
	n.lastConn++
	return n.lastConn
}
func (n *silentNetwork) IsAnswered(link.ConnID) bool { return false }
func (n *silentNetwork) Send(link.ConnID, [][]byte)  {}
func (n *silentNetwork) Close(link.ConnID)           {}

func TestRunningClassFallsBackToAnAddedRelay(t *testing.T) {
	const core, added link.NodeID = 1, 9
	network, parents := &silentNetwork{isDialed: make(map[link.NodeID]bool), lastConn: parentConn}, []link.NodeID{core}
	worker := NewWorker(Config{WorkerCount: 1, GetParents: func(link.ClassRoute) []link.NodeID { return parents }}, network, nil)
	now := timeline.Instant(100e6)
	worker.HandleOpen(now, 1, &link.Identity{Class: link.ClassRoute{ID: 1, Cores: link.Cores{core}}, Role: link.RoleNode, Node: 5})
	worker.Advance(now)
	parents = []link.NodeID{core, added}
	worker.RenewAll(now)
	for end := now.Add(3 * time.Second); now < end; now = now.Add(10 * time.Millisecond) {
		worker.Advance(now)
	}
	if !network.isDialed[added] {
		t.Errorf("the worker has dialed %v, expected node %d too", network.isDialed, added)
	}
}

func TestOnlyAnUnreachableRelayThatIsStillAMemberIsALead(t *testing.T) {
	const departed, unreachable link.NodeID = 8, 9
	config := Config{
		WorkerCount: 1, GetParents: func(link.ClassRoute) []link.NodeID { return nil },
		HasRelayDeparted: func(node link.NodeID) bool { return node == departed },
	}
	now := timeline.Instant(100e6)
	served := NewWorker(config, &silentNetwork{isDialed: map[link.NodeID]bool{}}, silentMesh{}).joinClass(now, link.ClassRoute{ID: 1})
	for node, expected := range map[link.NodeID]bool{departed: false, unreachable: true} {
		served.isLead(now, node, 1)
		if clear(served.search.listed); served.isLead(now.Add(leadDelay), node, 1) != expected {
			t.Errorf("relay %d is a lead: %t, expected %t", node, !expected, expected)
		}
	}
}

type silentMesh struct{}

func (silentMesh) Send(link.Address, []byte) {}
