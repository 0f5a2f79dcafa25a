package timeline

import "time"

// Bucket is a token bucket whose tokens are time: it gains one second per second. The zero value is full.
type Bucket struct {
	fullAt Instant
}

// Take removes cost from a bucket of size capacity. It returns false, and removes nothing, if the
// bucket holds less than cost.
func (b *Bucket) Take(now Instant, cost, capacity time.Duration) bool {
	fullAt := max(b.fullAt, now).Add(cost)
	if fullAt.Sub(now) > capacity {
		return false
	}
	b.fullAt = fullAt
	return true
}

// IsFull reports whether the bucket equals the zero value.
func (b *Bucket) IsFull(now Instant) bool { return b.fullAt <= now }
