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
	for request, expected := range map[*api.TicketStatusRequest]bool{
		{Ticket: valid, JoinTicket: foreign}: true, {Ticket: foreign, JoinTicket: valid}: true,
		{Ticket: foreign, JoinTicket: foreign, Session: 1<<16 | uint64(f.config.Self.ID)}: false, {Ticket: expired}: false,
	} {
		if status := requireValue(api.GetTicketStatus(t.Context(), []*api.Client{f.api}, *request)); status.IsAccepted != expected {
			t.Errorf("for %+v, IsAccepted = %t, expected %t", request, status.IsAccepted, expected)
		}
	}
}

func TestGatewayRefusesOnlyATicketWhoseKeyItHasHad(t *testing.T) {
	stale, current := newFixture(t), newFixture(t)
	replaceKey := func(fill byte) {
		current.config.Tickets.AdoptKeys(requireValue(auth.NewTicketSealer(bytes.Repeat([]byte{fill}, auth.TicketKeySize))))
	}
	replaceKey(1)
	ticket := requireValue(current.config.Tickets.Seal(auth.Ticket{Expiry: time.Now().Add(time.Hour)}))
	request := api.TicketStatusRequest{Ticket: ticket, JoinTicket: ticket}
	for _, expected := range []bool{true, false} {
		status, err := api.GetTicketStatus(t.Context(), []*api.Client{stale.api, current.api}, request)
		if err != nil || status.IsAccepted != expected {
			t.Errorf("IsAccepted = %t with error %v, expected %t", status.IsAccepted, err, expected)
		}
		replaceKey(2)
	}
}

func TestGatewayThatRestartedBetweenTwoRotationsEndsNoValidSession(t *testing.T) {
	restarted, current := newFixture(t), newFixture(t)
	sealTicket := func(fill byte) string {
		current.config.Tickets.AdoptKeys(requireValue(auth.NewTicketSealer(bytes.Repeat([]byte{fill}, auth.TicketKeySize))))
		return requireValue(current.config.Tickets.Seal(auth.Ticket{Expiry: time.Now().Add(time.Hour)}))
	}
	request := api.TicketStatusRequest{JoinTicket: sealTicket(1), Ticket: sealTicket(2), Session: 1<<16 | uint64(restarted.config.Self.ID)}
	if !requireValue(api.GetTicketStatus(t.Context(), []*api.Client{restarted.api, current.api}, request)).IsAccepted {
		t.Error("a ticket of the current key is refused")
	}
}
