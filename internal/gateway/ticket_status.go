package gateway

import (
	"context"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
)

// getTicketStatus needs neither floor control nor a token, which may have expired since the join.
func (g *Gateway) getTicketStatus(_ context.Context, request api.TicketStatusRequest) (status api.TicketStatus, _ error) {
	if request.Ticket == "" {
		return status, newError(http.StatusBadRequest, api.CodeInvalidRequest, `field "ticket" is required`)
	}
	status.IsAccepted = slices.ContainsFunc([]string{request.Ticket, request.JoinTicket}, func(sealed string) bool {
		_, err := g.config.Tickets.Open(sealed, time.Now())
		return err == nil
	})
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
	}
	return status, nil
}

// hasLostJoinKey reports whether this gateway admitted the session with the key of its newest ticket, and has since restarted
// with a key file that does not mention that key.
func (g *Gateway) hasLostJoinKey(request *api.TicketStatusRequest) bool {
	return link.NodeID(request.Session) == g.config.Self.ID && auth.HaveSameKeyID(request.Ticket, request.JoinTicket) &&
		!g.config.Tickets.HasHadKeyOf(request.JoinTicket)
}
