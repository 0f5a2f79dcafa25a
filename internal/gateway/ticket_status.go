package gateway

import (
	"context"
	"net/http"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/api"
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
	if g.config.GetRevokedNodes != nil {
		status.RevokedNodes = g.config.GetRevokedNodes()
	}
	return status, nil
}
