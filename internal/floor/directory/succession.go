package directory

import (
	"cmp"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// A class lives in one log epoch of its shard, which is its Route.LogEpoch. A restore or a forced recovery starts another epoch and can
// drop any part of the lesson, of which recorders and clients still have copies. So the class ends there, and a successor with a new ID
// continues it. Every store that has data of a class ID therefore has a prefix of the same history.

// Operations on successors.
const (
	// OperationSucceed ends the class Route.ID if it is running in another log epoch than Route.LogEpoch, and adds its successor with
	// the first free ID from SuccessorID.
	OperationSucceed Operation = iota + 80
	// OperationOpenSuccessor clears the SourceID of the class Route.ID.
	OperationOpenSuccessor
)

// Succession links the classes that continue one lesson. It is zero for a class that no rollback has interrupted.
type Succession struct {
	// PredecessorID is the class that this one continues, and OriginID the first of the chain.
	PredecessorID class.ID `cbor:"1,keyasint,omitempty"`
	OriginID      class.ID `cbor:"2,keyasint,omitempty"`
	// SourceID is the class from which this one has yet to inherit its content. Until then, nobody can join or change it.
	SourceID    class.ID `cbor:"3,keyasint,omitempty"`
	SuccessorID class.ID `cbor:"4,keyasint,omitempty"`
}

// IsPlaceholder reports whether a successor has replaced the class, and no start of it is known. It is then no lesson of its own.
func (r *ClassRecord) IsPlaceholder() bool {
	return r.Succession.SuccessorID != 0 && r.Milestones&(MilestoneStarted|MilestoneRecordingReady) == 0
}

func (d *Directory) applySuccession(entryIndex uint64, command *Command, conditions replicated.Conditions) {
	index, isFound := d.indexByID[command.Route.ID]
	if !isFound {
		return
	}
	d.version.AdmitEntry(entryIndex)
	switch record := &d.entries[index].Record; {
	case command.Operation == OperationOpenSuccessor:
		record.Succession.SourceID, d.digest = 0, 0
	case !record.Ended && record.Route.LogEpoch != command.Route.LogEpoch:
		successor := newSuccessor(d.entries[index], d.assignID(command.SuccessorID, conditions), command.Route.LogEpoch)
		record.Succession.SuccessorID, successor.CreateToken = successor.Record.Route.ID, command.Token
		successor.Record.LastTombstoneID = d.tombstones.GetLastID()
		d.changeRecord(&Command{Operation: OperationEnd, Route: record.Route}, conditions)
		d.addEntry(successor)
	}
}

// newSuccessor keeps the origin of the class clock and the generation. The successor's attendance therefore has a gap for all the time in
// which the lesson can have taken place under an earlier ID.
func newSuccessor(predecessor classEntry, id class.ID, epoch link.LogEpoch) classEntry {
	record, previous := &predecessor.Record, predecessor.Record.Succession
	route := record.Route
	route.ID, route.LogEpoch = id, epoch
	return classEntry{WakeUnixSeconds: predecessor.WakeUnixSeconds, Record: ClassRecord{
		Name: record.Name, Route: route, Generation: record.Generation, Schedule: record.Schedule, Creator: record.Creator,
		TeacherRegion: record.TeacherRegion, CreatedUnixSeconds: record.CreatedUnixSeconds, DormantPeriods: record.DormantPeriods,
		Recording: RecordingSettings{IsUnpublished: record.Recording.IsUnpublished},
		Succession: Succession{
			PredecessorID: record.Route.ID, OriginID: cmp.Or(previous.OriginID, record.Route.ID),
			SourceID: cmp.Or(previous.SourceID, record.Route.ID),
		},
	}}
}
