package core

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func (h *hostedClass) addRestoringRelay(subscriber *fanout.Subscriber) {
	if subscriber.Identity.Role == link.RoleNode && subscriber.Subscription.IsSigned && subscriber.Restorer == nil {
		subscriber.Restorer = h.channel.NewRestorer()
		h.relays = append(h.relays, subscriber)
	}
}

// recoverState takes the events and pages that this core lacks without a quorum from the relays and the teacher. Without them, a core
// that has restarted with all its peers would know no speaker. It asks all of them, because any one may withhold what it claims to have.
func (h *hostedClass) recoverState(now timeline.Instant) {
	hasLostQuorum, merger := h.core.floor.HasLostQuorum(now, h.route), &h.upstream.Merger
	for _, relay := range h.relays {
		nextEvent := relay.Subscription.From.NextEvent
		isNeeded := merger.GetNextEvent() < nextEvent || !merger.GetMissingPages().IsEmpty()
		relay.Restorer.Update(&relay.Session, hasLostQuorum && isNeeded, nextEvent)
	}
	isCutOff := h.isCutOffFromQuorum(now)
	for _, p := range h.teachers {
		// The teacher can get further events at any time, from a core on the quorum's side.
		p.Restorer.Update(&p.Session, isCutOff && p.carriesMedia(), p.Subscription.From.NextEvent)
	}
	if hasLostQuorum {
		// No stamp counts as final, because a child's events do not say which are.
		state := h.channel.GetState(now)
		h.stamping.AddHead(new(wire.NewHead(state, &class.State{Epoch: state.Epoch})))
	}
}
