package main

import (
	"net/netip"
	"testing"

	"zuhra.academy/classroom/internal/config"
)

func TestStatusExcusesTheNATOfAMachineWithOnlyAGateway(t *testing.T) {
	for address, expected := range map[string]bool{"192.0.2.1:7001": false, "198.51.100.1:7001": true} {
		gateway := config.Node{ControlAddress: netip.MustParseAddrPort("192.0.2.1:7000"), WebRTCAddress: netip.MustParseAddrPort(address)}
		// A cluster without nodes causes no probe.
		if isExcused := mayLackHairpinning(t.Context(), &config.Cluster{}, &gateway); isExcused != expected {
			t.Errorf("webrtc_address %s: mayLackHairpinning = %t, expected %t", address, isExcused, expected)
		}
	}
}
