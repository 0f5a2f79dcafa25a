package node

import (
	"net/netip"
	"testing"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
)

func TestCoresOwnAddressAppliesUntilTheSettingsChange(t *testing.T) {
	var corrections addressCorrections
	getCore := func(port uint16) *config.Node {
		return &config.Node{ID: 1, MediaAddress: netip.AddrPortFrom(netip.IPv6Loopback(), port)}
	}
	for _, step := range []struct{ listedPort, answeredPort, expectedPort uint16 }{
		{2, 1, 1}, {2, 0, 1}, {2, 3, 3}, {2, 2, 2}, {2, 1, 1}, {4, 0, 4}, {2, 0, 2},
	} {
		getCorrectedCore := func() *config.Node {
			core := getCore(step.listedPort)
			corrections.applyTo(map[link.NodeID]*config.Node{1: core})
			return core
		}
		if step.answeredPort != 0 {
			corrections.addAnswer(getCorrectedCore(), getMediaAddresses(getCore(step.answeredPort)))
		}
		if port := getCorrectedCore().GetPublicMediaAddress().Port(); port != step.expectedPort {
			t.Fatalf("%+v: the core has port %d", step, port)
		}
	}
}
