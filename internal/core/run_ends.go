package core

import (
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/timeline"
)

// saveRunEnds lets the next process tell floor control how long the core was down. It returns the time of its next effect.
func (c *Core) saveRunEnds(now timeline.Instant) timeline.Instant {
	if c.config.SaveRunEnds == nil {
		return timeline.Never
	}
	if now >= c.runEndsSaveAt {
		c.runEndsSaveAt = now.Add(floorclient.RunEndInterval)
		c.config.SaveRunEnds(c.floor.GetRunEnds(now))
	}
	return c.runEndsSaveAt
}
