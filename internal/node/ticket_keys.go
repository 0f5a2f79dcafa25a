package node

import "zuhra.academy/classroom/internal/auth"

// adoptTicketKeys ends every person's admission if next lacks the key in use. Whoever had that key may have forged any of them.
func (p *process) adoptTicketKeys(next *auth.TicketSealer) {
	if !next.AcceptsTicketsOf(p.secrets.Tickets) {
		p.logger.Warn("the ticket key in use was replaced; every person is disconnected and must join again")
		// The second increment ends the admissions that overlap AdoptKeys.
		p.keyGeneration.Add(1)
		defer p.keyGeneration.Add(1)
	}
	p.secrets.Tickets.AdoptKeys(next)
}
