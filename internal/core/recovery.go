package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// relayTimeout outlasts the interval between the pings of an idle relay.
const relayTimeout = 1500 * time.Millisecond

// relayRecovery fetches, while floor control has no quorum, the events that only a relay still has. Without them, a core
// that has restarted with all its peers would know no speaker.
type relayRecovery struct {
	// relays holds the connected relays that have subscribed.
	relays []*fanout.Subscriber
	// source is nil unless the core is behind a relay.
	source *stream.Source
}

func (r *relayRecovery) recordSubscription(subscriber *fanout.Subscriber) {
	if subscriber.Identity.Role == link.RoleNode && !isPeer(&subscriber.Identity) && !slices.Contains(r.relays, subscriber) {
		r.relays = append(r.relays, subscriber)
	}
}

// findNewestRelay returns the responsive relay that has had the most events, those before nextEvent. Both are 0 if there is none.
func (r *relayRecovery) findNewestRelay(now timeline.Instant) (relay link.NodeID, nextEvent class.EventIndex) {
	for _, subscriber := range r.relays {
		if next := subscriber.Subscription.From.NextEvent; next > nextEvent && subscriber.Session.GetSilence(now) < relayTimeout {
			relay, nextEvent = subscriber.Identity.Node, next
		}
	}
	return relay, nextEvent
}

// recoverState takes the events and pages that this core lacks from a relay or, if no relay has them, from the teacher.
func (h *hostedClass) recoverState(now timeline.Instant) {
	relay, nextEvent := h.recovery.findNewestRelay(now)
	h.recoverFromRelay(now, relay, nextEvent)
	isCutOff, merger := h.isCutOffFromQuorum(now), &h.upstream.Merger
	for _, p := range h.teachers {
		// The teacher can get further events at any time, from a core on the quorum's side.
		mayBeAhead := nextEvent <= merger.GetNextEvent() || nextEvent < p.Subscription.From.NextEvent
		isActive := isCutOff && p.carriesMedia() && (mayBeAhead || !merger.GetMissingPages().IsEmpty())
		p.Restorer.Update(&p.Session, isActive, p.Subscription.From.NextEvent)
	}
	if h.core.floor.HasLostQuorum(now, h.route) {
		// No stamp counts as final, because a child's events do not say which are.
		state := h.channel.GetState(now)
		h.stamping.AddHead(new(wire.NewHead(state, &class.State{Epoch: state.Epoch})))
	}
}

func (h *hostedClass) recoverFromRelay(now timeline.Instant, relay link.NodeID, nextEvent class.EventIndex) {
	r, merger := &h.recovery, &h.upstream.Merger
	isNeeded := h.core.floor.HasLostQuorum(now, h.route) && h.subscriberCount > 0 &&
		(merger.GetNextEvent() < nextEvent || r.source != nil && !merger.GetMissingPages().IsEmpty())
	if r.source == nil {
		if isNeeded {
			r.source = h.upstream.AddSource(link.Address{Node: relay}, stream.Policy{IsProvisioned: true})
			r.source.IsUntrusted = true
			r.source.SetDemand(stream.Demand{Active: true, IsBackup: true, Delay: stream.MaxAudioAge})
		}
		return
	}
	if !isNeeded || r.source.GetTarget().Node != relay && !r.source.IsResponsive(now) {
		h.upstream.RemoveSource(r.source)
		r.source = nil
	}
}
