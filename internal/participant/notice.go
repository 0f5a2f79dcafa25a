package participant

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// handleNotice ends the session at the next Advance, or passes a renewal to the driver. The renewed
// relays follow those of the join, which the gateway chose by their load.
func (p *Participant) handleNotice(_ timeline.Instant, notice *wire.Notice) {
	if notice.Dismissal != 0 {
		p.dismissal = notice.Dismissal
		return
	}
	if p.config.HandleRenewal == nil {
		return
	}
	p.config.HandleRenewal(notice)
	if len(notice.Relays) == 0 {
		return
	}
	var candidates []link.Address
	for _, node := range p.config.Relays {
		candidates = append(candidates, link.Address{Node: node})
	}
	for _, relay := range notice.Relays {
		if !slices.Contains(p.config.Relays, relay.Node) {
			candidates = append(candidates, link.Address{Node: relay.Node})
		}
	}
	for _, source := range p.routes.relays {
		source.SetCandidates(candidates)
	}
}
