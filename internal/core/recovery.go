package core

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// relayRecovery fetches, while floor control has no quorum, the events that only a relay still has. Without them, a core
// that has restarted with all its peers would know no speaker.
type relayRecovery struct {
	// relay has had the events before nextEvent.
	relay     link.NodeID
	nextEvent class.EventIndex
	// source is nil unless the core is behind a relay.
	source *stream.Source
	// epoch is that of the forwarded events.
	epoch class.Epoch
}

func (r *relayRecovery) recordSubscription(subscriber *fanout.Subscriber) {
	identity, nextEvent := &subscriber.Identity, subscriber.Subscription.From.NextEvent
	if identity.Role == link.RoleNode && !isPeer(identity) && nextEvent >= r.nextEvent {
		r.relay, r.nextEvent = identity.Node, nextEvent
	}
}

func (h *hostedClass) recoverFromRelay(now timeline.Instant) {
	r, merger := &h.recovery, &h.upstream.Merger
	isNeeded := h.core.floor.HasLostQuorum(now, h.route) && h.subscriberCount > 0 &&
		(merger.GetNextEvent() < r.nextEvent || r.source != nil && !merger.GetMissingPages().IsEmpty())
	if r.source == nil {
		if isNeeded {
			r.source = h.upstream.AddSource(link.Address{Node: r.relay}, stream.Policy{IsProvisioned: true})
			r.source.SetDemand(stream.Demand{Active: true, IsBackup: true, Delay: stream.MaxAudioAge})
		}
		return
	}
	if next := merger.GetNextEvent(); next != 0 {
		h.stamping.AddHead(&wire.Head{Index: next - 1, Epoch: r.epoch, Grants: wire.ListGrants(&h.stage), HasEnded: h.endedAt != 0})
	}
	if !isNeeded || r.source.GetTarget().Node != r.relay && !r.source.IsResponsive(now) {
		h.upstream.RemoveSource(r.source)
		r.source = nil
	}
}
