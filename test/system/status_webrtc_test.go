package system

import (
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

// checkStatusWithWrongWebRTCAddress lets the gateway announce address, on which it does not listen.
func checkStatusWithWrongWebRTCAddress(t *testing.T, cluster *localcluster.Cluster, address netip.Addr) (failure error) {
	gateway := cluster.Config.GetNodes(config.RoleGateway)[0]
	gateway.WebRTCListenAddress = gateway.WebRTCAddress
	gateway.WebRTCAddress = netip.AddrPortFrom(address, gateway.WebRTCAddress.Port())
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	requireSuccess(t, cluster.RestartNode(gateway.ID))
	requireSuccess(t, cluster.WaitUntilReady(t.Context(), gateway.ID))
	reloadNodes(t, cluster)
	waitUntil(t, "status reports no other problem", func() bool {
		output, err := runCommand(t, filepath.Dir(cluster.ConfigPath), "status")
		if err == nil {
			failure = fmt.Errorf("status succeeds although nothing listens on webrtc_address %v", gateway.WebRTCAddress)
		}
		return err == nil || strings.Contains(output, "webrtc_address")
	})
	return failure
}

func TestStatusNamesAnUnreachableWebRTCAddress(t *testing.T) {
	t.Parallel()
	cluster := startIdleCluster(t)
	gateway := cluster.Config.GetNodes(config.RoleGateway)[0]
	requireSuccess(t, checkStatusWithWrongWebRTCAddress(t, cluster, gateway.WebRTCAddress.Addr().Next()))

	translated, directory := cluster.Config.Clone(), filepath.Dir(cluster.ConfigPath)
	relay := translated.GetNodes(config.RoleRelay)[0]
	relay.PublicMediaAddress = netip.AddrPortFrom(gateway.WebRTCAddress.Addr(), relay.MediaAddress.Port())
	requireSuccess(t, translated.Save(filepath.Join(directory, "translated.yaml")))
	// The exit status is not checked, because status also reports that the nodes run with another file.
	if output, _ := runCommand(t, directory, "status --config translated.yaml"); strings.Contains(output, "is unreachable") ||
		strings.Count(output, "is unverified") != 1 {
		t.Errorf("behind a NAT without hairpinning, output = %q, expected one unverified address and no unreachable one", output)
	}

	// Now only UDP is blocked.
	listener := requireValue(net.ListenTCP("tcp", net.TCPAddrFromAddrPort(gateway.WebRTCAddress)))
	defer listener.Close()
	output, err := runCommand(t, filepath.Dir(cluster.ConfigPath), "selftest")
	expected := fmt.Sprintf("webrtc_address %v: no handshake over UDP", gateway.WebRTCAddress)
	if err == nil || !strings.Contains(output, expected) || strings.Count(output, "webrtc_address") != 1 {
		t.Errorf("selftest: error = %v, output = %q, expected only %q", err, output, expected)
	}
}
