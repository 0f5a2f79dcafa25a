package gateway

import (
	"bytes"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

func TestTicketStatusAcceptsASessionWithEitherTicket(t *testing.T) {
	f := newFixture(t)
	sealTicket := func(sealer *auth.TicketSealer, lifetime time.Duration) string {
		return requireValue(sealer.Seal(auth.Ticket{Expiry: time.Now().Add(lifetime)}))
	}
	valid, expired := sealTicket(f.config.Tickets, time.Hour), sealTicket(f.config.Tickets, -time.Second)
	foreign := sealTicket(requireValue(auth.NewTicketSealer(bytes.Repeat([]byte{1}, auth.TicketKeySize))), time.Hour)
	for request, expected := range map[api.TicketStatusRequest]bool{
		{Ticket: valid, JoinTicket: foreign}: true, {Ticket: foreign, JoinTicket: valid}: true,
		{Ticket: foreign, JoinTicket: foreign}: false, {Ticket: expired}: false,
	} {
		if status := requireValue(api.GetTicketStatus(t.Context(), []*api.Client{f.api}, request)); status.IsAccepted != expected {
			t.Errorf("for %+v, IsAccepted = %t, expected %t", request, status.IsAccepted, expected)
		}
	}
}
