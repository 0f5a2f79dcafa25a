package replica

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/timeline"
)

// An operator's override can drop committed entries that only absent replicas hold. Raft assumes that
// this never happens, and would let such a replica diverge. So an override starts a new epoch, which is
// the high bits of the term: no log of an earlier epoch can win against it, and a follower that crosses
// into it first proves that its committed state is part of the leader's history.
const epochTermCount = 1 << 32

// getEpochStart returns the first term of the epoch of term.
func getEpochStart(term uint64) uint64 { return term - term%epochTermCount }

// mayHaveDiverged reports whether a leader's message comes from a later epoch and does not extend this
// replica's committed state.
func (g *group) mayHaveDiverged(message *raftpb.Message) bool {
	if message.GetTerm() < g.hardState.GetTerm() || getEpochStart(message.GetTerm()) <= max(g.lastPosition.Term, g.matched.Term) {
		return false
	}
	commit := g.hardState.GetCommit()
	switch message.GetType() {
	case raftpb.MsgApp:
		return message.GetIndex() < commit || len(g.machine.ListParts(commit)) > 0
	case raftpb.MsgSnap:
		// A transfer that has begun from the empty state has only parts of the new epoch.
		return commit > initialPosition.Index || (g.transfer.offer == nil && len(g.machine.ListParts(commit)) > 0)
	default:
		return false
	}
}

// resetGroup replaces a replica with an empty one that follows the leader of term. The old replica has
// acknowledged no entry of that term's epoch, so the new one needs no recovery.
func (n *Node) resetGroup(now timeline.Instant, old *group, term uint64) {
	old.logger.Warn("discarding the replica's state, which a forced recovery may have overruled",
		slog.Uint64("applied_index", old.appliedIndex))
	stored := newInitialLog(old.replicas, old.recovery.hasLostData)
	old.isDiscarded.Store(true)
	n.storage.deleteKeys(old.id, keyEntry, keyPart, keyFile)
	n.storage.putLog(old.id, stored)
	created, err := newGroup(n, old.id, old.replicas, stored)
	old.requireSuccess(err)
	created.recovery.admitReplica(now, term, logPosition{Term: getEpochStart(term)})
	n.groups[slices.Index(n.groups, old)] = created
}
