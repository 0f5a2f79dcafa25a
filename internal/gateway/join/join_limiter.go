package join

import (
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

const (
	// A person may join once a second, after a burst of 20. Each join counts as load on a relay.
	joinInterval    = time.Second
	joinBurstCount  = 20
	joinBucketCount = 1 << 16
)

func (s *Service) limitJoins(claims *auth.Claims) error {
	if !s.joinLimiter.AdmitRequest(s.fleet.ReadClock(), [2]string{claims.Class, string(claims.User)}) {
		return httpapi.NewError(http.StatusTooManyRequests, api.CodeRateLimited,
			"user %q joins more than once a second; wait and repeat the request", claims.User)
	}
	return nil
}
