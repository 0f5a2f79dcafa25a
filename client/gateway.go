package client

import (
	"cmp"
	"context"
	"errors"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/credential"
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
	identity := c.GetIdentity()
	gateway.TeacherSession, gateway.IsTablet = identity.Session, identity.Role == credential.RoleTablet
	err := call(&gateway)
	if refusal, isRefusal := errors.AsType[*GatewayError](err); isRefusal && refusal.Code == api.CodeInvalidToken {
		token, closeErr := callForValue(c, func(Instant) string { return c.rejoin.reply.SessionToken })
		if token == "" {
			return cmp.Or(closeErr, err)
		}
		gateway.AdminToken = token
		return call(&gateway)
	}
	return err
}
