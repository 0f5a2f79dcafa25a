package kernel

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// Origin is the reading of the zero Clock at reference time 0. It keeps instants positive under
// negative offsets.
const Origin = timeline.Instant(time.Hour / time.Microsecond)

// Clock is a process's monotonic clock. The zero value runs with reference time.
type Clock struct {
	Offset time.Duration
	// DriftPPM is the rate error in parts per million. A positive value makes the clock fast.
	DriftPPM float64
}

// ConvertToInstant returns the clock's reading at the reference time at.
func (c Clock) ConvertToInstant(at time.Duration) timeline.Instant {
	return Origin.Add(at + c.Offset + time.Duration(float64(at)*c.DriftPPM*1e-6))
}

// ConvertToTime returns a reference time, at most 2 µs after the first one, at which the clock reads
// instant or more.
func (c Clock) ConvertToTime(instant timeline.Instant) time.Duration {
	if instant >= Origin.Add(never/2) {
		return never
	}
	at := instant.Sub(Origin) - c.Offset
	at = (at - time.Duration(float64(at)*c.DriftPPM/(1e6+c.DriftPPM))).Truncate(time.Microsecond)
	for c.ConvertToInstant(at) < instant {
		at += time.Microsecond
	}
	return at
}
