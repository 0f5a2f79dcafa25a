package directory

import (
	"time"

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

// LimitGapEnd returns the end of a gap in the attendance. Nobody has joined a class without cores since the last rollback, whose time
// is its Generation.
func (r *ClassRecord) LimitGapEnd(start, end time.Time) time.Time {
	if rolledBackAt := time.Unix(int64(r.Generation), 0).UTC(); !r.IsPlaced() && start.Before(rolledBackAt) && rolledBackAt.Before(end) {
		return rolledBackAt
	}
	return end
}

// placeClass applies OperationPlace, and returns the class's record whether or not it has changed.
func (d *Directory) placeClass(entryIndex uint64, command *Command, conditions replicated.Conditions) []ClassRecord {
	index, isFound := d.indexByID[command.Route.ID]
	if !isFound {
		return nil
	}
	record := &d.entries[index].Record
	if !record.IsPlaced() && !record.Ended && record.Succession.SourceID == 0 {
		d.version.AdmitEntry(entryIndex)
		if origin, isMoved := record.selectOrigin(selectCreationTime(conditions, command.Route.StartUnixSeconds), conditions); isMoved {
			record.CreatedUnixSeconds, record.Route.StartUnixSeconds = record.Route.StartUnixSeconds, origin
		}
		mayHaveRun := record.MayHaveRun()
		record.Route.Cores, d.digest = command.Route.Cores, 0
		if mayHaveRun {
			d.restartDormantPeriods(&d.entries[index], conditions)
		} else {
			d.resetDormantPeriods(&d.entries[index], 0, 0, conditions)
		}
	}
	return []ClassRecord{*record}
}

// selectOrigin returns the Route.StartUnixSeconds of a class that is placed at placedUnixSeconds, unless it keeps that of its creation.
// The attendance has a gap from there to the shard's first entry, which is right only if a rollback has dropped a part of the lesson.
func (r *ClassRecord) selectOrigin(placedUnixSeconds uint32, conditions replicated.Conditions) (unixSeconds uint32, isMoved bool) {
	const leadSeconds = int64(PlacementLeadTime / time.Second)
	// Only enterLogEpoch raises the Generation of a class without cores, to the time of the rollback.
	createdAt, dueAt, rolledBackAt := int64(r.Route.StartUnixSeconds), r.Schedule.StartUnixSeconds-leadSeconds, int64(r.Generation)
	switch {
	case !r.MayHaveRun():
		return placedUnixSeconds, true
	case !conditions.HasRules(replicated.RulesOfFormat9) || rolledBackAt < createdAt:
		return 0, false
	case dueAt <= rolledBackAt:
		// The rollback has dropped the regular placement.
		return uint32(dueAt), createdAt < dueAt && dueAt <= int64(placedUnixSeconds)
	default:
		// A join soon after the rollback can continue a lesson that was started early.
		return placedUnixSeconds, int64(placedUnixSeconds) >= min(dueAt, rolledBackAt+leadSeconds)
	}
}
