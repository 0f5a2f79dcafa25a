package node

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/config"
)

const (
	// Two rounds of coreProbeTimeout end before a gateway gives up its query.
	coreProbeTimeout = 600 * time.Millisecond
	// coreProbeLifetime lets the repetitions of one query share a result.
	coreProbeLifetime = 2 * time.Second
)

// coreProbe tells whether a relay without a class could reach a core. A relay that is cut off soon has no class, because its
// viewers leave.
type coreProbe struct {
	isReachable bool
	expiry      time.Time
}

// reachesCore tries one of cores, which depends on self, and then all of them.
func (p *coreProbe) reachesCore(ctx context.Context, self *config.Node, cores []*config.Node) bool {
	if len(cores) > 0 && time.Now().After(p.expiry) {
		first := int(self.ID) % len(cores)
		p.isReachable = connectToAny(ctx, cores[first:first+1]) || connectToAny(ctx, cores)
		p.expiry = time.Now().Add(coreProbeLifetime)
	}
	return p.isReachable
}

// connectToAny reports whether the media address of one of nodes accepts a TCP connection.
func connectToAny(ctx context.Context, nodes []*config.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, coreProbeTimeout)
	defer cancel()
	var (
		dials       sync.WaitGroup
		isConnected atomic.Bool
	)
	for _, node := range nodes {
		dials.Go(func() {
			if connection, err := new(net.Dialer).DialContext(ctx, "tcp", node.MediaAddress.String()); err == nil {
				isConnected.Store(true)
				cancel()
				_ = connection.Close() // Nothing was written.
			}
		})
	}
	dials.Wait()
	return isConnected.Load()
}
