package selection

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// IsPrimaryFull reports whether this node waits for media at a primary that answers, but has no CPU time for it.
func (s *Selector) IsPrimaryFull() bool {
	return s.primary != nil && s.primary.defects&(isFull|isDown) == isFull
}

// CanDialsWait reports whether the primary works and may stay the primary, so that the dials of other nodes are more urgent.
// That includes a full primary, because this node has a position in its list already.
func (s *Selector) CanDialsWait() bool {
	return s.primary != nil && !s.isPrimaryLate && s.primary.defects&(isDown|isInOtherTier|isDraining) == 0
}

// mustWaitAtChallenger reports whether the best other parent is full, and the primary has no connection, is a core that no longer
// serves this student, or has lacked a path to the teacher for fullRelayHoldTime. A shorter failure is no reason to give up a relay
// that serves this viewer, or a position in its list.
func (s *Selector) mustWaitAtChallenger() bool {
	if s.challenger.defects&isFull == 0 {
		return false
	}
	primary := &s.primary.observed
	if s.primary.defects >= isDown && (!primary.IsOpen || s.primary.Tier != s.conditions.Tier) {
		return true
	}
	// A full parent is observed only once for each ping, so both must have been observed again.
	confirmedAt := s.cutOffSince.Add(fullRelayHoldTime)
	return s.cutOffSince != 0 && s.challenger.observed.HeartbeatAt > confirmedAt &&
		(primary.ActiveSince != 0 || primary.RepeatedAt > confirmedAt)
}

// isPrimaryCutOff reports whether the primary answers, but lacks a path to the teacher that a full challenger has.
func (s *Selector) isPrimaryCutOff(now timeline.Instant) bool {
	primary, challenger := s.primary, s.challenger
	if challenger == nil || challenger.defects&(isFull|isStale|isDown) != isFull || !challenger.hasHeartbeatWithin(now, observationPeriod) {
		return false
	}
	lag := challenger.observed.Heartbeat.Time.Sub(primary.observed.Heartbeat.Time)
	// After a fault above both, the challenger's next answer still has a heartbeat that is new to this node.
	isBehind := lag.Abs() > maxLag
	// A path that is only slow also ranks as stale or down, but a waiting viewer would get no audio at all.
	isPlayable := primary.isDelivering() && max(primary.getPathDelay(lag), primary.getSilence(now)) < wire.MaxAudioAge
	return primary.observed.IsResponsive && !isPlayable && (primary.defects&isStale != 0 || primary.defects&isDown != 0 && isBehind)
}

// getPathDelay returns the age of the teacher's audio at a slow parent whose heartbeats are lag behind another's.
func (p *Parent) getPathDelay(lag time.Duration) time.Duration {
	return max(lag, p.observed.Heartbeat.TeacherAge+wire.TransitAllowance)
}

// isSlow is the condition of Parent.slowSince.
func (s *Selector) isSlow(now timeline.Instant, p *Parent, lag time.Duration) bool {
	return p.hasHeartbeatWithin(now, observationPeriod) && (lag > maxLag || s.lacksTeacher(p.observed.Heartbeat)) &&
		p.getPathDelay(lag) <= maxSlowPathDelay
}

// isSlowPathBetterThanWaiting reports whether the primary is full, and p has room and late audio that plays. A path that has lost the
// teacher passes for slow too, but not for wire.MaxAudioAge.
func (s *Selector) isSlowPathBetterThanWaiting(p *Parent) bool {
	return s.IsPrimaryFull() && p.Tier == TierTree && !p.observed.State.IsFull &&
		p.slowSince != 0 && p.observed.HeartbeatAt.Sub(p.slowSince) >= wire.MaxAudioAge
}

// canEndWait reports whether the primary is full, and p is a relay that would serve this viewer once it is usable. Its answers to
// pings show that recovery, and its connection holds any reservation of a former primary, which also counts while the primary
// may yet become full.
func (s *Selector) canEndWait(p *Parent) bool {
	mayWait := s.primary.defects&isFull != 0 || p.wasPrimary && s.primary.observed.State.IsOverloaded
	return mayWait && p.Tier == TierTree && p.observed.IsOpen && p.defects&(isFull|isDraining) == 0
}

// isTrialFutile reports whether the primary is only late for its overload, and the challenger would make this viewer wait. The trials
// of a late relay's viewers would then overload the other relay too.
func (s *Selector) isTrialFutile() bool {
	return s.challenger != nil && s.challenger.defects&isFull != 0 && s.primary.observed.State.IsOverloaded && s.primary.defects < isDown
}

// isStandbyUnaffordable reports whether the primary works, but has no CPU time for video. The other relays most likely have none either,
// and a standby costs one a handshake and a fifth of a listener. The gateways know their loads, and start a move to one with room.
func (s *Selector) isStandbyUnaffordable() bool {
	return s.conditions.HasMinimalService && s.failingSince == 0 && s.primary.defects == 0 &&
		!s.primary.observed.Heartbeat.MayLackEvents()
}

// isRefused reports whether the node has answered the dial for so long without a handshake that it must be refusing it.
func (p *Parent) isRefused(now timeline.Instant) bool {
	return p.queuedSince != 0 && now.Sub(p.queuedSince) >= handshakeTimeout
}

// IsRefused reports whether no parent works, and a relay has no CPU time for a connection.
func (s *Selector) IsRefused() bool {
	return s.failingSince != 0 && !slices.ContainsFunc(s.parents, func(p *Parent) bool { return p.observed.IsResponsive }) &&
		slices.ContainsFunc(s.parents, func(p *Parent) bool { return p.Tier == TierTree && p.isRefused(s.updatedAt) })
}

// wasQueued reports whether p's handshake has waited at the node. One that has not takes two more round trips than the first answer.
func (s *Selector) wasQueued(now timeline.Instant, p *Parent) bool {
	allowance := dialInterval + getBurstAllowance(s.conditions.LossRate) + 2*p.answeredAt.Sub(p.dialedAt)
	return p.answeredAt != 0 && cmp.Or(p.openedAt, now).Sub(p.answeredAt) > allowance
}

// closeQueuedDial keeps a child from costing several busy relays a handshake each. While the primary's dial is in a queue, one in
// another queue ends. Once the primary refuses, the others are asked in turn, so a refused dial ends when a later one is answered.
func (s *Selector) closeQueuedDial(now timeline.Instant) {
	isQueued := func(p *Parent) bool { return s.isHandshaking(p) && s.wasQueued(now, p) }
	for index, p := range s.parents {
		if p == s.primary || p.Tier != TierTree {
			continue
		}
		isSecond := isQueued(p) && isQueued(s.primary)
		if isSecond || !p.IsPinned && p.isRefused(now) && slices.ContainsFunc(s.parents[index+1:], s.isHandshaking) {
			p.rejectedAt, s.primary.hasQueuedSibling = now, isSecond
			s.closeParent(p)
			return
		}
	}
}
