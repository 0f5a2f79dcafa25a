package actor

import (
	"slices"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// observedNetwork lists a participant's connections, so that cohorts do not rest on its statistics.
type observedNetwork struct {
	link.Network
	connections []connection
	// The recorder has yet to learn of newDialCount dials, and of newHandshakeCount that a node has answered.
	newDialCount, newHandshakeCount int
}

type connection struct {
	id                 link.ConnID
	node               link.NodeID
	isAnswered, isOpen bool
}

func (n *observedNetwork) Dial(target link.Address, route link.ClassRoute) link.ConnID {
	id := n.Network.Dial(target, route)
	n.connections = append(n.connections, connection{id: id, node: target.Node})
	n.newDialCount++
	return id
}

func (n *observedNetwork) IsAnswered(id link.ConnID) bool {
	isAnswered := n.Network.IsAnswered(id)
	if isAnswered {
		n.markAnswered(id)
	}
	return isAnswered
}

func (n *observedNetwork) SetStandbyDials(isStandby bool) { link.SetStandbyDials(n.Network, isStandby) }

// markAnswered returns the connection id, or nil if it is not listed.
func (n *observedNetwork) markAnswered(id link.ConnID) *connection {
	index := slices.IndexFunc(n.connections, func(c connection) bool { return c.id == id })
	if index < 0 {
		return nil
	}
	c := &n.connections[index]
	if !c.isAnswered {
		c.isAnswered = true
		n.newHandshakeCount++
	}
	return c
}

// reportDials passes the dials and handshakes since its last call to recorder. now is the true time.
func (n *observedNetwork) reportDials(now timeline.Instant, recorder *check.Recorder) {
	for ; n.newDialCount > 0; n.newDialCount-- {
		recorder.RecordDial(now)
	}
	for ; n.newHandshakeCount > 0; n.newHandshakeCount-- {
		recorder.RecordHandshake(now)
	}
}

func (n *observedNetwork) Close(id link.ConnID) {
	n.removeConnection(id)
	n.Network.Close(id)
}

func (n *observedNetwork) markOpen(id link.ConnID) {
	if c := n.markAnswered(id); c != nil {
		c.isOpen = true
	}
}

func (n *observedNetwork) removeConnection(id link.ConnID) {
	n.connections = slices.DeleteFunc(n.connections, func(c connection) bool { return c.id == id })
}

// findOtherNode returns the far end of the newest open connection to a node outside excluded, or 0.
func (n *observedNetwork) findOtherNode(excluded ...link.NodeID) link.NodeID {
	for _, c := range slices.Backward(n.connections) {
		if c.isOpen && !slices.Contains(excluded, c.node) {
			return c.node
		}
	}
	return 0
}
