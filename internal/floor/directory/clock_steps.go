package directory

import "zuhra.academy/classroom/internal/floor/replicated"

// If most replicas' clocks fall behind, they date the ends of classes too early, and their correction would expire those classes.
// So after a backward step of the entries' time, each forward step postpones the retention of the classes that have ended since,
// until the steps cancel out. An outage looks like a forward step, which can only delay a deletion.

// clockSampleSeconds is the interval at which the directory stores the time, and so the precision of a step.
const clockSampleSeconds = 600

// clockHistory follows the time from which an entry's retention would count.
type clockHistory struct {
	SampleUnixSeconds uint32 `cbor:"1,keyasint,omitempty"`
	// LagSeconds is the part of the backward steps that no forward step has canceled.
	LagSeconds uint32 `cbor:"2,keyasint,omitempty"`
}

// observeClock precedes each command.
func (d *Directory) observeClock(entryIndex uint64, conditions replicated.Conditions) {
	unixSeconds := max(conditions.UnixSeconds, conditions.GetRetentionStart())
	if !conditions.HasRules(replicated.RulesOfFormat9) || unixSeconds == 0 {
		return
	}
	switch step := int64(unixSeconds) - int64(d.clock.SampleUnixSeconds); {
	case step < -replicated.MaxClockSkewSeconds:
		d.clock.LagSeconds += uint32(-step)
	case step < clockSampleSeconds:
		return
	case step >= 2*clockSampleSeconds && d.clock.LagSeconds > 0:
		d.postponeRetentions(uint32(step))
	}
	d.version.AdmitEntry(entryIndex)
	d.clock.SampleUnixSeconds = unixSeconds
}

// postponeRetentions takes a forward step, which cancels the latest backward steps first.
func (d *Directory) postponeRetentions(stepSeconds uint32) {
	lagSeconds := int64(d.clock.LagSeconds) - int64(stepSeconds)
	d.clock.LagSeconds = uint32(max(lagSeconds, 0))
	for index := range d.entries {
		entry := &d.entries[index]
		if delaySeconds := int64(entry.EndLagSeconds) - lagSeconds; entry.EndLagSeconds > 0 && delaySeconds > 0 {
			record := &entry.Record
			record.RetentionUnixSeconds = max(record.EndUnixSeconds, record.RetentionUnixSeconds) + uint32(delaySeconds)
			entry.EndLagSeconds = d.clock.LagSeconds
		}
	}
}
