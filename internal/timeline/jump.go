package timeline

import "time"

// To a process, a jump of its local clock looks like a pause. After a pause the class time is still right, and after a jump it is
// ahead until a parent corrects it.

// confirmationTimeout lets a relay reconnect to a parent. Without one, a gap then counts as a pause, which is far more common.
const confirmationTimeout = 3 * time.Second

// RecordGap notes that the process did not run from start to end. The first unconfirmed gap counts, so that an overload cannot
// prolong confirmationTimeout.
func (c *Clock) RecordGap(start, end Instant) {
	if c.gapEnd == 0 {
		c.gapStart, c.gapEnd = start, end
	}
	c.gapDuration += end.Sub(start)
}

// ConfirmTime takes reached, a time that a core's clock has had. Unless c is ahead of that, the recorded gaps were no jump.
func (c *Clock) ConfirmTime(now Instant, reached ClassTime) {
	if c.gapEnd != 0 && c.GetClassTime(now).Sub(reached) <= StepThreshold {
		c.gapEnd, c.gapDuration = 0, 0
	}
}

// IsUnconfirmed reports whether the class time must not date a record yet, because the local clock may have jumped.
func (c *Clock) IsUnconfirmed(now Instant) bool {
	return c.gapEnd != 0 && now.Sub(c.gapEnd) < confirmationTimeout
}

// GetMaxJump returns by how much jumps can have advanced the class time since it was last confirmed. No timeout applies.
func (c *Clock) GetMaxJump() time.Duration { return c.gapDuration }

// FollowsGap reports whether instant is later than the start of a gap that is not confirmed.
func (c *Clock) FollowsGap(instant Instant) bool { return c.gapEnd != 0 && instant > c.gapStart }

// DiscardOffset makes c not set. The instants before an unconfirmed gap keep their class times.
func (c *Clock) DiscardOffset() {
	next := Clock{jumpedAt: c.jumpedAt, offsetBeforeJump: c.offsetBeforeJump}
	if c.gapEnd != 0 {
		next.jumpedAt, next.offsetBeforeJump = c.gapStart+1, c.GetOffset(c.gapStart)
	}
	*c = next
}
