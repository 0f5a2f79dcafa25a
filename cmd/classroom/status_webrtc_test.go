package main

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestStatusNamesAnUnreachableWebRTCAddress(t *testing.T) {
	cluster := startIdleCluster(t)
	gateway := cluster.Config.GetNodes(config.RoleGateway)[0]
	// The gateway binds its port on another loopback address than the one that it announces.
	gateway.WebRTCListenAddress = gateway.WebRTCAddress
	gateway.WebRTCAddress = netip.AddrPortFrom(gateway.WebRTCAddress.Addr().Next(), gateway.WebRTCAddress.Port())
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	requireSuccess(t, cluster.RestartNode(gateway.ID))
	requireSuccess(t, cluster.WaitUntilReady(t.Context(), gateway.ID))
	reloadNodes(t, cluster)
	var failure error
	waitUntil(t, "status reports no other problem", func() bool {
		output, err := runCommand(t, filepath.Dir(cluster.ConfigPath), "status")
		if err == nil {
			failure = fmt.Errorf("status succeeds although nothing listens on webrtc_address %v", gateway.WebRTCAddress)
		}
		return err == nil || strings.Contains(output, "webrtc_address")
	})
	knownbug.ExpectFailure(t, "K36", failure)
}
