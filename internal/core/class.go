package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// clockAdoptionTimeout is how long a core waits for its peer's clock before it starts one. The
	// secondary waits longer, so that a new class has only the primary's.
	clockAdoptionTimeout = time.Second
	// idleTimeout keeps a class that has no child but the peer core.
	idleTimeout = 30 * time.Second
)

// hostedClass is one class on a core.
type hostedClass struct {
	core     *Core
	route    link.ClassRoute
	upstream *stream.Upstream
	channel  *fanout.Channel
	// peer is nil in a cluster with one core.
	peer      *stream.Source
	isPrimary bool
	createdAt timeline.Instant

	people          []*person
	subscriberCount int
	idleSince       timeline.Instant

	stage  class.Stage
	grants []grant
	slots  [class.SlotCount]slotTimers
	// unstamped holds committed events that neither core has stamped.
	unstamped ring.Queue[committedEvent]
	// nextStamp is after every stamp so far and every forwarded frame that an event can affect.
	nextStamp      timeline.ClassTime
	confirmedEvent class.EventIndex
	// peerCompleteThrough is the class time through which this core has every stamp of its peer.
	peerCompleteThrough timeline.ClassTime
	heldFrames          ring.Queue[heldFrame]
	// isIngesting is set while the merger handles a frame straight from its publisher.
	isIngesting bool

	endedAt     timeline.Instant
	handCount   uint32
	heartbeatAt timeline.Instant
}

func newHostedClass(now timeline.Instant, core *Core, route link.ClassRoute) *hostedClass {
	h := &hostedClass{core: core, route: route, isPrimary: route.Cores[0] == core.config.Self, createdAt: now, idleSince: now}
	h.upstream = stream.NewUpstream(core.host, route, h)
	h.upstream.OwnsClock = h.isPrimary
	h.channel = fanout.NewChannel(&h.upstream.Clock, h, h)
	for _, node := range route.Cores {
		if node != 0 && node != core.config.Self {
			h.peer = h.upstream.AddSource([]link.Address{{Node: node}}, stream.Policy{IsProvisioned: true})
			h.peer.SetDemand(stream.Demand{Active: true, Video: wire.AllVideo, Delay: stream.MaxAudioAge})
		}
	}
	core.floor.Watch(now, route, 0)
	return h
}

func (h *hostedClass) isPeer(subscriber *fanout.Subscriber) bool {
	return subscriber.Identity.Role == link.RoleNode && slices.Contains(h.route.Cores[:], subscriber.Identity.Node)
}

func (h *hostedClass) addSubscriber(now timeline.Instant, subscriber *fanout.Subscriber) {
	if h.isPeer(subscriber) {
		subscriber.Feed.IsLocalOnly = true
		return
	}
	h.subscriberCount++
	if subscriber.Identity.Role != link.RoleNode {
		subscriber.Feed.IsPublisher = subscriber.Identity.Role == link.RoleTeacher
		h.people = append(h.people, &person{Subscriber: subscriber})
		h.updateAccess(now)
	}
}

func (h *hostedClass) advance(now timeline.Instant) timeline.Instant {
	h.startClockIfDue(now)
	if h.upstream.Clock.IsSet() {
		h.stampDueEvents(now)
		h.confirmStamps(now)
	}
	h.releaseHeldFrames(now)
	if now >= h.heartbeatAt {
		h.heartbeatAt = now.Add(wire.HeartbeatInterval)
		h.sendHeartbeat(now)
	}
	h.core.server.ServeChannel(now, h.channel)
	return min(h.heartbeatAt, h.upstream.Advance(now))
}

// startClockIfDue starts the class clock at the class's age, so that it continues roughly where it
// was if both cores have restarted.
func (h *hostedClass) startClockIfDue(now timeline.Instant) {
	if h.upstream.Clock.IsSet() {
		return
	}
	timeout := clockAdoptionTimeout
	if !h.isPrimary {
		timeout *= 2
	}
	// A peer that has acknowledged a packet without reporting a clock has none.
	hasPeerClock := h.peer != nil && (h.peer.Session == nil || !h.peer.Session.Path.HasSample() || !h.isPrimary)
	if hasPeerClock && now.Sub(h.createdAt) < timeout {
		return
	}
	// Class time starts well above 0, which stands for an unknown position.
	const origin = timeline.ClassTime(10 * time.Second / time.Microsecond)
	age := h.core.config.GetUnixTime(now).Sub(time.Unix(int64(h.route.StartUnixSeconds), 0))
	start := max(origin.Add(max(age, 0)), h.nextStamp)
	h.upstream.Clock.Adjust(now, start.Sub(timeline.ClassTime(now)))
}

func (h *hostedClass) sendHeartbeat(now timeline.Instant) {
	if !h.upstream.Clock.IsSet() {
		return
	}
	classNow := h.upstream.Clock.GetClassTime(now)
	h.channel.Trim(now)
	h.updateAccess(now)
	h.releaseAbandonedSlots(now, classNow)
	h.nextStamp = max(h.nextStamp, classNow+1)
	h.channel.SetHeartbeat(&wire.Heartbeat{
		Time: classNow, EventIndex: h.channel.GetEventIndexAt(classNow), HandCount: h.handCount, UplinkDelay: h.getUplinkDelay(now),
	})
}

func (h *hostedClass) closeIfIdle(now timeline.Instant) bool {
	if h.subscriberCount > 0 || now.Sub(h.idleSince) < idleTimeout {
		return false
	}
	h.upstream.Close()
	h.core.server.CloseChannel(now, h.channel)
	h.core.floor.Unwatch(h.route.ID)
	return true
}

// HandleRequest implements fanout.Owner.
func (h *hostedClass) HandleRequest(now timeline.Instant, subscriber *fanout.Subscriber, request class.Request) {
	if subscriber.Identity.Role == link.RoleTeacher && subscriber.IsSuspended() && h.endedAt == 0 {
		// A newer session has replaced this teacher.
		h.core.server.SendAnswer(now, subscriber.Session.GetConn(), &class.Answer{Sequence: request.Sequence, Outcome: class.OutcomeRefused, Refusal: class.RefusalForbidden})
		return
	}
	h.core.floor.Submit(now, subscriber.Session.GetConn(), &subscriber.Identity, request)
}

// HandleSubscription implements fanout.Owner. A core has every track whether or not a child wants it.
func (h *hostedClass) HandleSubscription(timeline.Instant, *fanout.Subscriber, *wire.Subscription) {}

// HandleLeave implements fanout.Owner.
func (h *hostedClass) HandleLeave(now timeline.Instant, subscriber *fanout.Subscriber) {
	if !h.isPeer(subscriber) {
		h.subscriberCount--
		h.idleSince = now
		h.people = slices.DeleteFunc(h.people, func(p *person) bool { return p.Subscriber == subscriber })
	}
}

// HandleAnswer implements stream.UpstreamOwner. A core sends its peer no request.
func (h *hostedClass) HandleAnswer(timeline.Instant, *class.Answer) {}

// GetOldestNeeded implements stream.UpstreamOwner.
func (h *hostedClass) GetOldestNeeded(now timeline.Instant) timeline.ClassTime {
	return h.upstream.GetOldestPlayable(now)
}
