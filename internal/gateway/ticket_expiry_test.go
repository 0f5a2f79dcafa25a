package gateway

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/link"
)

func TestGatewayDeclaresATicketExpiredOnlyByTheAgreedTime(t *testing.T) {
	config := newFixture(t).config
	config.Clock = &enrolment.Clock{}
	g, agreedTime := New(config), time.Now().Add(-13*time.Hour)
	ticket := auth.Ticket{Identity: link.Identity{Role: link.RoleStudent}, Expiry: agreedTime.Add(auth.TicketLifetime)}
	request := api.TicketStatusRequest{Ticket: requireValue(config.Tickets.Seal(ticket))}
	if _, err := g.Joins.GetTicketStatus(t.Context(), request); getErrorCode(err) != api.CodeUnavailable {
		t.Errorf("without the agreed time, error = %v, expected %s", err, api.CodeUnavailable)
	}
	for _, expected := range []bool{true, false} {
		config.Clock.SetAgreedTime(uint32(agreedTime.Unix()))
		if status, err := g.Joins.GetTicketStatus(t.Context(), request); err != nil || status.IsAccepted != expected {
			t.Errorf("at %v, IsAccepted = %t and error = %v, expected %t", agreedTime, status.IsAccepted, err, expected)
		}
		agreedTime = time.Now()
	}
}

func TestOnlySessionTokensFollowTheAgreedTime(t *testing.T) {
	for _, offset := range []time.Duration{-2 * auth.SessionTokenLifetime, 2 * auth.SessionTokenLifetime} {
		config := newFixture(t).config
		g, agreedTime := New(config), time.Now().Add(offset)
		config.Clock.SetAgreedTime(uint32(agreedTime.Unix()))
		identity := &link.Identity{Role: link.RoleTeacher, User: "teacher", Class: link.ClassRoute{ID: 1}}
		claims := auth.Claims{Class: "physics", Role: auth.RoleTeacher, User: "teacher", Expiry: time.Now().Add(time.Hour)}
		for name, token := range map[string]string{
			"issued":   requireValue(g.Tokens.IssueSessionToken(claims, 1)),
			"renewed":  requireValue(config.Tickets.RenewSessionToken(identity, agreedTime)),
			"expired":  requireValue(config.Tickets.RenewSessionToken(identity, agreedTime.Add(-auth.SessionTokenLifetime-time.Hour))),
			"ordinary": requireValue(config.Tickets.SignToken(claims)),
		} {
			if _, err := g.Tokens.VerifyToken(t.Context(), token); (err != nil) != (name == "expired") {
				t.Errorf("with the agreed time %v ahead, the %s token has the error %v", offset, name, err)
			}
		}
	}
}
