package timeline

import "time"

const (
	// slewDivisor limits slewing to 1/50 of elapsed time, so frames stay within 2% of their spacing.
	slewDivisor = 50
	// stepThreshold is an error that only a restarted class clock explains. Slewing it away would
	// silence the class for minutes, so the clock steps.
	stepThreshold = 500 * time.Millisecond
)

// Clock maps the local clock to class time. After its first adjustment it slews toward each new
// offset. The zero value is not set.
type Clock struct {
	isSet          bool
	adjustedAt     Instant
	offset, target time.Duration
}

// IsSet reports whether the clock has been adjusted at least once.
func (c *Clock) IsSet() bool { return c.isSet }

// Adjust makes the clock converge to class time = local time + offset.
func (c *Clock) Adjust(now Instant, offset time.Duration) {
	c.offset = c.GetOffset(now)
	if !c.isSet || (offset-c.offset).Abs() > stepThreshold {
		c.offset = offset
	}
	c.isSet, c.adjustedAt, c.target = true, now, offset
}

// GetOffset returns class time minus local time at now.
func (c *Clock) GetOffset(now Instant) time.Duration {
	limit := max(0, now.Sub(c.adjustedAt)) / slewDivisor
	return c.offset + min(max(c.target-c.offset, -limit), limit)
}

// GetClassTime returns the class time at the local instant now.
func (c *Clock) GetClassTime(now Instant) ClassTime { return ClassTime(now.Add(c.GetOffset(now))) }
