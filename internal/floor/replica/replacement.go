package replica

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
)

// The machine that a replica replaces may still run, with the same ID. A peer accepts one certificate for each ID, so one that
// has never answered the replacement may still count the predecessor's votes, and lead a second quorum with them.
// A marker excludes that only for a replacement with a generation, as generations.go explains. Any other waits for every peer.

func (r *recovery) isNewReplacement() bool {
	return r.group.node.config.HasPredecessor && (r.group.lastPosition == initialPosition || r.isRestored) && !r.isAdmitted
}

func (r *recovery) isUnconfirmedReplacement() bool {
	return r.isNewReplacement() && len(r.incarnations) < len(r.group.peers)
}

// mayAcceptPredecessor reports whether peer, or a predecessor of peer that others still accept, may accept this replica's.
func (r *recovery) mayAcceptPredecessor(peer link.NodeID) bool {
	return r.isNewReplacement() && (r.reports[peer] == nil || r.reports[peer].IsUnconfirmedReplacement)
}

func (r *recovery) mayHaveActivePredecessor() bool {
	return slices.ContainsFunc(r.group.peers, r.mayAcceptPredecessor)
}
