package participant

import (
	"zuhra.academy/classroom/internal/selection"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// changeHome makes relay the cheapest candidate, and starts the move there. The primary serves until relay delivers.
func (r *routes) changeHome(now timeline.Instant, relay *wire.Endpoint) {
	r.homeDomain = relay.Domain
	r.addRelay(relay.Node, relay.Domain)
	for _, c := range r.selector.GetCandidates() {
		switch {
		case c.Tier != selection.TierTree:
		case c.Address.Node == relay.Node:
			c.Cost = costHome
		case c.Domain == relay.Domain:
			c.Cost = costNearHome
		default:
			c.Cost = costElsewhere
		}
	}
	r.selector.StartMove(now)
}
