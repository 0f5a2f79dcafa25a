package httpapi

import (
	"hash/maphash"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// RateLimiter has a token bucket for each key. Its memory is fixed, so keys whose hashes collide share one. It is safe for concurrent use.
type RateLimiter[Key comparable] struct {
	interval, burst time.Duration
	seed            maphash.Seed
	mutex           sync.Mutex
	buckets         []timeline.Bucket
}

// NewRateLimiter returns a limiter that admits burstCount requests of each key at once, and then one in each interval.
func NewRateLimiter[Key comparable](interval time.Duration, burstCount, bucketCount int) *RateLimiter[Key] {
	return &RateLimiter[Key]{
		interval: interval, burst: time.Duration(burstCount) * interval, seed: maphash.MakeSeed(),
		buckets: make([]timeline.Bucket, bucketCount),
	}
}

// AdmitRequest reports whether key is within its limit, and if so counts the request.
func (l *RateLimiter[Key]) AdmitRequest(now timeline.Instant, key Key) bool {
	bucket := &l.buckets[maphash.Comparable(l.seed, key)%uint64(len(l.buckets))]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return bucket.Take(now, l.interval, l.burst)
}
