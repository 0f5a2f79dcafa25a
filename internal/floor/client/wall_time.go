package client

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// wallTimeReading is the last floor.Reply.UnixSeconds that was not 0.
type wallTimeReading struct {
	unixSeconds uint32
	receivedAt  timeline.Instant
}

// GetUnixSeconds returns what the wall clocks of a majority of floor replicas show at instant, or 0 if no reply has had that time.
func (c *Client) GetUnixSeconds(instant timeline.Instant) uint32 {
	if c.wallTime.unixSeconds == 0 {
		return 0
	}
	return uint32(int64(c.wallTime.unixSeconds) + int64(instant.Sub(c.wallTime.receivedAt)/time.Second))
}
