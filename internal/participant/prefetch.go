package participant

import (
	"time"

	"zuhra.academy/classroom/internal/cpu/prefetch"
)

// ListHotMemory adds what a viewer touches in the next duration, for a driver that runs thousands of participants.
func (p *Participant) ListHotMemory(list *prefetch.List, duration time.Duration) {
	prefetch.AddValue(list, p)
	for _, parent := range p.routes.selector.GetParents() {
		prefetch.AddValue(list, parent)
		prefetch.AddValue(list, parent.Candidate)
	}
	p.upstream.ListHotMemory(list)
	p.player.ListHotMemory(list, duration)
}
