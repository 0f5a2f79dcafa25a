package main

import (
	"net/netip"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
)

func TestWHIPAndWHEPNeedNoPublicMediaAddress(t *testing.T) {
	_, cluster, issueToken := startEmptyClass(t)
	for index, node := range cluster.Config.Nodes {
		if address := node.MediaAddress; address.IsValid() {
			// Nothing listens on the next loopback address.
			cluster.Config.Nodes[index].PublicMediaAddress = netip.AddrPortFrom(address.Addr().Next(), address.Port())
		}
	}
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	reloadNodes(t, cluster)
	publishSimulcast(t, cluster.GetGatewayURL("")+api.WHIPPath, issueToken(auth.RoleTeacher, "teacher"))
	player, _ := startPlayer(t, cluster.GetGatewayURL("")+api.WHEPPath, issueToken(auth.RoleStudent, "student"))
	player.waitForCount(t, "audio", 10)
}

func TestStatusExcusesTheNATOfAMachineWithOnlyAGateway(t *testing.T) {
	for address, expected := range map[string]bool{"192.0.2.1:7001": false, "198.51.100.1:7001": true} {
		gateway := config.Node{ControlAddress: netip.MustParseAddrPort("192.0.2.1:7000"), WebRTCAddress: netip.MustParseAddrPort(address)}
		// A cluster without nodes causes no probe.
		if isExcused := mayLackHairpinning(t.Context(), &config.Cluster{}, &gateway); isExcused != expected {
			t.Errorf("webrtc_address %s: mayLackHairpinning = %t, expected %t", address, isExcused, expected)
		}
	}
}
