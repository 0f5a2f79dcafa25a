package join

import (
	"hash/maphash"
	"net/http"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// A person may join once a second, after a burst of 20. Each join counts as load on a relay.
	joinCost  = time.Second
	joinBurst = 20 * joinCost
	// joinBucketCount keeps the buckets' memory fixed. People whose hashes collide share one.
	joinBucketCount = 1 << 16
)

// joinLimiter holds the token buckets of all people. It is safe for concurrent use.
type joinLimiter struct {
	mutex   sync.Mutex
	seed    maphash.Seed
	buckets [joinBucketCount]timeline.Bucket
}

func (s *Service) limitJoins(claims *auth.Claims) error {
	index := maphash.Comparable(s.joinLimiter.seed, [2]string{claims.Class, string(claims.User)}) % joinBucketCount
	s.joinLimiter.mutex.Lock()
	defer s.joinLimiter.mutex.Unlock()
	if !s.joinLimiter.buckets[index].Take(s.fleet.ReadClock(), joinCost, joinBurst) {
		return httpapi.NewError(http.StatusTooManyRequests, api.CodeRateLimited,
			"user %q joins more than once a second; wait and repeat the request", claims.User)
	}
	return nil
}
