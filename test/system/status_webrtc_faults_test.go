//go:build faults

package system

import (
	"net/netip"
	"os/exec"
	"path/filepath"
	"strings"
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
	cluster := startIdleCluster(t)
	knownbug.ExpectFailure(t, "K145", checkStatusWithWrongWebRTCAddress(t, cluster, address))
	for flag, expected := range map[string]string{
		"--json=false": "unverified from this machine; run selftest", "--json": `"unverified":["the webrtc_address of`,
	} {
		output, err := runCommand(t, filepath.Dir(cluster.ConfigPath), "status "+flag)
		if err != nil || !strings.Contains(output, expected) {
			t.Errorf("status %s: error = %v, output = %q, expected %q", flag, err, output, expected)
		}
	}
}
