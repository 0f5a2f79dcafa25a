package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// InventoryPageLength bounds Inventory.Ended.
const InventoryPageLength = 4096

// InventoryRead is a linearizable read of a shard's Inventory.
type InventoryRead struct {
	// Token returns as Key.Session of the Result.
	Token uint64 `cbor:"1,keyasint"`
	// After omits the ended classes up to this ID.
	After class.ID `cbor:"2,keyasint,omitempty"`
}

// classCreation has the log epoch in which a shard has created a class, unless that preceded disk format 10. It tells whether an erasure
// covers a class whose record the directory has lost.
type classCreation struct {
	IsKnown  bool          `cbor:"1,keyasint,omitempty"`
	LogEpoch link.LogEpoch `cbor:"2,keyasint,omitempty"`
}

func (s *Shard) readInventory(after class.ID) *directory.Inventory {
	var inventory directory.Inventory
	for id, state := range s.classes {
		if !state.head.Ended {
			inventory.Running = append(inventory.Running, id)
		} else if id > after {
			inventory.Ended = append(inventory.Ended, id)
		}
	}
	for id := range s.archives {
		if id > after {
			inventory.Ended = append(inventory.Ended, id)
		}
	}
	slices.Sort(inventory.Running)
	slices.Sort(inventory.Ended)
	inventory.Ended = inventory.Ended[:min(len(inventory.Ended), InventoryPageLength)]
	inventory.Deleted = slices.DeleteFunc(slices.Clone(inventory.Ended), func(id class.ID) bool {
		return s.archives[id].firstFile < FirstAuditFile
	})
	if s.conditions.HasRules(replicated.RulesOfFormat10) {
		for _, id := range slices.Concat(inventory.Running, inventory.Ended) {
			inventory.LogEpochs = append(inventory.LogEpochs, s.getCreationEpoch(id))
		}
	}
	return &inventory
}

// getCreationEpoch returns the current log epoch for an unknown one. That is harmless, because an erasure covers only earlier epochs.
func (s *Shard) getCreationEpoch(id class.ID) link.LogEpoch {
	creation := s.archives[id].creation
	if state := s.classes[id]; state != nil {
		creation = state.creation
	}
	if !creation.IsKnown {
		return s.conditions.LogEpoch
	}
	return creation.LogEpoch
}
