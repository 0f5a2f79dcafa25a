package core

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stamping"
)

// StampStore keeps the state of a core that holds a class's epoch, so that the next process can seal that epoch after a crash. It must
// never return an earlier state than the last, so it cannot be on a disk.
type StampStore interface {
	stamping.Store
	// Remove deletes the state, and releases the store.
	Remove() error
}

// heldStampStore is the store for the epoch that this core holds. store is nil if the core holds none, or could not open one.
type heldStampStore struct {
	epoch class.EventIndex
	store StampStore
}

func (h *hostedClass) openStampStore() StampStore {
	if h.core.config.OpenStampStore == nil {
		return nil
	}
	return h.core.config.OpenStampStore(h.getSealKey())
}

// sealStoredEpoch seals the epoch that an earlier process of this core has held at its end.
func (h *hostedClass) sealStoredEpoch() {
	if store := h.openStampStore(); store != nil {
		if state := stamping.LoadSealedState(store); state != nil {
			// As after Stamper.SealEpoch, the later time makes this the newest state.
			state.Stamps.Time++
			h.stamping.AddHead(&state.Head)
			h.stamping.AddStamps(&state.Stamps)
		}
		_ = store.Remove()
	}
}

// selectStampStore gives the stamper a store for heldEpoch, or none if that is 0.
func (h *hostedClass) selectStampStore(heldEpoch class.EventIndex) {
	held := &h.stamping.heldStore
	if held.epoch == heldEpoch {
		return
	}
	if held.store != nil {
		// A file that remains is empty.
		_ = held.store.Remove()
	}
	if *held = (heldStampStore{epoch: heldEpoch}); heldEpoch != 0 {
		held.store = h.openStampStore()
	}
	h.stamping.stamper.Store = held.store
}
