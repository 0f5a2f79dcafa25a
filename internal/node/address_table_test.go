package node

import (
	"net/netip"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
)

func TestOnlyAnUnboundAddressIsOverridden(t *testing.T) {
	first, second := netip.MustParseAddrPort("10.0.0.1:7000"), netip.MustParseAddrPort("10.0.0.1:7001")
	other := netip.MustParseAddrPort("192.0.2.1:7000")
	report := addressReport{Node: 1, Addresses: mediaAddresses{second, second}, BoundAddresses: []netip.AddrPort{first, second}}
	for name, test := range map[string]struct {
		node         config.Node
		isOverridden bool
	}{
		"same address":              {config.Node{MediaAddress: second}, false},
		"earlier, bound address":    {config.Node{MediaAddress: first}, false},
		"new address of a NAT":      {config.Node{MediaAddress: second, PublicMediaAddress: other}, false},
		"own address between nodes": {config.Node{MediaAddress: other, PublicMediaAddress: second}, false},
		"no media node":             {config.Node{}, false},
		"unbound address":           {config.Node{MediaAddress: other}, true},
	} {
		test.node.ID = report.Node
		overrides := findAddressOverrides(map[link.NodeID]*config.Node{report.Node: &test.node}, []addressReport{report})
		if isOverridden := overrides[report.Node] == report.Addresses; isOverridden != test.isOverridden {
			t.Errorf("%s: isOverridden = %t, expected %t", name, isOverridden, test.isOverridden)
		}
	}
}

func TestAddressTableKeepsTheNewestReportUntilItExpires(t *testing.T) {
	var table addressTable
	now := time.Unix(1000, 0)
	table.addReports(now, addressReport{Node: 1, SentAt: 2, Digest: "new"})
	table.addReports(now.Add(time.Second), addressReport{Node: 1, SentAt: 1}, addressReport{Node: 1, SentAt: 2})
	for digest, expectedCount := range map[string]int{"new": 0, "old": 1, "": 1} {
		if reports := table.listDifferingReports(digest); len(reports) != expectedCount {
			t.Errorf("listDifferingReports(%q) = %v, expected %d reports", digest, reports, expectedCount)
		}
	}
	if reports := table.listReports(now.Add(addressReportLifetime)); len(reports) != 1 || reports[0].Digest != "new" {
		t.Errorf("reports = %v, expected the first", reports)
	}
	if reports := table.listReports(now.Add(addressReportLifetime + 1)); len(reports) != 0 {
		t.Errorf("reports after the lifetime = %v, expected none", reports)
	}
}
