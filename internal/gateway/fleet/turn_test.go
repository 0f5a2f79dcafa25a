package fleet

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/config"
)

// newTURNFleet returns a fleet with one gateway in each of regions, and one without a public URL.
func newTURNFleet(hasTURN bool, regions ...string) *Fleet {
	cluster := &config.Cluster{HasTURN: hasTURN, Nodes: []config.Node{{Role: config.RoleGateway, Region: "north"}}}
	for index, region := range regions {
		url := fmt.Sprintf("https://%s%d.test", region, index)
		cluster.Nodes = append(cluster.Nodes, config.Node{Role: config.RoleGateway, Region: region, PublicURL: url})
	}
	return New(Config{}, cluster)
}

func TestClientGetsTheTURNServersOfItsRegionAndOneOfAnother(t *testing.T) {
	for regions, expected := range map[string]string{
		"north":                   "north",
		"south north":             "north south",
		"north north north north": "north north north",
		"north north north south": "north north south",
		"south south south south": "south south south",
	} {
		urls := newTURNFleet(true, strings.Fields(regions)...).SelectTURNURLs("north")
		var actual []string
		for _, url := range urls {
			actual = append(actual, strings.TrimPrefix(url, "turns:")[:len("north")])
		}
		if strings.Join(actual, " ") != expected || len(slices.Compact(slices.Sorted(slices.Values(urls)))) != len(urls) {
			t.Errorf("with gateways in %s, the URLs are %q, expected different ones in %s", regions, urls, expected)
		}
	}
	if urls := newTURNFleet(false, "north").SelectTURNURLs("north"); len(urls) > 0 {
		t.Errorf("without turn, the URLs are %q, expected none", urls)
	}
}

func TestClientsAreSpreadOverTheTURNServersOfTheirRegion(t *testing.T) {
	const clientCount = 4000
	f, counts := newTURNFleet(true, "north", "north", "north", "north", "south"), map[string]int{}
	for range clientCount {
		counts[f.SelectTURNURLs("north")[0]]++
	}
	// The bound is 18 standard deviations below the mean.
	for url, count := range counts {
		if len(counts) != 4 || count < clientCount/8 {
			t.Errorf("%s is first for %d of %d clients, expected a quarter; the counts are %v", url, count, clientCount, counts)
		}
	}
}
