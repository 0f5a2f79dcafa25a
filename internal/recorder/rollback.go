package recorder

import (
	"time"

	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/timeline"
)

// A class keeps its log epoch through a restore or a forced recovery, after which its shard no longer answers in that epoch. This file
// reads the events of such a class, which has ended, from the shard's current epoch.

// maxClockDifference bounds the difference between a class clock and the directory's wall clock.
const maxClockDifference = time.Minute

func (c *capture) applyEndedRecord(record *floordirectory.ClassRecord) {
	// The list of running classes can have missed the last replacement.
	c.addBacklogReaders(record)
	duration := max(replicated.SubtractSeconds(record.EndUnixSeconds, record.Route.StartUnixSeconds), 0)
	c.latestEnd = timeline.ClassOrigin.Add(duration + maxClockDifference)
}

func (c *capture) watchEvents(now timeline.Instant) {
	route := c.route
	route.LogEpoch = c.watchedEpoch
	c.recorder.floor.Watch(now, route, c.log.state.Index+1)
}

func (c *capture) followRollback(now timeline.Instant) {
	if epoch := c.recorder.floor.SelectLogEpoch(now, c.route, c.watchedEpoch); c.latestEnd != 0 && epoch != c.watchedEpoch {
		c.watchedEpoch = epoch
		c.watchEvents(now)
	}
}

// isAfterRollback reports whether an event with stamp is no part of the lesson, as when a shard that has lost the end repeats it.
func (c *capture) isAfterRollback(stamp timeline.ClassTime) bool {
	return c.watchedEpoch != c.route.LogEpoch && stamp > c.latestEnd
}
