package placement

import (
	"math"
	"slices"

	"zuhra.academy/classroom/internal/link"
)

// MaskRelays replaces each of cores that is a relay with the ID of no core or relay, which then counts as a deleted core. A relay
// would accept a publisher and discard its media. Stored cores can be relays after a restore into another cluster.
func (t *Topology) MaskRelays(cores link.Cores) link.Cores {
	hasNode := func(nodes []Node, id link.NodeID) bool {
		return slices.ContainsFunc(nodes, func(node Node) bool { return node.ID == id })
	}
	for index, core := range cores {
		if !hasNode(t.Relays, core) {
			continue
		}
		unusedID := link.NodeID(math.MaxUint16)
		for hasNode(t.Relays, unusedID) || hasNode(t.Cores, unusedID) || slices.Contains(cores[:], unusedID) {
			unusedID--
		}
		cores[index] = unusedID
	}
	return cores
}
