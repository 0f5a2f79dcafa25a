package directory

import (
	"time"

	"zuhra.academy/classroom/internal/floor/replicated"
)

const (
	// minLeadIncrease keeps the rounding of Conditions.UnixSeconds from changing the directory.
	minLeadIncrease = time.Second
	// sessionClockSampleInterval is the age at which a sessionClockSample is replaced.
	sessionClockSampleInterval = time.Hour
	// maxContinuation bounds what a step of the replicas' clocks can add to the session clock, whose numbers overflow after 142 years.
	maxContinuation = 7 * 24 * time.Hour
)

// sessionClockSample states that the gateways' session clock had reached Reading, and was Lead ahead of the log's wall time.
type sessionClockSample struct {
	Reading time.Duration `cbor:"1,keyasint,omitempty"`
	Lead    time.Duration `cbor:"2,keyasint,omitempty"`
}

// mergeSessionClock applies the times of an OperationList, and returns a reading that the session clock has reached.
//
// Gateways also number sessions without a quorum. So a gateway's first list, which has no Digest, continues the clock by the wall time
// that has passed. Later ones do not, because each change between leaders with different wall clocks would advance it.
func (d *Directory) mergeSessionClock(entryIndex uint64, command *Command, conditions replicated.Conditions) time.Duration {
	if command.SessionTime > d.sessionTime {
		d.version.AdmitEntry(entryIndex)
		d.sessionTime = command.SessionTime
	}
	if conditions.UnixSeconds == 0 {
		return d.sessionTime
	}
	if command.SessionClock != 0 {
		d.sampleSessionClock(entryIndex, command, conditions)
	}
	if command.Digest != 0 || d.sessionClock.Lead == 0 {
		return d.sessionTime
	}
	continued := time.Duration(conditions.UnixSeconds)*time.Second + d.sessionClock.Lead
	return max(d.sessionTime, d.sessionClock.Reading, min(continued, d.sessionClock.Reading+maxContinuation))
}

// sampleSessionClock lowers the lead only for a reading that has advanced. The replicas' clocks have then been corrected, or the
// next list raises it again.
func (d *Directory) sampleSessionClock(entryIndex uint64, command *Command, conditions replicated.Conditions) {
	// The entry's time is rounded down, and lead must not exceed the true one.
	lead := max(command.SessionClock-time.Duration(getEntryTime(conditions)+1)*time.Second, 0)
	age, change := command.SessionClock-d.sessionClock.Reading, lead-d.sessionClock.Lead
	hasFallen := command.Digest != 0 && age > 0 && change < -replicated.MaxClockSkewSeconds*time.Second
	if change > minLeadIncrease || hasFallen || lead > 0 && d.sessionClock.Lead > 0 && age > sessionClockSampleInterval {
		d.version.AdmitEntry(entryIndex)
		d.sessionClock = sessionClockSample{Reading: command.SessionClock, Lead: lead}
	}
}
