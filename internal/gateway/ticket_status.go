package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// getTicketStatus needs neither floor control nor a token, which may have expired since the join.
func (g *Gateway) getTicketStatus(_ context.Context, request api.TicketStatusRequest) (status api.TicketStatus, _ error) {
	if request.Ticket == "" {
		return status, newError(http.StatusBadRequest, api.CodeInvalidRequest, `field "ticket" is required`)
	}
	var hasExpired bool
	status.IsAccepted = slices.ContainsFunc([]string{request.Ticket, request.JoinTicket}, func(sealed string) bool {
		_, err := g.config.Tickets.Open(sealed, g.config.Clock.GetTime())
		hasExpired = hasExpired || errors.Is(err, auth.ErrTicketExpired)
		return err == nil
	})
	if !status.IsAccepted && hasExpired && !g.config.Clock.IsSet() {
		return status, newError(http.StatusServiceUnavailable, api.CodeUnavailable,
			"the ticket has expired by this gateway's clock, which floor control has not confirmed; ask another")
	}
	if !status.IsAccepted && !g.config.Tickets.HasHadKeyOf(request.Ticket) && !g.hasLostJoinKey(&request) {
		return status, newError(http.StatusServiceUnavailable, api.CodeUnavailable,
			"this gateway has never had the ticket's key, and may have missed a reload; ask another")
	}
	if g.config.GetRevokedNodes != nil {
		status.RevokedNodes = g.config.GetRevokedNodes()
	}
	if status.IsAccepted {
		status.Addresses = make(map[link.NodeID]netip.AddrPort)
		for _, endpoint := range g.getEndpoints(request.Nodes) {
			status.Addresses[endpoint.Node] = endpoint.Address
		}
		status.RelayNotice = wire.AppendNotice(nil, &wire.Notice{Relays: g.sampleRelays(request.Nodes)})
	}
	return status, nil
}

// sampleRelays omits the addresses of knownNodes, because a renewal's address replaces the client's, which can be newer.
func (g *Gateway) sampleRelays(knownNodes []link.NodeID) (relays []wire.Endpoint) {
	g.mutex.Lock()
	sample := g.balancer.SampleLiveRelays(g.readClock(), rand.Uint64(), wire.MaxNoticeRelayCount)
	g.mutex.Unlock()
	for _, endpoint := range g.getEndpoints(sample) {
		relay := wire.Endpoint{Node: endpoint.Node, Domain: endpoint.Domain, Fingerprint: endpoint.Fingerprint}
		if !slices.Contains(knownNodes, endpoint.Node) {
			relay.Address = endpoint.Address.String()
			if endpoint.SecondAddress.IsValid() {
				relay.SecondAddress = endpoint.SecondAddress.String()
			}
		}
		relays = append(relays, relay)
	}
	return relays
}

// hasLostJoinKey reports whether this gateway admitted the session with the key of its newest ticket, and has since restarted
// with a key file that does not mention that key.
func (g *Gateway) hasLostJoinKey(request *api.TicketStatusRequest) bool {
	return link.NodeID(request.Session) == g.config.Self.ID && auth.HaveSameKeyID(request.Ticket, request.JoinTicket) &&
		!g.config.Tickets.HasHadKeyOf(request.JoinTicket)
}
