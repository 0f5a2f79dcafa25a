package node

import (
	"time"

	"zuhra.academy/classroom/internal/auth"
)

// revocationDelay lets a dismissal arrive before the transport closes its connection.
const revocationDelay = 2 * time.Second

// adoptTicketKeys ends every person's admission if next lacks the key in use. Whoever had that key may have forged any of them.
func (p *process) adoptTicketKeys(next *auth.TicketSealer) {
	if !next.AcceptsTicketsOf(p.secrets.Tickets) {
		p.logger.Warn("the ticket key in use was replaced; every person is disconnected and must join again")
		// The second increment ends the admissions that overlap AdoptKeys.
		generation := p.keyGeneration.Add(1) + 1
		defer p.keyGeneration.Add(1)
		time.AfterFunc(revocationDelay, func() { p.minKeyGeneration.Store(generation) })
	}
	p.proofKey.Store(next.GetProofKey())
	p.secrets.Tickets.AdoptKeys(next)
}
