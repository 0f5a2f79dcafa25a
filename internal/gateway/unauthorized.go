package gateway

import (
	"net/http"
	"net/netip"
	"time"

	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// An address gets 100 prompt replies with status 401, and then ten a second. Each further one waits for unauthorizedDelay.
	unauthorizedInterval    = 100 * time.Millisecond
	unauthorizedBurstCount  = 100
	unauthorizedDelay       = time.Second
	unauthorizedBucketCount = 1 << 12
	// ipv6NetworkBitCount is the prefix length of one subscriber's IPv6 addresses.
	ipv6NetworkBitCount = 64
)

// unauthorizedLimiter paces the requests without a valid token by their source. It delays only their replies, because students with
// valid tokens can share that address behind a NAT or a proxy. It is safe for concurrent use.
type unauthorizedLimiter struct {
	*httpapi.RateLimiter[netip.Prefix]
}

func newUnauthorizedLimiter() unauthorizedLimiter {
	return unauthorizedLimiter{httpapi.NewRateLimiter[netip.Prefix](unauthorizedInterval, unauthorizedBurstCount, unauthorizedBucketCount)}
}

// getDelay counts one refusal for remoteAddress, and returns the time for which its reply must wait.
func (l unauthorizedLimiter) getDelay(now timeline.Instant, remoteAddress string) time.Duration {
	// Invalid addresses share the zero prefix.
	source, _ := netip.ParseAddrPort(remoteAddress)
	address := source.Addr().Unmap()
	network, _ := address.Prefix(min(address.BitLen(), ipv6NetworkBitCount))
	if l.AdmitRequest(now, network) {
		return 0
	}
	return unauthorizedDelay
}

// unauthorizedWriter applies a gateway's unauthorizedLimiter to one reply.
type unauthorizedWriter struct {
	http.ResponseWriter
	gateway       *Gateway
	remoteAddress string
}

// Unwrap serves http.ResponseController.
func (w unauthorizedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// WriteHeader also waits for a canceled request, so that a reset HTTP/2 stream keeps its connection's slot.
func (w unauthorizedWriter) WriteHeader(status int) {
	if status == http.StatusUnauthorized {
		time.Sleep(w.gateway.unauthorizedLimiter.getDelay(w.gateway.Fleet.ReadClock(), w.remoteAddress))
	}
	w.ResponseWriter.WriteHeader(status)
}
