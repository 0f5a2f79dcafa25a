package node

import (
	"fmt"
	"testing"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
)

func TestRelaysSpreadTheirReportsOverThreeGatewaysEach(t *testing.T) {
	const gatewayCount, relayCount = 30, 990
	var gateways []*config.Node
	for index := range gatewayCount {
		gateways = append(gateways, &config.Node{ID: link.NodeID(index), Region: fmt.Sprint(index % 6)})
	}
	var reportCounts [gatewayCount]int
	for index := range relayCount {
		relay := &config.Node{Name: fmt.Sprint("relay-", index), Region: fmt.Sprint(index % 6)}
		targets := selectReportTargets(gateways, relay)
		isLocal := func(position int) bool { return gateways[targets[position]].Region == relay.Region }
		if len(targets) != 3 || targets[0] == targets[1] || !isLocal(0) || !isLocal(1) || isLocal(2) {
			t.Fatalf("targets of %s are %v, expected two gateways of its region and one of another", relay.Name, targets)
		}
		for _, target := range targets {
			reportCounts[target]++
		}
	}
	for _, count := range reportCounts {
		if mean := 3 * relayCount / gatewayCount; count > mean*3/2 {
			t.Fatalf("reports per gateway are %v, expected about %d", reportCounts, mean)
		}
	}
}
