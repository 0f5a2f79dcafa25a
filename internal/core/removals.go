package core

import (
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// A removal lasts a minute of class time, so a step of the class clock would shorten it. A core then has floor control start it again.

const removalRetryInterval = 200 * time.Millisecond

// removalGuard holds the steps of the class clock within the last class.RemovalDuration, as one.
type removalGuard struct {
	// The first step began at firstFrom, and the last skipped from lastFrom to lastTo.
	firstFrom, lastFrom, lastTo timeline.ClassTime
	retryAt, expiry             timeline.Instant
}

func (g *removalGuard) addStep(now timeline.Instant, from, to timeline.ClassTime) {
	if to.Sub(from) <= timeline.StepThreshold {
		return
	}
	if now >= g.expiry {
		g.firstFrom = from
	}
	g.lastFrom, g.lastTo, g.expiry = from, to, now.Add(class.RemovalDuration)
}

// isShortened allows for a stamp from a clock that had not stepped yet, or had run past its StoredClock.
func (g *removalGuard) isShortened(exclusion class.Exclusion) bool {
	return !exclusion.IsBan && exclusion.IsActive(g.firstFrom) && exclusion.Since < min(g.lastFrom.Add(maxUnsavedTime), g.lastTo)
}

func (h *hostedClass) repeatShortenedRemovals(now timeline.Instant) {
	g := &h.removalGuard
	if now >= g.expiry || now < g.retryAt {
		return
	}
	g.retryAt = now.Add(removalRetryInterval)
	exclusions := h.channel.GetState(now).Exclusions
	for _, user := range slices.Sorted(maps.Keys(exclusions)) {
		if exclusion := exclusions[user]; g.isShortened(exclusion) {
			command := h.newCommand(&class.Request{Kind: class.RequestRemove, Sequence: uint32(class.RequestRemove), User: user})
			command.RepeatedStamp = exclusion.Since
			h.core.floor.SendTimeout(now, &command)
		}
	}
}
