package participant

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// ticketCheckDelay outlasts a failover, which must cause no request to a gateway.
	ticketCheckDelay = 3 * time.Second
	// Within these limits, the interval is the time since the first check was needed, divided by ticketCheckBackoffDivisor.
	minTicketCheckInterval, maxTicketCheckInterval = 10 * time.Second, time.Minute
	ticketCheckBackoffDivisor                      = 4
	// ticketCheckSpread spreads the first checks of the viewers who lose the same nodes.
	ticketCheckSpread = 5 * time.Second
	// ticketCheckPhaseCount is prime, so that session numbers spread evenly over ticketCheckSpread.
	ticketCheckPhaseCount = 997
	// A viewer who has heard no node for isolationTimeout asks at once, spread over isolationSpread. By then it has dialed all its relays,
	// and the gateways have missed their reports. A failover of the cores does not silence the relays.
	isolationTimeout, isolationSpread = 1500 * time.Millisecond, 400 * time.Millisecond
	// refusedTicketTimeout lets a node that serves the session renew its ticket, at the end of a key rotation.
	refusedTicketTimeout = 90 * time.Second
)

// ticketChecker decides when to ask a gateway about the session. A node cannot authenticate its refusal of a ticket that it
// cannot open, so that refusal looks like an outage. And a revoked node does not report its own revocation.
type ticketChecker struct {
	// neededSince, dueAt and refusedSince are 0 while no check is needed.
	neededSince, dueAt, refusedSince timeline.Instant
	// hasAskedInIsolation is set by the check at isolationTimeout, until no check is needed.
	hasAskedInIsolation bool
	// hasRevocationNotice is set once a node has reported the revocation of the ticket key or of one of the session's cores.
	hasRevocationNotice bool
}

// needsTicketCheck relies on a revoked node reaching no quorum. A viewer who has the teacher never asks, because an outage of
// floor control would otherwise send every viewer to the gateways.
func (p *Participant) needsTicketCheck(now timeline.Instant) bool {
	confirmedAt := p.evidence.quorumAt
	if !p.isTeacher() {
		confirmedAt = max(confirmedAt, p.evidence.teacherCoreAt)
	}
	return now.Sub(confirmedAt) > time.Second || p.needsCores() && p.ticketChecker.hasRevocationNotice
}

func (p *Participant) checkTicketIfDue(now timeline.Instant) {
	c := &p.ticketChecker
	if p.config.CheckTicket == nil || !p.needsTicketCheck(now) {
		c.neededSince, c.dueAt, c.refusedSince, c.hasAskedInIsolation = 0, 0, 0, false
		return
	}
	if c.neededSince == 0 {
		c.neededSince, c.dueAt = now, now.Add(ticketCheckDelay)
		if !p.needsCores() {
			c.dueAt = c.dueAt.Add(p.getCheckPhase(ticketCheckSpread))
		}
	}
	if now >= c.dueAt {
		c.dueAt = now.Add(min(max(now.Sub(c.neededSince)/ticketCheckBackoffDivisor, minTicketCheckInterval), maxTicketCheckInterval))
		p.config.CheckTicket()
	} else if !c.hasAskedInIsolation && !p.needsCores() && p.isIsolated(now) {
		c.hasAskedInIsolation = true
		p.config.CheckTicket()
	}
}

func (p *Participant) getCheckPhase(spread time.Duration) time.Duration {
	return time.Duration(p.config.Identity.Session%ticketCheckPhaseCount) * spread / ticketCheckPhaseCount
}

// isIsolated reports whether no node has sent a datagram for isolationTimeout, and none answers a dial.
func (p *Participant) isIsolated(now timeline.Instant) bool {
	silence := now.Sub(cmp.Or(p.upstream.GetLastReceiveTime(), p.ticketChecker.neededSince))
	return silence > isolationTimeout+p.getCheckPhase(isolationSpread) &&
		!slices.ContainsFunc(p.upstream.GetSources(), func(source *stream.Source) bool { return source.Observe(now).IsAnswered })
}

// HandleTicketStatus takes a gateway's answer after Config.CheckTicket.
func (p *Participant) HandleTicketStatus(now timeline.Instant, isAccepted bool, revokedNodes []link.NodeID) {
	c := &p.ticketChecker
	p.requestUpdate()
	p.routes.revokeCores(revokedNodes)
	if isAccepted || c.neededSince == 0 {
		c.refusedSince = 0
		return
	}
	c.refusedSince = cmp.Or(c.refusedSince, now)
	if now.Sub(p.evidence.heartbeatAt) > ticketCheckDelay || now.Sub(c.refusedSince) > refusedTicketTimeout {
		p.dismissal = cmp.Or(p.dismissal, wire.DismissalRevoked)
	}
}

// HandleRelayNotice takes the wire.ChunkNotice of a gateway's answer. A session that reaches a core through a relay ignores it,
// because each further relay that a class's viewers dial has to carry that class.
func (p *Participant) HandleRelayNotice(now timeline.Instant, encoded []byte) {
	var chunk wire.Chunk
	wire.ReadChunk(new(codec.NewReader(encoded)), &chunk)
	notice, err := wire.DecodeNotice(chunk.Body)
	current := p.routes.current
	isServed := now.Sub(p.evidence.heartbeatAt) < ticketCheckDelay && current != nil && current.GetHeartbeat().Reach != wire.ReachNone &&
		!p.isIsolated(now)
	if err != nil || isServed || len(notice.Relays) == 0 || p.config.HandleRenewal == nil {
		return
	}
	p.requestUpdate()
	p.config.HandleRenewal(&wire.Notice{Relays: notice.Relays})
	p.routes.renewRelays(notice.Relays, true)
}

// RestartUnansweredDials follows a gateway's answer that has given the driver a new address.
func (p *Participant) RestartUnansweredDials(now timeline.Instant) {
	p.requestUpdate()
	for _, source := range p.routes.upstream.GetSources() {
		if !source.Observe(now).IsAnswered {
			source.RestartDial(now)
		}
	}
}
