package directory

import (
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// OperationPlace gives the class Route.ID the cores of Route, unless it has cores or has ended. A gateway creates a class that starts
// much later without cores, so that it costs nothing until it is about to be used.
const OperationPlace Operation = 50

// IsPlaced is false for a scheduled class that has no cores yet. Nobody can join such a class.
func (r *ClassRecord) IsPlaced() bool {
	return r.Route.Cores != link.Cores{} || r.Schedule.StartUnixSeconds == 0
}

// MayHaveRun is false if nobody can have joined the class. A rollback, which raises Generation, may have dropped a placement.
func (r *ClassRecord) MayHaveRun() bool {
	return r.IsPlaced() || r.Generation != 0
}

// placeClass applies OperationPlace, and returns the class's record whether or not it has changed.
func (d *Directory) placeClass(entryIndex uint64, command *Command, conditions replicated.Conditions) []ClassRecord {
	index, isFound := d.indexByID[command.Route.ID]
	if !isFound {
		return nil
	}
	record := &d.entries[index].Record
	if !record.IsPlaced() && !record.Ended {
		d.version.AdmitEntry(entryIndex)
		// The attendance has a gap from Route.StartUnixSeconds to the shard's first entry, which is right only after a rollback.
		if !record.MayHaveRun() {
			record.CreatedUnixSeconds = record.Route.StartUnixSeconds
			record.Route.StartUnixSeconds = selectCreationTime(conditions, command.Route.StartUnixSeconds)
		}
		record.Route.Cores, d.digest = command.Route.Cores, 0
	}
	return []ClassRecord{*record}
}
