package actor

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
)

// observedNetwork lists a participant's connections, so that cohorts do not rest on its statistics.
type observedNetwork struct {
	link.Network
	connections []connection
}

type connection struct {
	id     link.ConnID
	node   link.NodeID
	isOpen bool
}

func (n *observedNetwork) Dial(target link.Address, route link.ClassRoute) link.ConnID {
	id := n.Network.Dial(target, route)
	n.connections = append(n.connections, connection{id: id, node: target.Node})
	return id
}

func (n *observedNetwork) Close(id link.ConnID) {
	n.removeConnection(id)
	n.Network.Close(id)
}

func (n *observedNetwork) markOpen(id link.ConnID) {
	if index := slices.IndexFunc(n.connections, func(c connection) bool { return c.id == id }); index >= 0 {
		n.connections[index].isOpen = true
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
