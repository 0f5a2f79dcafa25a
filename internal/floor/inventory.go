package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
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
	return &inventory
}
