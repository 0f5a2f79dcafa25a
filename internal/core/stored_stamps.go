package core

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stamping"
	"zuhra.academy/classroom/internal/timeline"
)

// StampStore keeps the state of a core that holds a class's epoch, so that the next process can seal that epoch after a crash. It must
// never return an earlier state than the last, so it cannot be on a disk.
type StampStore interface {
	stamping.Store
	// Remove deletes the state, and releases the store.
	Remove() error
}

// heldStampStore is the store for the epoch that this core holds. With epoch 0, it has the state of an earlier process, which a further
// crash needs again. store is nil if there is neither, or the core could not open one.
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

func (h *hostedClass) loadStoredStamps() {
	if store := h.openStampStore(); store != nil {
		h.stamping.storedState, h.stamping.heldStore.store = stamping.LoadSealedState(store), store
		if h.stamping.storedState == nil {
			h.removeStampStore()
		}
	}
}

// sealStoredEpoch seals the epoch that an earlier process of this core has held at its end, unless a later one is known by then.
func (h *hostedClass) sealStoredEpoch(now timeline.Instant) {
	if s := &h.stamping; s.storedState != nil && h.mayRequestSeal(now) {
		// As after Stamper.SealEpoch, the later time makes this the newest state.
		s.storedState.Stamps.Time++
		s.AddHead(&s.storedState.Head)
		s.AddStamps(&s.storedState.Stamps)
		s.storedState = nil
	}
}

// selectStampStore gives the stamper a store for heldEpoch, or none if that is 0.
func (h *hostedClass) selectStampStore(heldEpoch class.EventIndex) {
	held := &h.stamping.heldStore
	if held.epoch == heldEpoch {
		return
	}
	h.removeStampStore()
	if heldEpoch != 0 {
		*held = heldStampStore{epoch: heldEpoch, store: h.openStampStore()}
		h.stamping.stamper.Store = held.store
	}
}

func (h *hostedClass) removeStampStore() {
	if store := h.stamping.heldStore.store; store != nil {
		// A file that remains is empty.
		_ = store.Remove()
	}
	h.stamping.heldStore, h.stamping.stamper.Store = heldStampStore{}, nil
}
