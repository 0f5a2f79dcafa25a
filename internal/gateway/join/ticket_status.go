package join

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// GetTicketStatus needs neither floor control nor a token, which may have expired since the join.
func (s *Service) GetTicketStatus(_ context.Context, request api.TicketStatusRequest) (status api.TicketStatus, _ error) {
	if request.Ticket == "" {
		return status, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, `field "ticket" is required`)
	}
	var hasExpired bool
	status.IsAccepted = slices.ContainsFunc([]string{request.Ticket, request.JoinTicket}, func(sealed string) bool {
		_, err := s.tokens.Tickets.Open(sealed, s.store.Clock.GetTime())
		hasExpired = hasExpired || errors.Is(err, auth.ErrTicketExpired)
		return err == nil
	})
	if !status.IsAccepted && hasExpired && !s.store.Clock.IsSet() {
		return status, httpapi.NewError(http.StatusServiceUnavailable, api.CodeUnavailable,
			"the ticket has expired by this gateway's clock, which floor control has not confirmed; ask another")
	}
	if !status.IsAccepted && !s.tokens.Tickets.HasHadKeyOf(request.Ticket) && !s.hasLostJoinKey(&request) {
		return status, httpapi.NewError(http.StatusServiceUnavailable, api.CodeUnavailable,
			"this gateway has never had the ticket's key, and may have missed a reload; ask another")
	}
	if s.getRevokedNodes != nil {
		status.RevokedNodes = s.getRevokedNodes()
	}
	if status.IsAccepted {
		status.Addresses = make(map[link.NodeID]netip.AddrPort)
		for _, endpoint := range s.fleet.GetEndpoints(request.Nodes) {
			status.Addresses[endpoint.Node] = endpoint.Address
		}
		status.RelayNotice = wire.AppendNotice(nil, &wire.Notice{Relays: s.sampleRelays(request.Nodes)})
	}
	return status, nil
}

// sampleRelays omits the addresses of knownNodes, because a renewal's address replaces the client's, which can be newer.
func (s *Service) sampleRelays(knownNodes []link.NodeID) (relays []wire.Endpoint) {
	sample := s.fleet.SampleLiveRelays(rand.Uint64(), wire.MaxNoticeRelayCount)
	for _, endpoint := range s.fleet.GetEndpoints(sample) {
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
func (s *Service) hasLostJoinKey(request *api.TicketStatusRequest) bool {
	return link.NodeID(request.Session) == s.fleet.Self.ID && auth.HaveSameKeyID(request.Ticket, request.JoinTicket) &&
		!s.tokens.Tickets.HasHadKeyOf(request.JoinTicket)
}
