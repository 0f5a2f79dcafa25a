package transport

import (
	"fmt"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// dialInProcess connects c to a worker of the same server. Each half belongs to its own loop, and
// they talk through the inboxes, whose order puts each HandleOpen before the first datagram.
func (l *Loop) dialInProcess(c *connection, workerIndex int, route link.ClassRoute) error {
	if workerIndex >= len(l.server.loops) {
		return fmt.Errorf("worker index %d is not below the worker count %d", workerIndex, len(l.server.loops))
	}
	target := l.server.loops[workerIndex]
	peer := &connection{loop: target, kind: kindInProcess, peer: c}
	c.kind, c.peer = kindInProcess, peer
	identity := &link.Identity{Class: route, Role: link.RoleNode, Node: l.server.config.Node}
	l.enqueue(&item{kind: itemControl, connection: c, task: func(timeline.Instant) { l.openConnection(c, nil) }}, nil)
	isQueued := target.enqueueControl(func(timeline.Instant) {
		target.addConnection(target.acceptor, peer)
		target.openConnection(peer, identity)
	})
	if !isQueued {
		return ErrStopped
	}
	return nil
}

func closeInProcessPeer(c *connection) {
	peer := c.peer
	peer.loop.enqueueControl(func(timeline.Instant) { peer.loop.closeConnection(peer, notifyMachine) })
}
