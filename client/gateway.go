package client

import (
	"context"
	"errors"
	"strings"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

// callGateway runs call with the person's token and, if that has expired, with the session token. Either can outlast the other.
func (c *Client) callGateway(ctx context.Context, call func(gateway *api.Client) error) error {
	switch phase, _ := c.watchPhase(); {
	case c.gateways == nil:
		return ErrNoGateway
	case phase == PhaseEnded:
		return ErrClassEnded
	}
	gateway := *api.SelectGateway(ctx, c.gateways)
	gateway.TeacherSession = c.GetIdentity().Session
	err := call(&gateway)
	if refusal, isRefusal := errors.AsType[*GatewayError](err); isRefusal && refusal.Code == api.CodeInvalidToken && c.sessionToken != "" {
		gateway.AdminToken, err = callForValue(c, func(Instant) string {
			return strings.Join([]string{c.sessionToken, c.rejoin.reply.Ticket, c.rejoin.reply.ICEPassword}, auth.TicketSeparator)
		})
		if err != nil {
			return err
		}
		return call(&gateway)
	}
	return err
}
