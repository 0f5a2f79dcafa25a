package core

import (
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

const removalRetryInterval = 200 * time.Millisecond

// repeatShortenedRemovals has floor control start each removal again that a class.RemovalHold prolongs. Only running nodes have the hold.
func (h *hostedClass) repeatShortenedRemovals(now timeline.Instant) {
	hold := h.channel.UpdateRemovalHold(now)
	if hold.To == 0 || now < h.removalRetryAt {
		return
	}
	h.removalRetryAt = now.Add(removalRetryInterval)
	exclusions := h.channel.GetState(now).Exclusions
	for _, user := range slices.Sorted(maps.Keys(exclusions)) {
		if exclusion := exclusions[user]; hold.IsShortened(exclusion) {
			command := h.newCommand(&class.Request{Kind: class.RequestRemove, Sequence: uint32(class.RequestRemove), User: user})
			command.RepeatedStamp = exclusion.Since
			h.core.floor.SendTimeout(now, &command)
		}
	}
}
