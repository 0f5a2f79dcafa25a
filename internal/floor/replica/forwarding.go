package replica

import (
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// forwardingLifetime exceeds the interval of a client's probes. For that long after a client's last message through a
// follower, its direct messages may be only tests of a path that works in one direction.
const forwardingLifetime = 150 * time.Millisecond

// forwardingPath is the follower through which a leader answers a client.
type forwardingPath struct {
	follower link.NodeID
	usedAt   timeline.Instant
}

// handleForwarded carries messages between a client and a leader that a partition separates. It reports
// whether body was well-formed.
func (g *group) handleForwarded(now timeline.Instant, from link.Address, isPeer bool, body []byte) bool {
	var envelope floor.ForwardedMessage
	if floor.DecodeBody(body, &envelope) != nil {
		return false
	}
	message, err := floor.ParseMessage(envelope.Message)
	switch {
	case err == nil && isPeer && message.Kind == floor.MessageReply:
		g.node.mesh.Send(envelope.Client, envelope.Message)
		return true
	case err != nil || !message.Kind.IsProposal() && message.Kind != floor.MessageProbe:
		return false
	case isPeer:
		g.clients.forwardingPaths[envelope.Client] = forwardingPath{follower: from.Node, usedAt: now}
		return g.handleClientMessage(now, envelope.Client, message)
	case g.election.isLeader:
		return g.handleMessage(now, from, message)
	}
	if leader := link.NodeID(g.raft.BasicStatus().Lead); leader != 0 {
		g.sendMessage(leader, floor.MessageForwarded, &floor.ForwardedMessage{Client: from, Message: envelope.Message})
	}
	return true
}

// observeDirectMessage ends a forwarding path that the client no longer uses, and otherwise lets it test the direct path.
func (c *clientTable) observeDirectMessage(now timeline.Instant, from link.Address) {
	if route, isForwarded := c.forwardingPaths[from]; isForwarded && now.Sub(route.usedAt) > forwardingLifetime {
		delete(c.forwardingPaths, from)
	} else if isForwarded {
		direct := c.newReplyEncoder(now)
		direct.forwardingPaths = nil
		c.group.node.mesh.Send(direct.encodeReply(from, &floor.Reply{}))
	}
}
