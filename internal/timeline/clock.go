package timeline

import "time"

const (
	// slewDivisor limits slewing to 1/50 of elapsed time, so frames stay within 2% of their spacing.
	slewDivisor = 50
	// uncertaintyGrowthDivisor ages a measurement by 1 ms each second, several times the drift of two clocks.
	uncertaintyGrowthDivisor = 1000
	// After a longer interval than maxMeasurementInterval, the measured clock may have slewed unobserved for all of it.
	maxMeasurementInterval = 4 * time.Second
	// pathAllowance admits a parent in another region, whose longer path is no less symmetric.
	pathAllowance = 40 * time.Millisecond
	// A route between nodes counts as symmetric if half of its round trip is at most maxSymmetricLag.
	maxSymmetricLag = 60 * time.Millisecond
	// StepThreshold is an error that only a restarted class clock explains. Slewing it away would
	// silence the class for minutes, so the clock steps.
	StepThreshold = 500 * time.Millisecond
)

// Clock maps the local clock to class time. After its first adjustment it slews toward each new
// offset. The zero value is not set.
type Clock struct {
	isSet          bool
	adjustedAt     Instant
	offset, target time.Duration
	// uncertainty is that of the best measurement, which was at measuredAt. The target may follow a later one.
	uncertainty, targetUncertainty time.Duration
	measuredAt                     Instant
	// sourceLag is how far the measured clock may itself be behind.
	sourceLag time.Duration
	// The local clock went from gapStart to gapEnd without the process running. gapEnd is 0 once the class time is confirmed.
	gapStart, gapEnd Instant
	// gapDuration is the sum of that gap and the later ones.
	gapDuration time.Duration
	// The instants before jumpedAt have offsetBeforeJump.
	jumpedAt         Instant
	offsetBeforeJump time.Duration
	// isTargetRetained is set if the last measurement was too uncertain to replace the target.
	isTargetRetained bool
}

// IsSet reports whether the clock has been adjusted at least once.
func (c *Clock) IsSet() bool { return c.isSet }

// Adjust makes the clock converge to class time = local time + offset.
func (c *Clock) Adjust(now Instant, offset time.Duration) {
	c.offset = c.GetOffset(now)
	if !c.isSet || (offset-c.offset).Abs() > StepThreshold {
		c.offset = offset
	}
	c.isSet, c.adjustedAt, c.target = true, now, offset
}

// AddMeasurement follows an offset that is within uncertainty of the truth. One that is far less certain than the best,
// such as a measurement behind a queue, moves it only as far as it proves an error. That error counts against the best.
func (c *Clock) AddMeasurement(now Instant, offset, uncertainty time.Duration) {
	nearest := min(max(c.target, offset-uncertainty), offset+uncertainty)
	c.uncertainty += (nearest - c.target).Abs()
	if interval := now.Sub(c.adjustedAt); interval > maxMeasurementInterval {
		c.uncertainty += min(interval/slewDivisor, StepThreshold/2)
	}
	c.isTargetRetained = false
	if best := c.uncertainty + now.Sub(c.measuredAt)/uncertaintyGrowthDivisor; !c.isSet || uncertainty <= best {
		c.uncertainty, c.measuredAt = uncertainty, now
	} else if uncertainty > best+pathAllowance {
		offset, uncertainty, c.isTargetRetained = nearest, best, true
	}
	c.Adjust(now, offset)
	c.targetUncertainty = uncertainty
}

// SetSourceLag records the GetReportedLag of the last measurement's clock. A retained target keeps the lag of its own source.
func (c *Clock) SetSourceLag(lag time.Duration) {
	if !c.isTargetRetained || lag > c.sourceLag {
		c.sourceLag = lag
	}
}

// GetMaxLag returns how far the clock may be behind the one that it measures, plus that one's reported lag.
func (c *Clock) GetMaxLag(now Instant) time.Duration {
	return c.target + c.targetUncertainty - c.GetOffset(now) + c.sourceLag
}

// GetReportedLag returns the part of GetMaxLag that a node passes on to its children. It is 0 for a clock that follows no other.
func (c *Clock) GetReportedLag(now Instant) time.Duration {
	if lag := c.GetMaxLag(now); lag > maxSymmetricLag && now.Sub(c.adjustedAt) <= maxMeasurementInterval {
		return lag
	}
	return 0
}

// GetTargetOffset returns the offset that the clock is converging to.
func (c *Clock) GetTargetOffset() time.Duration { return c.target }

// FinishSlewing steps to the offset that the clock is converging to.
func (c *Clock) FinishSlewing(now Instant) { c.offset, c.adjustedAt = c.target, now }

// GetOffset returns class time minus local time at now.
func (c *Clock) GetOffset(now Instant) time.Duration {
	limit := max(0, now.Sub(c.adjustedAt)) / slewDivisor
	return c.offset + min(max(c.target-c.offset, -limit), limit)
}

// GetClassTime returns the class time at the local instant now.
func (c *Clock) GetClassTime(now Instant) ClassTime {
	if now < c.jumpedAt {
		return ClassTime(now.Add(c.offsetBeforeJump))
	}
	return ClassTime(now.Add(c.GetOffset(now)))
}
