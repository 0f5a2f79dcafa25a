package config

import (
	"fmt"
	"net/netip"
	"testing"
)

func TestFiveReplicasUnlessARegionWouldGetAMajority(t *testing.T) {
	for regions, expected := range map[string]int{"abcdd": 5, "abcde": 5, "abcbc": 5, "abccc": 3, "aaaaa": 5, "abcd": 3} {
		var machines []Machine
		for index, region := range regions {
			machines = append(machines, Machine{Name: fmt.Sprint("m", index), Region: string(region), Address: netip.IPv6Loopback()})
		}
		if count := len((&Cluster{Nodes: LayOutNodes(machines, 7000, 1)}).GetNodes(RoleFloor)); count != expected {
			t.Errorf("regions %s have %d floor nodes, expected %d", regions, count, expected)
		}
	}
}

func TestGatewayWithTwoLoopbackAddressesStaysOnLoopback(t *testing.T) {
	machine := Machine{Name: "m", Region: "a", Address: netip.MustParseAddr("127.0.0.1"), PublicAddress: netip.IPv6Loopback()}
	if address := LayOutNodes([]Machine{machine}, 7000, 1)[0].GetHTTPListenAddress(); !address.Addr().IsLoopback() {
		t.Errorf("the gateway listens on %s, expected a loopback address", address)
	}
}
