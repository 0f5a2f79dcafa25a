package enrolment

import (
	"sync/atomic"
	"time"
)

// MaxClockError exceeds the resolution of the directory's time, and the delay with which a node learns it.
const MaxClockError = time.Minute

// Clock is the wall time by which nodes issue and check tickets and members' certificates. It follows the time on which a majority of
// the directory's replicas agrees, so that one machine's wrong clock ends no credential. It is safe for concurrent use, and the zero
// value or nil follows the local clock.
type Clock struct{ reading atomic.Pointer[clockReading] }

type clockReading struct {
	agreedTime time.Time
	// receivedAt has a monotonic reading, which a step of the local clock does not change.
	receivedAt time.Time
}

// SetAgreedTime ignores 0.
func (c *Clock) SetAgreedTime(unixSeconds uint32) {
	if unixSeconds != 0 {
		c.reading.Store(&clockReading{agreedTime: time.Unix(int64(unixSeconds), 0), receivedAt: time.Now()})
	}
}

// IsSet reports whether the process has learned the agreed time since its start.
func (c *Clock) IsSet() bool { return c != nil && c.reading.Load() != nil }

// GetLocalError returns how far the local clock is ahead of the agreed time, or 0 if that is unknown or within MaxClockError.
func (c *Clock) GetLocalError() time.Duration {
	if !c.IsSet() {
		return 0
	}
	reading, now := c.reading.Load(), time.Now()
	if difference := now.Sub(reading.agreedTime) - now.Sub(reading.receivedAt); difference.Abs() > MaxClockError {
		return difference
	}
	return 0
}

// GetTime returns the local time without GetLocalError.
func (c *Clock) GetTime() time.Time { return time.Now().Add(-c.GetLocalError()) }
