package directory

import (
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// This file repairs the directory after a restore or a forced recovery has dropped entries of its own log, or of a shard's.

// Inventory lists a shard's classes in ascending order.
type Inventory struct {
	Running []class.ID `cbor:"1,keyasint,omitempty"`
	Ended   []class.ID `cbor:"2,keyasint,omitempty"`
	// Deleted is a subset of Ended, unless a Command omits the other lists so that it adopts no class.
	Deleted []class.ID `cbor:"3,keyasint,omitempty"`
	// LogEpochs has the log epoch of each class of Running and then Ended. It is empty before disk format 10.
	LogEpochs []link.LogEpoch `cbor:"830,keyasint,omitempty"`
}

func (d *Directory) applyAdoption(entryIndex uint64, command *Command, conditions replicated.Conditions) []ClassRecord {
	if command.Operation == OperationAdoptRecording {
		d.adoptRecording(entryIndex, command.Route.ID)
		return nil
	}
	return d.adoptClasses(entryIndex, command.Route.Shard, &command.Inventory, conditions)
}

// adoptClasses gives an ended record to each class of inventory that has none. A class gets its record before its first command, so
// a rollback has lost that one. It also repeats each end and deletion that only shard has, and returns the records whose end or
// deletion shard has lost.
func (d *Directory) adoptClasses(
	entryIndex uint64, shard uint8, inventory *Inventory, conditions replicated.Conditions,
) (ended []ClassRecord) {
	markDeleted := func(record *ClassRecord) {
		d.version.AdmitEntry(entryIndex)
		d.changeRecord(&Command{Operation: OperationMarkDeleted, Route: record.Route}, conditions)
	}
	for position, id := range slices.Concat(inventory.Running, inventory.Ended) {
		if _, exists := d.indexByID[id]; !exists {
			record := ClassRecord{
				Name: fmt.Sprint("lost-", id), Route: link.ClassRoute{ID: id, Shard: shard}, Ended: true,
				EndUnixSeconds: conditions.UnixSeconds, RetentionUnixSeconds: conditions.GetRetentionStart(),
			}
			if position < len(inventory.LogEpochs) {
				record.Route.LogEpoch = inventory.LogEpochs[position]
			}
			for d.lookupClass(record.Name, 0) != nil {
				record.Name += "-"
			}
			d.version.AdmitEntry(entryIndex)
			d.addEntry(classEntry{Record: record, EndSkippedSeconds: d.clock.SkippedSeconds})
			d.applyClassRemovals(&d.entries[len(d.entries)-1].Record, conditions)
		}
		_, isDeleted := slices.BinarySearch(inventory.Deleted, id)
		switch record := &d.entries[d.indexByID[id]].Record; {
		case record.Route.Shard != shard || isDeleted && record.IsDeleted:
		case isDeleted:
			markDeleted(record)
		case record.IsDeleted || record.Ended && position < len(inventory.Running):
			ended = append(ended, *record)
		case !record.Ended && position >= len(inventory.Running) && conditions.HasRules(replicated.RulesOfFormat9):
			d.version.AdmitEntry(entryIndex)
			d.changeRecord(&Command{Operation: OperationEnd, Route: record.Route}, conditions)
		}
	}
	for _, id := range inventory.Deleted {
		index, exists := d.indexByID[id]
		if !exists || !conditions.HasRules(replicated.RulesOfFormat6) {
			continue
		}
		if record := &d.entries[index].Record; record.Route.Shard == shard && !record.IsDeleted {
			markDeleted(record)
		}
	}
	return ended[:min(len(ended), EndedPageLength)]
}

// MayHaveLostRecording reports whether recorders can store a recording of which a rollback has left no trace in r.
func (r *ClassRecord) MayHaveLostRecording() bool {
	return r.IsAdopted() && !r.Schedule.IsRecorded && !r.IsDeleted
}

// adoptRecording unpublishes the recording, because its lost settings may have. It keeps Revision, whose increment would make recorders
// remove the captions that a newer backup names.
func (d *Directory) adoptRecording(entryIndex uint64, id class.ID) {
	if index, exists := d.indexByID[id]; exists && d.entries[index].Record.MayHaveLostRecording() {
		d.version.AdmitEntry(entryIndex)
		record := &d.entries[index].Record
		record.Schedule.IsRecorded, record.Recording.IsUnpublished = true, true
		// No gateway settles an adopted class, and an erasure waits for that milestone.
		record.Milestones |= MilestoneSettled
	}
}

// enterLogEpoch follows a rollback of the directory. Nodes and clients may hold changes of cores that it has lost, so each running
// class gets a generation above any that counting can have reached.
func (d *Directory) enterLogEpoch(entryIndex uint64, conditions replicated.Conditions) {
	if conditions.LogEpoch == d.logEpoch || conditions.LogEpoch == 0 {
		return
	}
	d.version.AdmitEntry(entryIndex)
	d.logEpoch, d.digest = conditions.LogEpoch, 0
	d.tombstoneState.IsMerging = conditions.HasRules(replicated.RulesOfFormat10)
	for _, index := range d.running {
		record := &d.entries[index].Record
		record.Generation = max(record.Generation+1, conditions.UnixSeconds)
		d.restartDormantPeriods(&d.entries[index], conditions)
	}
}

// setShardLogEpoch replays an OperationSetLogEpoch, with which a class kept its ID through a rollback.
func (d *Directory) setShardLogEpoch(entryIndex uint64, route link.ClassRoute) {
	d.version.AdmitEntry(entryIndex)
	for _, index := range d.running {
		if stored := &d.entries[index].Record.Route; stored.Shard == route.Shard {
			stored.LogEpoch, d.digest = route.LogEpoch, 0
		}
	}
}
