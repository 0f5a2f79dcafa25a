package directory

import (
	"time"

	"zuhra.academy/classroom/internal/floor/replicated"
)

// minLeadIncrease keeps the rounding of Conditions.UnixSeconds from changing the directory.
const minLeadIncrease = time.Second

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
	wallTime := time.Duration(conditions.UnixSeconds) * time.Second
	// wallTime is rounded down, and lead must not exceed the true one.
	if lead := command.SessionClock - wallTime - time.Second; lead > d.sessionClockLead+minLeadIncrease {
		d.version.AdmitEntry(entryIndex)
		d.sessionClockLead = lead
	}
	if command.Digest != 0 || d.sessionClockLead == 0 {
		return d.sessionTime
	}
	return max(d.sessionTime, wallTime+d.sessionClockLead)
}
