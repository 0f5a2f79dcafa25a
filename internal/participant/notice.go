package participant

import (
	"slices"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// handleNotice ends the session at the next Advance, or passes a renewal to the driver. The renewed
// relays follow those of the join, which the gateway chose by their load.
func (p *Participant) handleNotice(now timeline.Instant, notice *wire.Notice) {
	if notice.Dismissal != 0 {
		p.dismissal = notice.Dismissal
		return
	}
	if notice.Generation > p.routes.generation {
		p.routes.changeCores(now, notice)
	}
	if p.config.HandleRenewal == nil {
		return
	}
	p.config.HandleRenewal(notice)
	if relays := &p.routes.relays; len(notice.Relays) > 0 {
		// Earlier renewals are forgotten unless they are in use, which bounds the list.
		relays.candidates = slices.DeleteFunc(relays.candidates, func(c candidate) bool {
			return !slices.Contains(p.config.Relays, c.node) && relays.findSource(c.node) == nil
		})
		for _, relay := range notice.Relays {
			relays.addCandidate(relay.Node)
		}
	}
}
