package directory

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/floor/replicated"
)

// maxDormantPeriodCount bounds ClassRecord.DormantPeriods. Further periods replace the oldest.
const maxDormantPeriodCount = 16

// DormantPeriod is a time in which no teacher can have had a ticket for a class with cores, so that an outage hides no lesson.
type DormantPeriod struct {
	_                                struct{} `cbor:",toarray"`
	StartUnixSeconds, EndUnixSeconds int64
}

// resetDormantPeriods ends the periods of entry at knownUnixSeconds. It adds one from startUnixSeconds, or from the expiry of the last
// wake, until the class is due. A change of the schedule, a wake and a start each need a call.
func (d *Directory) resetDormantPeriods(entry *classEntry, knownUnixSeconds, startUnixSeconds int64, conditions replicated.Conditions) {
	record := &entry.Record
	if !conditions.HasRules(replicated.RulesOfFormat9) || !record.IsPlaced() {
		return
	}
	// Earlier results alias the slice.
	periods := slices.Clone(record.DormantPeriods)
	for index := range periods {
		periods[index].EndUnixSeconds = min(periods[index].EndUnixSeconds, knownUnixSeconds)
	}
	if entry.WakeUnixSeconds != 0 {
		startUnixSeconds = max(startUnixSeconds, int64(entry.WakeUnixSeconds)+int64(WakeDuration/time.Second))
	}
	if record.Milestones == 0 && conditions.UnixSeconds != 0 {
		dueAt := record.Schedule.StartUnixSeconds - int64((PlacementLeadTime+maxClockDifference)/time.Second)
		periods = append(periods, DormantPeriod{StartUnixSeconds: startUnixSeconds, EndUnixSeconds: dueAt})
	}
	periods = slices.DeleteFunc(periods, func(p DormantPeriod) bool { return p.StartUnixSeconds >= p.EndUnixSeconds })
	// Without a period the slice is nil, as in a restored snapshot.
	record.DormantPeriods, d.digest = append([]DormantPeriod(nil), periods[max(len(periods)-maxDormantPeriodCount, 0):]...), 0
}

// continueDormantPeriods is resetDormantPeriods for a change at the time of conditions.
func (d *Directory) continueDormantPeriods(entry *classEntry, conditions replicated.Conditions) {
	d.resetDormantPeriods(entry, int64(conditions.UnixSeconds), int64(conditions.UnixSeconds), conditions)
}

// restartDormantPeriods is resetDormantPeriods for a class whose earlier wakes the directory does not know.
func (d *Directory) restartDormantPeriods(entry *classEntry, conditions replicated.Conditions) {
	d.resetDormantPeriods(entry, 0, int64(conditions.UnixSeconds)+int64(WakeDuration/time.Second), conditions)
}

// GetDormantDuration returns the part of the time from start to end that lies in r.DormantPeriods.
func (r *ClassRecord) GetDormantDuration(start, end time.Time) (duration time.Duration) {
	for _, period := range r.DormantPeriods {
		duration += time.Duration(max(min(period.EndUnixSeconds, end.Unix())-max(period.StartUnixSeconds, start.Unix()), 0)) * time.Second
	}
	return duration
}
