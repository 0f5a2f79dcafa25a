package floor

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// minRemovalEnforcement is the time in which relays find a restarted core, and dismiss a student who has stayed connected.
const minRemovalEnforcement = 5 * time.Second

// delayedRemoval is a removal from a class that may be going on, whose stamp may be late. Its minute counts from the commit if the
// class's cores prove to have been down or paused, and from the stamp if one has kept running, because the student may have attended there.
type delayedRemoval struct {
	_     struct{} `cbor:",toarray"`
	User  class.UserID
	Index class.EventIndex
	// UnstampedUnixSeconds dates the last tick at which the event had no final stamp.
	UnixSeconds, UnstampedUnixSeconds uint32
	HasCoreRestarted                  bool
}

// recordDelayedRemoval precedes a class.EventRemove for user.
func (c *classState) recordDelayedRemoval(user class.UserID) {
	if now := c.shard.conditions.UnixSeconds; c.shard.conditions.HasRules(RulesOfFormat7) && now != 0 {
		added := delayedRemoval{User: user, Index: c.head.Index + 1, UnixSeconds: now, UnstampedUnixSeconds: now}
		c.lifecycle.DelayedRemovals = append(c.lifecycle.DelayedRemovals, added)
	}
}

func (h *lifecycleHistory) discardDelayedRemoval(user class.UserID) {
	// A restored state has nil, and omitzero tells that from an empty slice.
	h.DelayedRemovals = append([]delayedRemoval(nil),
		slices.DeleteFunc(h.DelayedRemovals, func(removal delayedRemoval) bool { return removal.User == user })...)
}

// expireDelayedRemovals applies a tick with statuses.
func (c *classState) expireDelayedRemovals(statuses []CoreStatus, output Output) {
	var remaining []delayedRemoval
	now := c.shard.conditions.UnixSeconds
	for _, removal := range c.lifecycle.DelayedRemovals {
		isStamped := removal.Index <= c.final.Index
		if !isStamped {
			removal.UnstampedUnixSeconds = now
		}
		hasSurvivor := removal.applyStatuses(statuses, c.lifecycle.Cores, now)
		sinceStamp := subtractSeconds(now, removal.UnstampedUnixSeconds)
		switch {
		case hasSurvivor || sinceStamp > class.RemovalDuration:
		case isStamped && subtractSeconds(removal.UnstampedUnixSeconds, removal.UnixSeconds) < maxRemovalStampDelay:
		case removal.HasCoreRestarted && sinceStamp > minRemovalEnforcement &&
			subtractSeconds(now, removal.UnixSeconds) > class.RemovalDuration:
			c.appendEvent(class.Event{Kind: class.EventUnban, User: removal.User}, nil, output)
		default:
			remaining = append(remaining, removal)
		}
	}
	c.lifecycle.DelayedRemovals = remaining
}

// applyStatuses reports whether one of cores has run from before the removal until its stamp was due. A pause counts as a restart.
func (r *delayedRemoval) applyStatuses(statuses []CoreStatus, cores coreHistory, nowUnixSeconds uint32) (hasSurvivor bool) {
	for _, status := range statuses {
		if cores.findCore(status.Node) >= 0 && subtractSeconds(status.Query.UnixSeconds, r.UnixSeconds) > maxRemovalStampDelay {
			hasRestarted := status.getStartUnixSeconds(nowUnixSeconds) > r.UnixSeconds || r.isStampDueInPause(&status, nowUnixSeconds)
			r.HasCoreRestarted, hasSurvivor = r.HasCoreRestarted || hasRestarted, hasSurvivor || !hasRestarted
		}
	}
	return hasSurvivor
}

func (r *delayedRemoval) isStampDueInPause(status *CoreStatus, nowUnixSeconds uint32) bool {
	age := subtractSeconds(nowUnixSeconds, r.UnixSeconds) - maxRemovalStampDelay
	return age > time.Duration(status.ResumeAgeSeconds)*time.Second && age <= time.Duration(status.PauseAgeSeconds)*time.Second
}
