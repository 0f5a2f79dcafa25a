package directory

import (
	"fmt"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/replicated"
)

func (d *Directory) applyFencedWrite(entryIndex uint64, command *Command, conditions replicated.Conditions, result *Result) {
	if command.Operation == OperationBanFromCourse || command.Operation == OperationUnbanFromCourse {
		d.applyCourseBanWrite(entryIndex, command, conditions, result)
	} else {
		d.applyRecordWrite(entryIndex, command, conditions, result)
	}
}

// applyRecordWrite decides an OperationSetSchedule or OperationSetRecording. The result has the class's newest record, unless the
// write is undecided. Entries before disk format 9 have no fence.
func (d *Directory) applyRecordWrite(entryIndex uint64, command *Command, conditions replicated.Conditions, result *Result) {
	index, isFound := d.indexByID[command.Route.ID]
	if !isFound || command.Operation == OperationSetRecording && !conditions.HasRules(replicated.RulesOfFormat8) {
		return
	}
	record, change := &d.entries[index].Record, (*ClassRecord).setSchedule
	if command.Operation == OperationSetRecording {
		change = (*ClassRecord).setRecording
		if record.IsDeleted {
			d.remnantIndex = entryIndex
		}
	}
	execute := func() class.Refusal {
		start, wasDormant := record.Schedule.StartUnixSeconds, record.IsDormantAt(time.Unix(int64(conditions.UnixSeconds), 0))
		previous := record.Recording
		if !change(record, command) {
			return class.RefusalInvalid
		}
		d.addRecordingTombstones(record, &previous, conditions)
		if record.Schedule.StartUnixSeconds > start && record.IsPlaced() && !wasDormant && conditions.HasRules(replicated.RulesOfFormat9) {
			// A teacher who joined while the class was due has not woken it.
			d.wakeClass(entryIndex, record.Route.ID, conditions)
		}
		if record.Schedule.StartUnixSeconds != start {
			d.continueDormantPeriods(&d.entries[index], conditions)
		}
		d.version.AdmitEntry(entryIndex)
		d.digest = 0
		return 0
	}
	d.decideWrite(entryIndex, command, conditions, result, fence.HashTarget(fmt.Sprint(command.Operation, "/", command.Route.ID)), execute)
	if result.Fence == nil && !result.IsOutcomeUnknown {
		result.Records = []ClassRecord{*record}
	}
}

// decideWrite calls execute for at most one copy of a fenced command, and sets the fields of result that say what became of it.
func (d *Directory) decideWrite(
	entryIndex uint64, command *Command, conditions replicated.Conditions, result *Result, target fence.Target,
	execute func() class.Refusal,
) {
	switch write := (fence.Write{Token: command.Token, Fence: command.Fence, Target: target}); {
	case command.Fence == nil:
		execute()
	case command.Fence.Index == 0:
		result.Fence = fence.New(entryIndex, conditions)
	case !d.writes.CanDecide(entryIndex, write):
		result.IsOutcomeUnknown = true
	default:
		d.version.AdmitEntry(entryIndex)
		decision := d.writes.DecideWrite(entryIndex, conditions, write, execute)
		result.IsConflict = decision.Refusal != 0
		if !result.IsConflict && decision.Target == 0 {
			result.Fence = fence.New(entryIndex, conditions)
		}
	}
}
