package config

import (
	"net/netip"
	"strings"
	"testing"
)

func TestTURNURLHasTheHostAndThePortOfThePublicURL(t *testing.T) {
	for publicURL, expected := range map[string]string{
		"":                        "",
		"https://west.test":       "turns:west.test:443?transport=tcp",
		"HTTPS://west.test:8443/": "turns:west.test:8443?transport=tcp",
		"http://127.0.0.1:8080":   "turn:127.0.0.1:8080?transport=tcp",
	} {
		if actual := (&Node{PublicURL: publicURL}).GetTURNURL(); actual != expected {
			t.Errorf("the TURN URL of %q is %q, expected %q", publicURL, actual, expected)
		}
	}
}

func TestTURNNeedsAGatewayWithAPublicURL(t *testing.T) {
	nodes := LayOutNodes([]Machine{{Name: "m1", Region: "north", Address: netip.MustParseAddr("127.0.0.1")}}, 7000, 1)
	cluster, err := Initialize(t.TempDir(), nodes, LayOutFloor(nodes, 1))
	if err != nil {
		t.Fatal(err)
	}
	cluster.HasTURN = true
	if err := cluster.Validate(); err == nil || !strings.Contains(err.Error(), "public_url") {
		t.Errorf("error = %v, expected one that names public_url", err)
	}
	cluster.GetNodes(RoleGateway)[0].PublicURL = "https://north.test"
	if err := cluster.Validate(); err != nil {
		t.Error(err)
	}
}

func TestPublicSecondAddressNeedsTLS(t *testing.T) {
	node := Node{HTTPAddress: netip.MustParseAddrPort("127.0.0.1:443"), SecondHTTPAddress: netip.MustParseAddrPort("[2001:db8::1]:443")}
	if !node.UsesTLS() {
		t.Error("UsesTLS is false, expected true")
	}
}
