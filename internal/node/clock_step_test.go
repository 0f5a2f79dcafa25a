package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

// newSynchronizedRelay also returns the function that gives it an agreed time which is clockError ahead of the local one.
func newSynchronizedRelay() (p *process, setAgreedTime func(clockError time.Duration)) {
	const gatewayID = 2
	p = newTestProcess(config.RoleRelay, newTestRoster(newTestNode(1, config.RoleCore, 1), newTestNode(gatewayID, config.RoleGateway, 2)))
	p.secrets, p.members = &config.Secrets{Tickets: relayKeys}, enrolment.NewFollower(&membership.Roster{})
	p.clock, p.clockSteps = &p.members.Clock, make(chan struct{}, 1)
	return p, func(clockError time.Duration) {
		reply := syncReply{UnixSeconds: uint32(time.Now().Add(clockError).Unix())}
		p.handleSyncReply(link.Address{Node: gatewayID}, membershipPort, floor.EncodeBody(&reply))
	}
}

func TestEachForwardStepOfTheAgreedTimeRenewsTheTickets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, setAgreedTime := newSynchronizedRelay()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		renewalCount := 0
		go func() { _ = p.renewAfterClockSteps(ctx, func() { renewalCount++ }) }()
		for index, step := range []struct {
			clockError    time.Duration
			expectedCount int
		}{{0, 0}, {30 * time.Second, 0}, {13 * time.Hour, 1}, {13 * time.Hour, 1}, {0, 1}, {-13 * time.Hour, 1}, {0, 2}} {
			setAgreedTime(step.clockError)
			if synctest.Wait(); renewalCount != step.expectedCount {
				t.Fatalf("step %d: renewalCount = %d, expected %d", index, renewalCount, step.expectedCount)
			}
		}
	})
}

func TestTicketOfAnOfflineClientOutlivesAStepOfTheAgreedTime(t *testing.T) {
	p, setAgreedTime := newSynchronizedRelay()
	setAgreedTime(0)
	identity := presentTicket(t, "Amina").Identity
	renewal, _ := p.renewCredentials(&identity)
	if _, err := p.openTicket(renewal.Ticket); err != nil {
		t.Fatal(err)
	}
	setAgreedTime(13 * time.Hour)
	_, err := p.openTicket(renewal.Ticket)
	knownbug.ExpectFailure(t, "K270", err)
}
