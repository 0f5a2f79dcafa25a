//go:build faults

package main

import (
	"net/netip"
	"os/exec"
	"testing"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/namespace"
)

func TestFaultStatusNamesAnUnreachablePublicWebRTCAddress(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	address := netip.MustParseAddr("192.0.2.9")
	requireSuccess(t, exec.CommandContext(t.Context(), "ip", "address", "add", address.String(), "dev", "lo").Run())
	knownbug.ExpectFailure(t, "K36", checkStatusWithWrongWebRTCAddress(t, startIdleCluster(t), address))
}
