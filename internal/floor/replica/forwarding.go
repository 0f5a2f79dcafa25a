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
	case err != nil || message.Kind != floor.MessageProposal && message.Kind != floor.MessageProbe:
		return false
	case isPeer:
		g.service.forwardingPaths[envelope.Client] = forwardingPath{follower: from.Node, usedAt: now}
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
func (s *service) observeDirectMessage(now timeline.Instant, from link.Address) {
	if route, isForwarded := s.forwardingPaths[from]; isForwarded && now.Sub(route.usedAt) > forwardingLifetime {
		delete(s.forwardingPaths, from)
	} else if isForwarded {
		var reply floor.Reply
		s.describeRole(now, &reply)
		s.group.node.mesh.Send(from, floor.EncodeMessage(floor.MessageReply, s.group.id, &reply))
	}
}

func (s *service) describeRole(now timeline.Instant, reply *floor.Reply) {
	g := s.group
	reply.Term, reply.IsLeader, reply.HasQuorum = g.hardState.GetTerm(), g.election.isLeader, g.election.hasQuorum(now)
	reply.LogEpoch, reply.UnixSeconds = floor.GetLogEpoch(g.appliedTerm), g.capacity.agreedUnixSeconds
}

// addressReply completes reply, and returns the function that encodes it for its first hop. That function uses
// no state of the node.
func (s *service) addressReply(now timeline.Instant, to link.Address, reply *floor.Reply) (encode func() (link.Address, []byte)) {
	s.describeRole(now, reply)
	group, route := s.group.id, s.forwardingPaths[to]
	if route.follower == 0 {
		return func() (link.Address, []byte) { return to, floor.EncodeMessage(floor.MessageReply, group, reply) }
	}
	reply.Sender = s.group.node.config.Self
	return func() (link.Address, []byte) {
		envelope := floor.ForwardedMessage{Client: to, Message: floor.EncodeMessage(floor.MessageReply, group, reply)}
		return link.Address{Node: route.follower}, floor.EncodeMessage(floor.MessageForwarded, group, &envelope)
	}
}
