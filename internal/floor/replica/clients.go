package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// clientTable tells a group's clients of the replica's role, and knows the path to each. It runs on the node's goroutine, so a
// client does not take a leader with a busy state machine for a dead one.
type clientTable struct {
	group *group
	// expiries holds each recent sender of a probe, a proposal or a committed entry. They are told of a change of role.
	expiries        map[link.Address]timeline.Instant
	forwardingPaths map[link.Address]forwardingPath
	nextExpiry      timeline.Instant
	// recipients get a reply with the role at the end of this Advance.
	recipients []link.Address
}

// announceRole spares the clients the wait for their next probe.
func (c *clientTable) announceRole(now timeline.Instant) {
	for client, expiry := range c.expiries {
		if now < expiry {
			c.recipients = append(c.recipients, client)
		}
	}
}

func (c *clientTable) sendRoles(now timeline.Instant) {
	if now >= c.nextExpiry {
		c.nextExpiry = now.Add(watchLifetime)
		maps.DeleteFunc(c.expiries, func(_ link.Address, expiry timeline.Instant) bool { return now >= expiry })
		maps.DeleteFunc(c.forwardingPaths, func(_ link.Address, path forwardingPath) bool { return now.Sub(path.usedAt) >= watchLifetime })
	}
	if len(c.recipients) == 0 {
		return
	}
	slices.SortFunc(c.recipients, func(a, b link.Address) int { return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Port, b.Port)) })
	encoder := c.newReplyEncoder(now)
	for _, to := range slices.Compact(c.recipients) {
		c.group.node.mesh.Send(encoder.encodeReply(to, &floor.Reply{}))
	}
	c.recipients = c.recipients[:0]
}

// replyEncoder is a copy of the replica's role and of the clients' paths, which any goroutine can use.
type replyEncoder struct {
	group               floor.Group
	self                link.NodeID
	term                uint64
	isLeader, hasQuorum bool
	commitAge           time.Duration
	// logEpoch is that of the state which the replies describe.
	logEpoch        link.LogEpoch
	unixSeconds     uint32
	forwardingPaths map[link.Address]forwardingPath
}

func (c *clientTable) newReplyEncoder(now timeline.Instant) replyEncoder {
	g := c.group
	encoder := replyEncoder{
		group: g.id, self: g.node.config.Self, term: g.hardState.GetTerm(), isLeader: g.election.isLeader,
		hasQuorum: g.election.hasQuorum(now), logEpoch: floor.GetLogEpoch(g.appliedTerm), unixSeconds: g.capacity.agreedUnixSeconds,
		commitAge: g.maintenance.commitProbe.getCommitAge(now, g),
	}
	if len(c.forwardingPaths) > 0 {
		encoder.forwardingPaths = maps.Clone(c.forwardingPaths)
	}
	return encoder
}

// encodeReply completes reply, and returns its first hop and its message.
func (e *replyEncoder) encodeReply(to link.Address, reply *floor.Reply) (link.Address, []byte) {
	reply.Term, reply.IsLeader, reply.HasQuorum = e.term, e.isLeader, e.hasQuorum
	reply.LogEpoch, reply.UnixSeconds, reply.CommitAge = e.logEpoch, e.unixSeconds, e.commitAge
	follower := e.forwardingPaths[to].follower
	if follower == 0 {
		return to, floor.EncodeMessage(floor.MessageReply, e.group, reply)
	}
	reply.Sender = e.self
	envelope := floor.ForwardedMessage{Client: to, Message: floor.EncodeMessage(floor.MessageReply, e.group, reply)}
	return link.Address{Node: follower}, floor.EncodeMessage(floor.MessageForwarded, e.group, &envelope)
}

// handleClientMessage reports whether a proposal or a probe was well-formed.
func (g *group) handleClientMessage(now timeline.Instant, client link.Address, message floor.Message) bool {
	if message.Kind.IsProposal() {
		g.handleProposal(now, client, message.Kind, message.Body)
	} else if !g.handleProbe(now, client, message.Body) {
		return false
	}
	g.clients.expiries[client] = now.Add(senderLifetime)
	return true
}

// handleProbe reports whether body was well-formed.
func (g *group) handleProbe(now timeline.Instant, client link.Address, body []byte) bool {
	var probe floor.Probe
	if floor.DecodeBody(body, &probe) != nil || len(probe.Watches) > 0 && g.id == floor.DirectoryGroup {
		return false
	}
	if len(probe.Watches) > 0 {
		acceptsFollower := probe.HasLostQuorum && g.recovery.isCaughtUp
		g.runOnMachine(func(now timeline.Instant) { g.service.renewWatches(now, client, probe.Watches, acceptsFollower) })
	}
	if !g.election.isLeader {
		return true
	}
	if missing := g.admission.findMissing(client, probe.OverdueBatches); len(missing) > 0 {
		encoder := g.clients.newReplyEncoder(now)
		g.node.mesh.Send(encoder.encodeReply(client, &floor.Reply{MissingBatches: missing}))
	} else if len(probe.Watches) == 0 || g.applier.isRunning {
		g.clients.recipients = append(g.clients.recipients, client)
	}
	return true
}
