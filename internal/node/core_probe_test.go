package node

import (
	"errors"
	"net"
	"net/netip"
	"testing"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestRelayReachesNoCoreThatAnswersOnlyOverTCP(t *testing.T) {
	listener := mustSucceed(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	cores := []*config.Node{{MediaAddress: netip.MustParseAddrPort(listener.Addr().String())}}
	var err error
	// A single probe can exceed coreProbeTimeout on saturated CPUs.
	for attempt := 0; attempt < 10 && err == nil; attempt++ {
		if new(coreProbe).reachesCore(t.Context(), &config.Node{}, cores) {
			err = errors.New("a core that answers no datagram counts as reachable")
		}
	}
	knownbug.ExpectFailure(t, "K124", err)
}
