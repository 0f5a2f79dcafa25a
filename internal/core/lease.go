package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// This file decides whether a core has every event that can get a final stamp at or before a class time.
// It forwards a teacher's video frame or a speaker's frame only then. The proof is the teacher's lease,
// the heartbeats of all peers, or a barrier in floor control's log. docs/floor.md lists the rules.

const (
	// barrierInterval is the period of barriers while frames wait, and registrationInterval that while
	// the teacher's session is not registered.
	barrierInterval      = 2 * wire.HeartbeatInterval
	registrationInterval = 200 * time.Millisecond
	// holdTimeout is the heartbeat age at which frames stop waiting for a peer. It is three heartbeats,
	// because the stage must not notice that the teacher's core has died.
	holdTimeout     = 3 * wire.HeartbeatInterval
	sharingInterval = 2 * wire.HeartbeatInterval
)

// leaseSharing is a core's state in the exchange of leases with its peers.
type leaseSharing struct {
	// No event after lastRelease ends a grant.
	lastRelease class.EventIndex
	// usedThrough is the newest capture that this core has forwarded on the lease of a silent peer.
	usedThrough timeline.ClassTime
	sendAt      timeline.Instant
}

// barriers holds what a core has learned from its barriers.
type barriers struct {
	// applied is the newest result whose events this core has, and pending the next one.
	applied, pending floor.BarrierResult
	// finalIndex is from the newest result of all.
	finalIndex class.EventIndex
	// firstSentAt excludes the results that were meant for an earlier process of this core.
	firstSentAt timeline.ClassTime
	sentAt      timeline.Instant
	// isNeeded is set while a frame waits for a proof.
	isNeeded bool
}

// HandleLease implements fanout.Ingest.
func (h *hostedClass) HandleLease(subscriber *fanout.Subscriber, lease *wire.Lease) {
	for _, p := range h.people {
		if p.Subscriber == subscriber && lease.Sequence > p.newestLease.Sequence {
			p.newestLease = *lease
		}
	}
	if p := h.findPeer(subscriber.Identity.Node); p != nil {
		known := &p.lease
		known.Until, known.PreviousUntil = max(known.Until, lease.Until), max(known.PreviousUntil, lease.PreviousUntil)
		known.NextEvent, known.LastRelease = max(known.NextEvent, lease.NextEvent), max(known.LastRelease, lease.LastRelease)
	}
}

// updateLeases applies the teacher's newest lease once its subscription is there.
func (h *hostedClass) updateLeases(now timeline.Instant) {
	if b := &h.barriers; b.pending.SentAt != 0 && b.pending.HeadIndex < h.upstream.Merger.GetNextEvent() {
		b.applied, b.pending = b.pending, floor.BarrierResult{}
	}
	teacher := h.findTeacher()
	if teacher != nil && teacher.newestLease.SubscriptionVersion <= teacher.Subscription.Version {
		teacher.lease = teacher.newestLease
	}
	if now >= h.sharing.sendAt {
		h.sharing.sendAt = now.Add(sharingInterval)
		h.shareLease(now, teacher)
	}
}

// shareLease lets the peers forward speakers' frames for the rest of the lease if this core fails. A peer
// that is silent or lacks a release gets no more of it, so that a release can be confirmed without that peer.
func (h *hostedClass) shareLease(now timeline.Instant, teacher *person) {
	for index := range h.peers {
		p, lease := &h.peers[index], wire.Lease{PreviousUntil: h.sharing.usedThrough, NextEvent: h.upstream.Merger.GetNextEvent()}
		if teacher != nil && h.isRegistered(teacher) && p.isAlive(now) && p.lease.NextEvent > h.sharing.lastRelease {
			lease.Until, lease.LastRelease = teacher.lease.Until, teacher.lease.LastRelease
			p.sharedUntil = max(p.sharedUntil, lease.Until)
		}
		if p.isAlive(now) {
			p.SendLease(now, lease)
		}
	}
}

// limitConfirmation returns the first event that cannot be confirmed yet, which is at most next, and
// the time through which a peer may have forwarded a speaker whom an earlier event releases.
func (h *hostedClass) limitConfirmation(classNow timeline.ClassTime, next class.EventIndex) (_ class.EventIndex, forwardedThrough timeline.ClassTime) {
	if h.sharing.lastRelease <= h.marks.confirmedEvent {
		return next, 0
	}
	for _, p := range h.peers {
		forwardedThrough = max(forwardedThrough, p.lease.PreviousUntil)
		switch {
		case p.lease.NextEvent > h.sharing.lastRelease:
		case classNow > p.sharedUntil:
			forwardedThrough = max(forwardedThrough, p.sharedUntil)
		default:
			next = min(next, p.lease.NextEvent)
		}
	}
	return next, min(forwardedThrough, classNow)
}

// isRegistered reports whether this core has every event that another session of the teacher has confirmed.
func (h *hostedClass) isRegistered(teacher *person) bool {
	return teacher.Identity.Session == h.barriers.applied.TeacherSession
}

func (h *hostedClass) hasLease(teacher *person, classTime timeline.ClassTime) bool {
	return teacher != nil && classTime <= teacher.lease.Until && h.isRegistered(teacher)
}

// expectsConfirmation reports whether this core or a live peer has the teacher's lease.
func (h *hostedClass) expectsConfirmation(now timeline.Instant) bool {
	if !h.upstream.Clock.IsSet() {
		return false
	}
	classNow := h.upstream.Clock.GetClassTime(now)
	return h.hasLease(h.findTeacher(), classNow) || slices.ContainsFunc(h.peers, func(p peer) bool { return p.isAlive(now) && classNow <= p.lease.Until })
}

// hasEventsThrough is the proof that needs no teacher.
func (h *hostedClass) hasEventsThrough(classTime timeline.ClassTime) bool {
	return classTime <= h.barriers.applied.SentAt || h.hasPeersStampsThrough(classTime)
}

func (h *hostedClass) hasPeersStampsThrough(classTime timeline.ClassTime) bool {
	return !slices.ContainsFunc(h.peers, func(p peer) bool { return classTime > p.completeThrough })
}

// canForwardStudentFrame reports whether a release that this core lacks gets a final stamp after capture.
// A frame from the future waits for its time, so that it does not delay the stamps.
func (h *hostedClass) canForwardStudentFrame(now timeline.Instant, capture timeline.ClassTime) bool {
	teacher, next := h.findTeacher(), h.upstream.Merger.GetNextEvent()
	if !h.upstream.Clock.IsSet() || capture > h.upstream.Clock.GetClassTime(now) || teacher != nil && teacher.lease.LastRelease >= next {
		return false
	}
	hasSharedLease := func(p peer) bool { return capture <= p.lease.Until && p.lease.LastRelease < next }
	if h.hasLease(teacher, capture) || h.hasEventsThrough(capture) ||
		slices.ContainsFunc(h.peers, func(p peer) bool { return hasSharedLease(p) && capture <= p.completeThrough }) {
		return true
	}
	h.barriers.isNeeded = true
	// Until its first barrier, an earlier process of this core may have reported a release that it lacks.
	if h.barriers.applied.SentAt != 0 && slices.ContainsFunc(h.peers, func(p peer) bool { return hasSharedLease(p) && !p.IsDelivering(now, holdTimeout) }) {
		h.sharing.usedThrough = max(h.sharing.usedThrough, capture)
		return true
	}
	return false
}

// sendBarrier registers the newest session of the teacher, and replaces a missing peer's heartbeats.
func (h *hostedClass) sendBarrier(now timeline.Instant) {
	b, session := &h.barriers, uint64(0)
	for _, p := range h.people {
		if p.Identity.Role == link.RoleTeacher {
			session = max(session, p.Identity.Session)
		}
	}
	isNeeded := b.isNeeded && slices.ContainsFunc(h.peers, func(p peer) bool { return !p.IsDelivering(now, holdTimeout) })
	isUnregistered := session > max(b.applied.TeacherSession, b.pending.TeacherSession) || b.applied.SentAt == 0 && b.pending.SentAt == 0
	b.isNeeded = false
	switch elapsed := now.Sub(b.sentAt); {
	case isNeeded && elapsed >= barrierInterval:
	case isUnregistered && (b.sentAt == 0 || elapsed >= registrationInterval):
	default:
		return
	}
	classNow := h.upstream.Clock.GetClassTime(now)
	if h.core.floor.SendBarrier(now, h.route, session, classNow) {
		if b.sentAt = now; b.firstSentAt == 0 || classNow < b.firstSentAt {
			b.firstSentAt = classNow
		}
	}
}

func (h *hostedClass) handleBarrierResult(result *floor.BarrierResult) {
	if b := &h.barriers; b.firstSentAt != 0 && result.SentAt >= b.firstSentAt && result.TeacherSession >= b.applied.TeacherSession {
		if b.finalIndex = max(b.finalIndex, result.FinalIndex); b.pending.SentAt == 0 {
			b.pending = *result
		}
	}
}
