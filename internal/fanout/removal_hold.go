package fanout

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// removalHoldTracker follows the steps of the class clock. A node cannot observe a step of its own clock, or one from before it had the
// class, so heartbeats spread the result.
type removalHoldTracker struct {
	hold class.RemovalHold
	// The class clock read classTime at checkedAt.
	classTime timeline.ClassTime
	checkedAt timeline.Instant
}

// HoldRemovals adds a hold from a parent or a peer, or for a step from before this process. It ignores one that lies in the future.
func (c *Channel) HoldRemovals(now timeline.Instant, hold class.RemovalHold) {
	r := &c.admissionState
	if hold.To.Sub(hold.FirstFrom) <= timeline.StepThreshold || hold.To.Sub(c.clock.GetClassTime(now)) > timeline.StepThreshold {
		return
	}
	if merged := r.removals.hold.Merge(hold); merged != r.removals.hold {
		r.removals.hold = merged
		c.enforceAllExclusions()
	}
}

// UpdateRemovalHold observes the class clock, and returns the hold that is active at now, or the zero value.
func (c *Channel) UpdateRemovalHold(now timeline.Instant) class.RemovalHold {
	if !c.clock.IsSet() {
		return class.RemovalHold{}
	}
	t, classNow := &c.admissionState.removals, c.clock.GetClassTime(now)
	if t.classTime != 0 {
		expected := t.classTime.Add(now.Sub(t.checkedAt))
		c.HoldRemovals(now, class.NewRemovalHold(expected, classNow))
		if expected.Sub(classNow) > timeline.StepThreshold {
			// A removal can have ended by the clock that was ahead.
			c.enforceAllExclusions()
		}
	}
	t.classTime, t.checkedAt = classNow, now
	if !t.hold.IsActive(classNow) {
		return class.RemovalHold{}
	}
	return t.hold
}
