// Package logtime measures durations in a shard's log, so that no node's clock decides when a quiz or a removal ends.
//
// The leader proposes a tick each availability.TickInterval. A tick counts only if the leader had applied the previous one when it
// proposed it. Log time therefore stands still while the shard commits nothing, and a step of any clock adds at most one tick.
package logtime

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/availability"
)

// Clock selects the ticks that count for one class.
type Clock struct {
	// TickIndex is the entry of the last tick that has counted.
	TickIndex uint64 `cbor:"1,keyasint,omitempty"`
}

// CountTick reports whether the tick in the entry with index counts. Its leader had applied the entries through appliedIndex, which is 0
// in the first tick of a term: that tick can follow the previous leader's last one at once.
func (c *Clock) CountTick(index, appliedIndex uint64) bool {
	if appliedIndex == 0 || appliedIndex < c.TickIndex {
		return false
	}
	c.TickIndex = index
	return true
}

// Timer counts down a duration. It stands still until the event that has started it has its final stamp, because no student can get that
// event earlier. The zero value is a stopped timer.
type Timer struct {
	// Event is 0 if the timer waits for no stamp.
	Event          class.EventIndex `cbor:"1,keyasint,omitempty"`
	RemainingTicks uint32           `cbor:"2,keyasint,omitempty"`
}

// StartTimer returns a timer that runs for at least duration after the stamp of event.
func StartTimer(event class.EventIndex, duration time.Duration) Timer {
	wholeTicks := (duration + availability.TickInterval - 1) / availability.TickInterval
	// The first tick can follow the stamp at once.
	return Timer{Event: event, RemainingTicks: uint32(wholeTicks) + 1}
}

// IsRunning reports whether the timer has been started, and has not expired.
func (t *Timer) IsRunning() bool { return t.RemainingTicks > 0 }

// ApplyTick takes each tick that counts, and reports whether the timer expires with it. The events through finalIndex have final stamps.
func (t *Timer) ApplyTick(finalIndex class.EventIndex) (hasExpired bool) {
	if !t.IsRunning() || t.Event > finalIndex {
		return false
	}
	t.RemainingTicks--
	if t.IsRunning() {
		return false
	}
	*t = Timer{}
	return true
}
