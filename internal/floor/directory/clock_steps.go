package directory

import "zuhra.academy/classroom/internal/floor/replicated"

// Every clock of the cluster can be wrong, at the end of a class or at its deletion. So a retention also needs its whole duration in
// measured time: the time in which the entries' wall time has advanced without a step. An outage cannot be told from a forward step,
// and so delays a deletion.

// clockSampleSeconds is the interval at which the directory stores the time. Gateways append an entry every second.
const clockSampleSeconds = 120

// clockHistory follows the time from which an entry's retention would count.
type clockHistory struct {
	SampleUnixSeconds uint32 `cbor:"1,keyasint,omitempty"`
	// SkippedSeconds is the sum of all steps and outages. A backward step is negative.
	SkippedSeconds int64 `cbor:"2,keyasint,omitempty"`
}

// getEntryTime returns the latest wall time that the entry with conditions can have.
func getEntryTime(conditions replicated.Conditions) uint32 {
	return max(conditions.UnixSeconds, conditions.GetRetentionStart())
}

// observeClock precedes each command.
func (d *Directory) observeClock(entryIndex uint64, conditions replicated.Conditions) {
	unixSeconds := getEntryTime(conditions)
	if !conditions.HasRules(replicated.RulesOfFormat9) || unixSeconds == 0 {
		return
	}
	switch step := int64(unixSeconds) - int64(d.clock.SampleUnixSeconds); {
	case d.clock.SampleUnixSeconds == 0:
	case step < -replicated.MaxClockSkewSeconds || step > clockSampleSeconds+replicated.MaxClockSkewSeconds:
		d.clock.SkippedSeconds += step
	case step < clockSampleSeconds:
		return
	}
	d.version.AdmitEntry(entryIndex)
	d.clock.SampleUnixSeconds = unixSeconds
}

// isExpired reports whether the retention of entry is over at the log entry with conditions, in wall time and in measured time.
func (d *Directory) isExpired(entry *classEntry, query *EndedQuery, conditions replicated.Conditions) bool {
	record, expiry := &entry.Record, int64(query.ExpiryUnixSeconds)
	if query.RetentionSeconds != 0 {
		// The clocks may have stepped since the gateway read them.
		expiry = min(expiry, int64(getEntryTime(conditions))-int64(query.RetentionSeconds))
	}
	skippedSeconds := max(d.clock.SkippedSeconds-entry.EndSkippedSeconds, 0)
	end := int64(max(record.EndUnixSeconds, record.RetentionUnixSeconds)) + skippedSeconds
	return !record.IsDeleted && max(int64(record.Route.StartUnixSeconds), end) < expiry
}
