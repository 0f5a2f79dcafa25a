package directory

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// A class can get its cores long before its start, because somebody has joined it. Only a teacher can start it, so it needs no recorder
// and no gateway's attention until it is due, or a teacher's ticket for it can exist.

// OperationWake keeps the class Route.ID from being dormant for WakeDuration.
const OperationWake Operation = 51

const (
	// PlacementLeadTime is how long before its scheduled start a class is due.
	PlacementLeadTime = time.Hour
	// WakeDuration exceeds the lifetime of a ticket.
	WakeDuration = 13 * time.Hour
)

func (d *Directory) wakeClass(entryIndex uint64, id class.ID, conditions replicated.Conditions) {
	if index, isFound := d.indexByID[id]; isFound {
		d.version.AdmitEntry(entryIndex)
		d.entries[index].WakeUnixSeconds = conditions.UnixSeconds
	}
}

// updateDormancy precedes each OperationList, so that no reader of ClassRecord.IsDormant needs a wall clock.
func (d *Directory) updateDormancy(entryIndex uint64, conditions replicated.Conditions) {
	if !conditions.HasRules(replicated.RulesOfFormat9) || conditions.UnixSeconds == 0 {
		return
	}
	latestDueStart := int64(max(conditions.UnixSeconds, conditions.MaxUnixSeconds)) + int64(PlacementLeadTime/time.Second)
	for _, index := range d.running {
		entry := &d.entries[index]
		isAwake := entry.WakeUnixSeconds != 0 && replicated.SubtractSeconds(conditions.UnixSeconds, entry.WakeUnixSeconds) < WakeDuration
		record := &entry.Record
		isDormant := record.IsPlaced() && record.Milestones == 0 && record.Schedule.StartUnixSeconds > latestDueStart && !isAwake
		if isDormant != record.IsDormant {
			d.version.AdmitEntry(entryIndex)
			record.IsDormant, d.digest = isDormant, 0
		}
	}
}
