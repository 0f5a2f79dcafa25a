package recorder

import (
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
)

// fallbackRelayCount relays of each region serve a recorder that reaches no core.
const fallbackRelayCount = 2

// ListParents returns the nodes from which a recorder's relay worker can take a class, in order of preference.
func ListParents(topology *placement.Topology, route link.ClassRoute) []link.NodeID {
	parents, relayCounts := route.Cores.GetNodes(), map[string]int{}
	for _, node := range topology.Relays {
		relayCounts[node.Region]++
		if relayCounts[node.Region] <= fallbackRelayCount {
			parents = append(parents, node.ID)
		}
	}
	return parents
}
