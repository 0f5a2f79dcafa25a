package node

import (
	"slices"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// findRevokedNodes returns the issued IDs that the cluster file lacks, at most wire.MaxRevokedNodeCount. IDs only grow, so
// a higher one than lastNodeID belongs to a node that this process has yet to load. previous is nil at the start.
func (s *settings) findRevokedNodes(previous *settings, lastNodeID link.NodeID) (revoked []link.NodeID) {
	addIfMissing := func(id link.NodeID) {
		if s.nodes[id] == nil && len(revoked) < wire.MaxRevokedNodeCount && !slices.Contains(revoked, id) {
			revoked = append(revoked, id)
		}
	}
	if previous != nil {
		// Clients may still be connected to these, so they come first.
		for _, id := range slices.Concat(previous.cluster.GetNodeIDs(config.RoleCore), previous.revokedNodes) {
			addIfMissing(id)
		}
	}
	for id := range s.nodes {
		lastNodeID = max(lastNodeID, id)
	}
	for id := lastNodeID; id > 0; id-- {
		addIfMissing(id)
	}
	return revoked
}

// getRevokedNodes returns a slice that the caller must not modify.
func (p *process) getRevokedNodes() []link.NodeID { return p.settings.Load().revokedNodes }
