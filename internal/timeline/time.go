// Package timeline defines the two clocks of the system, a process's local monotonic clock and a
// class's media timeline, and the mapping between them.
package timeline

import (
	"math"
	"time"
)

// Instant is a reading of one process's monotonic clock, in microseconds. Its origin is arbitrary,
// so instants of different processes are not comparable. Drivers pass positive values.
type Instant int64

// Never is the deadline of a state machine that has nothing scheduled.
const Never Instant = math.MaxInt64

// Add returns the instant d after t.
func (t Instant) Add(d time.Duration) Instant { return t + Instant(d/time.Microsecond) }

// Sub returns the duration from earlier to t.
func (t Instant) Sub(earlier Instant) time.Duration {
	return time.Duration(t-earlier) * time.Microsecond
}

// ClassTime is a position on one class's media timeline, in microseconds. Capture times and event
// stamps use it.
type ClassTime int64

// ClassOrigin is the class time at a class's creation. It is well above 0, which stands for an unknown position.
const ClassOrigin = ClassTime(10 * time.Second / time.Microsecond)

// Add returns the position d after t.
func (t ClassTime) Add(d time.Duration) ClassTime { return t + ClassTime(d/time.Microsecond) }

// Sub returns the duration from earlier to t.
func (t ClassTime) Sub(earlier ClassTime) time.Duration {
	return time.Duration(t-earlier) * time.Microsecond
}
