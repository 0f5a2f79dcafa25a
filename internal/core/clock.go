package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// clockAdoptionTimeout is how long the primary core waits for a peer's clock before it starts one.
	// Each later core waits that much longer, so that a new class has only one.
	clockAdoptionTimeout = time.Second
	// childClockTimeout replaces it once a child has reported the class clock. It leaves a live peer time to
	// supply a more exact one.
	childClockTimeout = 400 * time.Millisecond
	// floorBoundTimeout is the time without a quorum after which a core starts a clock without floor control's clockBounds.
	floorBoundTimeout = 500 * time.Millisecond
	// maxTeacherClockLead bounds how far a teacher's client can put the clock ahead of the class's age.
	maxTeacherClockLead = 24 * time.Hour
)

// recordChildClock keeps the class clock of a node or the teacher, from which a restarted core continues.
func (h *hostedClass) recordChildClock(now timeline.Instant, subscriber *fanout.Subscriber) {
	reading := subscriber.Subscription.Clock
	switch role := subscriber.Identity.Role; {
	case role == link.RoleNode && !isPeer(&subscriber.Identity):
		h.upstream.FollowRelayClock(now, reading)
		knownTime := max(h.estimateClassTime(now), h.clockBounds.getReachedTime(), h.upstream.GetAttestedTime())
		reading = min(reading, knownTime.Add(stream.MaxRelayClockLead))
	case role == link.RoleNode:
		h.upstream.RaiseClock(now, reading, timeline.StepThreshold)
	case role != link.RoleTeacher || reading > h.estimateClassTime(now).Add(maxTeacherClockLead):
		return
	default:
		// The teacher's frames have these times, and would be refused or played late.
		h.upstream.RaiseClock(now, reading, 0)
	}
	h.hasHeardChild = true
	if offset := reading.Sub(timeline.ClassTime(now)); reading != 0 && (!h.childClock.IsSet() || offset > h.childClock.GetOffset(now)) {
		h.childClock = timeline.Clock{}
		h.childClock.Adjust(now, offset)
	}
}

// attestClock signs each second of the class clock.
func (h *hostedClass) attestClock(now timeline.Instant) {
	attestation := wire.NewClockAttestation(h.upstream.Clock.GetClassTime(now))
	if attestation.Version > h.upstream.Attestations[wire.AttestationClock].Version {
		h.channel.SignAttestation(attestation)
	}
}

// estimateClassTime derives the class time from the class's age, by this core's wall clock unless the floor replicas' contradict it.
func (h *hostedClass) estimateClassTime(now timeline.Instant) timeline.ClassTime {
	wallTime := h.core.config.GetUnixTime(now)
	if agreed := h.core.floor.GetUnixSeconds(now); agreed != 0 && !h.core.isWallClockConfirmed(now) {
		wallTime = time.Unix(int64(agreed), 0)
	}
	age := wallTime.Sub(time.Unix(int64(h.route.StartUnixSeconds), 0))
	return timeline.ClassOrigin.Add(max(age, 0))
}

func (c *Core) isWallClockConfirmed(now timeline.Instant) bool {
	return c.config.GetUnixTime(now).Sub(time.Unix(int64(c.floor.GetUnixSeconds(now)), 0)).Abs() <= attendance.MaxWallClockSkew
}

// startClockIfDue starts the class clock if no peer has one: from a child's, or else at the class's age, but after
// every time that it may have had.
func (h *hostedClass) startClockIfDue(now timeline.Instant) {
	reached := max(h.stamping.lastStamp, h.clockBounds.getReachedTime())
	if h.upstream.Clock.IsSet() {
		if h.clockBounds.getReachedTime().Sub(h.upstream.Clock.GetClassTime(now)) > timeline.StepThreshold {
			// The clock was restarted without this bound.
			reached = max(reached, h.clockBounds.getUnusedTime())
		}
		h.upstream.RaiseClock(now, reached, timeline.StepThreshold)
		return
	}
	// A peer that has acknowledged a packet without reporting a clock has none.
	mayHavePeerClock := h.rank > 0 || slices.ContainsFunc(h.peers, func(p peer) bool {
		return p.Session == nil || !p.Session.Path.HasSample()
	})
	timeout := time.Duration(h.rank+1) * clockAdoptionTimeout
	if h.childClock.IsSet() {
		timeout = childClockTimeout
	}
	needsWallTime := !h.childClock.IsSet() && !h.core.isWallClockConfirmed(now) && !h.core.floor.HasQuorum(now, h.route.ID)
	needsBound := !h.childClock.IsSet() && !h.clockBounds.hasFloorUpdate && h.core.floor.MeasureQuorumLoss(now, h.route) < floorBoundTimeout
	if (mayHavePeerClock || !h.hasHeardChild || needsWallTime || needsBound) && now.Sub(h.createdAt) < timeout {
		return
	}
	start := max(h.estimateClassTime(now), h.clockBounds.getUnusedTime())
	if h.childClock.IsSet() {
		start = h.childClock.GetClassTime(now)
	}
	h.upstream.Clock.Adjust(now, max(start, reached).Sub(timeline.ClassTime(now)))
}
