package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/timeline"
)

// This file keeps a restarted class clock from repeating a time. The class's age is no bound for it, because the earlier clock
// may have been started from a wall clock that was ahead.

const (
	// clockSaveInterval is the period at which a core stores the clocks of its classes.
	clockSaveInterval = time.Second
	// maxUnsavedTime is how far a clock can have run past its StoredClock: one interval, and its write.
	maxUnsavedTime = 2 * clockSaveInterval
	// storedClockRetention keeps a StoredClock until the class's age exceeds it by more than any accepted error of a wall clock.
	storedClockRetention = time.Hour
)

// StoredClock is the last class time that a core has stored for one class.
type StoredClock struct {
	Class            class.ID           `cbor:"1,keyasint"`
	StartUnixSeconds uint32             `cbor:"2,keyasint"`
	Time             timeline.ClassTime `cbor:"3,keyasint"`
}

// clockBounds is what a core knows of a class's clock from before it hosted the class.
type clockBounds struct {
	// stored is from this core's disk, and taughtThrough is floor.Update.TaughtThrough. Each is 0 if it is not known.
	stored, taughtThrough timeline.ClassTime
	// hasFloorUpdate is set once floor control has answered, with or without taughtThrough.
	hasFloorUpdate bool
}

// getReachedTime returns a class time that the clock has had.
func (b *clockBounds) getReachedTime() timeline.ClassTime { return max(b.stored, b.taughtThrough) }

// getUnusedTime returns a class time that the clock cannot have passed before its cores stopped, or 0. Both bounds count, because the
// class may have gone on without this core.
func (b *clockBounds) getUnusedTime() (unused timeline.ClassTime) {
	if b.taughtThrough != 0 {
		unused = b.taughtThrough.Add(attendance.VisitCheckpointInterval + clockSaveInterval)
	}
	if b.stored != 0 {
		unused = max(unused, b.stored.Add(maxUnsavedTime))
	}
	return unused
}

func (h *hostedClass) loadStoredClock() {
	for _, stored := range h.core.storedClocks {
		if stored.Class == h.route.ID && stored.StartUnixSeconds == h.route.StartUnixSeconds {
			h.clockBounds.stored = stored.Time
		}
	}
}

// storeClocks saves the clocks of the running classes with those of the classes that this core has dropped.
func (c *Core) storeClocks(now timeline.Instant) {
	if c.config.SaveClocks == nil || now < c.clocksSaveAt {
		return
	}
	var clocks []StoredClock
	isListed := map[class.ID]bool{}
	for _, h := range c.classes {
		if clock := &h.upstream.Clock; clock.IsSet() && h.endedAt == 0 {
			stored := StoredClock{Class: h.route.ID, StartUnixSeconds: h.route.StartUnixSeconds, Time: clock.GetClassTime(now)}
			clocks = append(clocks, stored)
			isListed[h.route.ID] = true
		}
	}
	if len(clocks) == 0 {
		return
	}
	wallTime := c.config.GetUnixTime(now)
	c.storedClocks = slices.Concat(clocks, slices.DeleteFunc(slices.Clone(c.storedClocks), func(stored StoredClock) bool {
		date := time.Unix(int64(stored.StartUnixSeconds), 0).Add(stored.Time.Sub(timeline.ClassOrigin))
		return isListed[stored.Class] || wallTime.Sub(date) > storedClockRetention
	}))
	c.clocksSaveAt = now.Add(clockSaveInterval)
	c.config.SaveClocks(c.storedClocks)
}
