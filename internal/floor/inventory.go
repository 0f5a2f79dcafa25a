package floor

import (
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/class"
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

// Inventory lists a shard's classes in ascending order.
type Inventory struct {
	Running []class.ID `cbor:"1,keyasint,omitempty"`
	Ended   []class.ID `cbor:"2,keyasint,omitempty"`
	// Deleted is a subset of Ended, unless a DirectoryCommand omits the other lists so that it adopts no class.
	Deleted []class.ID `cbor:"3,keyasint,omitempty"`
}

func (s *Shard) readInventory(after class.ID) *Inventory {
	var inventory Inventory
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

// adoptClasses gives an ended record to each class of inventory that has none. A class gets its record before its first command, so
// a rollback has lost that one. It returns the records whose end or deletion shard has lost.
func (d *Directory) adoptClasses(entryIndex uint64, shard uint8, inventory *Inventory, conditions Conditions) (ended []ClassRecord) {
	markDeleted := func(record *ClassRecord) {
		d.version.admitEntry(entryIndex)
		d.changeRecord(&DirectoryCommand{Operation: DirectoryMarkDeleted, Route: record.Route}, conditions)
	}
	for position, id := range slices.Concat(inventory.Running, inventory.Ended) {
		if _, exists := d.indexByID[id]; !exists {
			record := ClassRecord{
				Name: fmt.Sprint("lost-", id), Route: link.ClassRoute{ID: id, Shard: shard}, Ended: true,
				EndUnixSeconds: conditions.UnixSeconds, RetentionUnixSeconds: conditions.getRetentionStart(),
			}
			for d.lookupClass(record.Name, 0) != nil {
				record.Name += "-"
			}
			d.version.admitEntry(entryIndex)
			d.addEntry(directoryEntry{Record: record})
		}
		_, isDeleted := slices.BinarySearch(inventory.Deleted, id)
		switch record := &d.entries[d.indexByID[id]].Record; {
		case record.Route.Shard != shard || isDeleted && record.IsDeleted:
		case isDeleted:
			markDeleted(record)
		case record.IsDeleted || record.Ended && position < len(inventory.Running):
			ended = append(ended, *record)
		}
	}
	for _, id := range inventory.Deleted {
		index, exists := d.indexByID[id]
		if !exists || !conditions.HasRules(RulesOfFormat6) {
			continue
		}
		if record := &d.entries[index].Record; record.Route.Shard == shard && !record.IsDeleted {
			markDeleted(record)
		}
	}
	return ended[:min(len(ended), EndedPageLength)]
}
