package api

import (
	"net/netip"
	"testing"

	"zuhra.academy/classroom/internal/wire"
)

func TestRenewalReplacesTheEndpointOfAReusedID(t *testing.T) {
	const expected = "192.0.2.2:7000"
	reply := Reply{Relays: []Endpoint{{Node: 12, Address: netip.MustParseAddrPort("192.0.2.1:7000")}}}
	ApplyRenewal(&reply, &wire.Notice{Cores: []wire.Endpoint{{Node: 12, Address: expected}}})
	if endpoint, _ := reply.FindEndpoint(12); endpoint.Address.String() != expected {
		t.Errorf("node 12 has address %s, expected %s", endpoint.Address, expected)
	}
}
