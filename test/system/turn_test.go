package system

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
)

func TestSelftestChecksEveryTURNServer(t *testing.T) {
	t.Parallel()
	cluster := startIdleCluster(t)
	directory, gateways := filepath.Dir(cluster.ConfigPath), cluster.Config.GetNodes(config.RoleGateway)
	gateway, second := gateways[0], netip.MustParseAddr("127.0.0.2")
	gateway.SecondHTTPAddress = netip.AddrPortFrom(second, gateway.HTTPAddress.Port())
	gateway.PublicURL, cluster.Config.HasTURN = "http://"+gateway.SecondHTTPAddress.String(), true
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	requireSuccess(t, cluster.RestartNode(gateway.ID))
	requireSuccess(t, cluster.WaitUntilReady(t.Context(), gateway.ID))
	reloadNodes(t, cluster)
	requireValue((&api.Client{GatewayURL: gateway.PublicURL}).GetHealth(t.Context()))
	if output, err := runCommand(t, directory, "selftest"); err != nil {
		t.Fatalf("selftest failed with %v: %s", err, output)
	}

	// The gateway serves no TLS, so a browser could not use this URL.
	gateway.PublicURL = "https://" + gateway.SecondHTTPAddress.String()
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	expected := fmt.Sprintf("%s does not relay at turns:%s", gateway.Name, gateway.SecondHTTPAddress)
	if output, err := runCommand(t, directory, "selftest"); err == nil || !strings.Contains(output, expected) {
		t.Errorf("selftest has the error %v and the output %q, expected %q", err, output, expected)
	}
}
