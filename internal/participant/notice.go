package participant

import (
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// handleNotice ends the session at the next Advance, or passes a renewal to the driver.
func (p *Participant) handleNotice(_ timeline.Instant, notice *wire.Notice) {
	if notice.Dismissal != 0 {
		p.dismissal = notice.Dismissal
	} else if p.dismissal != 0 {
		// A renewal would replace the dismissal's ticket.
		return
	}
	if notice.Generation > p.routes.generation {
		p.routes.changeCores(notice)
	}
	p.routes.updateRevokedCores(notice.Cores)
	if p.config.HandleRenewal == nil {
		return
	}
	p.config.HandleRenewal(notice)
	if len(notice.Relays) > 0 {
		p.routes.renewRelays(notice.Relays)
	}
}
