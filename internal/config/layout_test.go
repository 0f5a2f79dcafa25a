package config

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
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

func TestEveryGroupSurvivesTheLossOfOneOfThreeOrMoreRegions(t *testing.T) {
	for _, regions := range []string{"abca", "aaaaaaaabc", "aaaaaabbc", "aaaaaabcd", "abcabcabc", "abcd", "abcdef"} {
		var machines []Machine
		for index, region := range regions {
			machines = append(machines, Machine{Name: fmt.Sprint("m", index), Region: string(region), Address: netip.IPv6Loopback()})
		}
		for floorNodeCount := 3; floorNodeCount <= len(machines); floorNodeCount++ {
			nodes := LayOutNodesWithFloorCount(machines, 7000, 1, floorNodeCount)
			groups := LayOutFloor(nodes, 8)
			for _, replicas := range append(groups.Shards, groups.Directory) {
				regionCounts := make(map[string]int)
				for _, id := range replicas {
					regionCounts[nodes[id-1].Region]++
				}
				if len(replicas)-slices.Max(slices.Collect(maps.Values(regionCounts))) <= len(replicas)/2 {
					t.Errorf("regions %s with %d floor nodes: a group has the regions %v", regions, floorNodeCount, regionCounts)
					break
				}
			}
		}
	}
}
