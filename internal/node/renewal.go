package node

import (
	"context"
	"errors"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// renewAdmission returns a ticket and a session token of the current key, and relays and the cores' addresses from the current
// cluster file. It needs no gateway, so renewals go on while the control plane is down.
func (p *process) renewAdmission(identity *link.Identity) []wire.Notice {
	credentials, token := p.renewCredentials(identity)
	// This follows the uses of the key, so that a replaced key's admission never gets a ticket or token of the new one.
	if identity.KeyGeneration != p.keyGeneration.Load() {
		return nil
	}
	notices := []wire.Notice{credentials}
	for _, core := range identity.Class.Cores {
		notices[0].Cores = append(notices[0].Cores, p.getEndpoint(core))
	}
	current := p.settings.Load()
	notices[0].RevokedNodes = current.revokedNodes
	var relays []wire.Endpoint
	sample := current.topology.SampleRelays(identity.Class.ID, p.self.Region, identity.Session, wire.MaxNoticeRelayCount)
	for _, id := range current.topology.IncludeFixedRelay(sample, p.self.Region, identity.Session) {
		relays = append(relays, p.getEndpoint(id))
	}
	notices = append(notices, wire.Notice{Relays: relays})
	if token != "" {
		notices = append(notices, wire.Notice{SessionToken: token})
	}
	return notices
}

// renewCredentials returns a notice with a new ticket and password, and a session token. A relay key signs neither for a teacher
// or a moderator, who then keeps those from the gateway or from a core.
func (p *process) renewCredentials(identity *link.Identity) (credentials wire.Notice, sessionToken string) {
	ticket, err := p.secrets.Tickets.Seal(auth.Ticket{
		Identity: *identity, Expiry: p.clock.GetTime().Add(auth.TicketLifetime), Certificate: identity.Certificate,
	})
	if err != nil {
		if !errors.Is(err, auth.ErrRelayKey) {
			p.logger.Error("cannot renew a ticket", "class", identity.Class.ID, "error", err)
		}
		return wire.Notice{}, ""
	}
	token, err := p.secrets.Tickets.RenewSessionToken(identity, p.clock.GetTime())
	if err != nil || len(token) > wire.MaxSessionTokenSize {
		p.logger.Error("cannot renew a session token", "class", identity.Class.ID, "size", len(token), "error", err)
		token = ""
	}
	return wire.Notice{Ticket: ticket, Password: p.secrets.Tickets.GetICEPassword(ticket)}, token
}

// getEndpoint has no address for a node that the cluster file lacks.
func (p *process) getEndpoint(id link.NodeID) wire.Endpoint {
	current := p.settings.Load()
	node := current.nodes[id]
	if node == nil {
		return wire.Endpoint{Node: id}
	}
	address := node.GetPublicMediaAddress().String()
	endpoint := wire.Endpoint{Node: id, Domain: current.domains[id], Address: address, Fingerprint: node.Fingerprint}
	if node.SecondMediaAddress.IsValid() {
		endpoint.SecondAddress = node.SecondMediaAddress.String()
	}
	return endpoint
}

// renewAfterClockSteps calls renewAll after each forward step of the agreed time, until ctx is canceled.
func (p *process) renewAfterClockSteps(ctx context.Context, renewAll func()) error {
	for {
		select {
		case <-p.clockSteps:
			renewAll()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
