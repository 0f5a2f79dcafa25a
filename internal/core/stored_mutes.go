package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// storedMutesRetention is how long the mutes of a class that this core never hosts again stay on its disk.
const storedMutesRetention = 14 * 24 * time.Hour

// StoredMutes holds the mutes of one class that floor control has yet to record. It names no person.
type StoredMutes struct {
	// Route has no cores. Its log epoch gives the invitations' indexes their meaning.
	Route            link.ClassRoute `cbor:"1,keyasint"`
	Mutes            class.Mutes     `cbor:"2,keyasint"`
	SavedUnixSeconds int64           `cbor:"3,keyasint"`
}

// findStoredMutes returns the index of the class in Core.storedMutes, or -1.
func (h *hostedClass) findStoredMutes() int {
	key := h.getSealKey()
	return slices.IndexFunc(h.core.storedMutes, func(stored StoredMutes) bool { return stored.Route == key })
}

// loadStoredMutes continues the mutes that an earlier process has enforced, or this one before it last dropped the class.
func (h *hostedClass) loadStoredMutes() {
	if index := h.findStoredMutes(); index >= 0 {
		h.muteRecorder.stored = h.core.storedMutes[index].Mutes
		h.upstream.Merger.AddMutes(&h.muteRecorder.stored)
	}
}

// storeUnloggedMutes saves each mute or unmute until the log has it, or its turn has ended.
func (h *hostedClass) storeUnloggedMutes(now timeline.Instant) {
	mutes, version := h.upstream.Merger.GetMutes()
	if version == 0 {
		return
	}
	var unlogged class.Mutes
	state, c := h.channel.GetState(now), h.core
	for slot, mute := range mutes {
		mayHoldSlot := mute.Invitation == state.Stage[slot].Invitation || mute.Invitation > state.Index
		if mayHoldSlot && mute.IsNewerThan(state.Mutes[slot]) {
			unlogged[slot] = mute
		}
	}
	if unlogged == h.muteRecorder.stored {
		return
	}
	h.muteRecorder.stored = unlogged
	key, wallTime := h.getSealKey(), c.config.GetUnixTime(now)
	c.storedMutes = slices.DeleteFunc(slices.Clone(c.storedMutes), func(stored StoredMutes) bool {
		return stored.Route == key || wallTime.Sub(time.Unix(stored.SavedUnixSeconds, 0)) > storedMutesRetention
	})
	if unlogged != (class.Mutes{}) {
		c.storedMutes = append(c.storedMutes, StoredMutes{Route: key, Mutes: unlogged, SavedUnixSeconds: wallTime.Unix()})
	}
	if c.config.SaveMutes != nil {
		c.config.SaveMutes(c.storedMutes)
	}
}
