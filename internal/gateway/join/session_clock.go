package join

import (
	"sync"
	"time"

	"zuhra.academy/classroom/internal/link"
)

// SessionClock numbers sessions in the order of their joins at any gateway, to within the delay between gateways. The
// wall clock only seeds it: it then runs on the monotonic clock, and moves forward to any later reading of a peer's,
// of a core's, or of the directory's.
type SessionClock struct {
	mutex sync.Mutex
	// The clock read origin at originAt.
	origin   time.Duration
	originAt time.Time
	lastTick int64
}

// NewSessionClock returns a clock that starts at wallTime.
func NewSessionClock(wallTime time.Time) *SessionClock {
	return &SessionClock{origin: time.Duration(wallTime.UnixNano()), originAt: time.Now()}
}

// Merge moves the clock forward to reading if it is behind that, and returns its own reading.
func (c *SessionClock) Merge(reading time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	elapsed := time.Since(c.originAt)
	c.origin = max(c.origin, reading-elapsed)
	return c.origin + elapsed
}

// GetLastSessionTime returns the reading of the newest session that this clock has numbered, or 0.
func (c *SessionClock) GetLastSessionTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Duration(c.lastTick) * link.SessionResolution
}

// takeSession returns a number above all that this clock has given, and unlike those of any other gateway.
func (c *SessionClock) takeSession(gateway link.NodeID) uint64 {
	tick := int64(c.Merge(0) / link.SessionResolution)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastTick = max(c.lastTick+1, tick)
	return uint64(c.lastTick)<<16 | uint64(gateway)
}
