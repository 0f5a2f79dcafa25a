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
	if _, err := g.getTicketStatus(t.Context(), request); getErrorCode(err) != api.CodeUnavailable {
		t.Errorf("without the agreed time, error = %v, expected %s", err, api.CodeUnavailable)
	}
	for _, expected := range []bool{true, false} {
		config.Clock.SetAgreedTime(uint32(agreedTime.Unix()))
		if status, err := g.getTicketStatus(t.Context(), request); err != nil || status.IsAccepted != expected {
			t.Errorf("at %v, IsAccepted = %t and error = %v, expected %t", agreedTime, status.IsAccepted, err, expected)
		}
		agreedTime = time.Now()
	}
}
