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
	// maxClockDifference exceeds the difference between the clocks of two nodes, which follow the directory's to within a minute.
	maxClockDifference = 3 * time.Minute
)

// IsDormantAt reports whether no gateway can have admitted a teacher at now. Without a quorum nothing clears IsDormant, and a gateway
// admits teachers as soon as the class is due by its own clock.
func (r *ClassRecord) IsDormantAt(now time.Time) bool {
	return r.IsDormant && r.Schedule.StartUnixSeconds > now.Add(PlacementLeadTime+maxClockDifference).Unix()
}

func (d *Directory) wakeClass(entryIndex uint64, id class.ID, conditions replicated.Conditions) {
	if index, isFound := d.indexByID[id]; isFound {
		d.version.AdmitEntry(entryIndex)
		d.entries[index].WakeUnixSeconds = conditions.UnixSeconds
		d.continueDormantPeriods(&d.entries[index], conditions)
	}
}

// updateDormancy precedes each OperationList.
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
			if isDormant && record.DormantPeriods == nil {
				// The class has got its cores before disk format 9.
				d.restartDormantPeriods(entry, conditions)
			}
		}
	}
}
