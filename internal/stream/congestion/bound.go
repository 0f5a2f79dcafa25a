package congestion

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// maxDoublingCount takes any rate above maxCapacity.
const maxDoublingCount = 10

// bound limits the capacity to rate until a time, and then doubles every doublingTime, so that meeting the
// same limit again loses little. The zero value limits nothing.
type bound struct {
	rate         Rate
	until        timeline.Instant
	doublingTime time.Duration
}

func (b *bound) getRate(now timeline.Instant) Rate {
	switch elapsed := now.Sub(b.until); {
	case elapsed >= maxDoublingCount*b.doublingTime:
		return maxCapacity
	case elapsed <= 0:
		return b.rate
	default:
		return b.rate * Rate(math.Exp2(float64(elapsed)/float64(b.doublingTime)))
	}
}
