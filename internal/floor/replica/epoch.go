package replica

import (
	"log/slog"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/timeline"
)

// A restore or an operator's override can drop committed entries that absent replicas and clients hold. Raft assumes that
// this never happens, and would let such a replica diverge. So either starts a new epoch, which is
// the high bits of the term: no log of an earlier epoch can win against it, and a follower that crosses
// into it first proves that its committed state is part of the leader's history.
const epochTermCount = floor.LogEpochTermCount

const (
	// The wall clock advances by epochsPerSecond from the start of 2026, and reaches maxClockEpoch in 2057.
	epochOriginUnixSeconds, epochsPerSecond, maxClockEpoch = 1_767_225_600, 4, 15 << 28
	// maxEpochLead is how far a known epoch can be ahead of a working clock.
	maxEpochLead = 60 * epochsPerSecond
	// maxEpochStep makes two random epochs equal once in a million times.
	maxEpochStep = 1 << 20
)

// drawEpochStart returns the first term of a new epoch. It skips the one after that of term, for adoptPartialSnapshot.
//
// After a restore, no replica may know of an earlier rollback whose epoch clients still hold. So epochs follow unixSeconds, the time on
// which a majority's wall clocks agree. If that is 0 or evidently wrong, a random step at least keeps them distinct.
func (n *Node) drawEpochStart(term uint64, unixSeconds uint32) uint64 {
	lowest, clockEpoch := int64(floor.GetLogEpoch(term))+2, (int64(unixSeconds)-epochOriginUnixSeconds)*epochsPerSecond
	if clockEpoch+maxEpochLead < lowest || clockEpoch > maxClockEpoch {
		clockEpoch = lowest + int64(n.random.Uint64N(maxEpochStep))
	}
	return uint64(max(lowest, clockEpoch)) * epochTermCount
}

// getEpochStart returns the first term of the epoch of term.
func getEpochStart(term uint64) uint64 { return term - term%epochTermCount }

// mayHaveDiverged reports whether a leader's message comes from a later epoch and does not extend this
// replica's committed state.
func (g *group) mayHaveDiverged(message *raftpb.Message) bool {
	if message.GetTerm() < g.hardState.GetTerm() || getEpochStart(message.GetTerm()) <= max(g.lastPosition.Term, g.matched.Term) {
		return false
	}
	commit := g.hardState.GetCommit()
	if commit <= initialPosition.Index && g.transferEpochStart == getEpochStart(message.GetTerm()) {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		return message.GetIndex() < commit || g.hasPartialSnapshot()
	case raftpb.MsgSnap:
		if commit > initialPosition.Index || g.hasPartialSnapshot() {
			return true
		}
		g.transferEpochStart = getEpochStart(message.GetTerm())
	default:
	}
	return false
}

// hasPartialSnapshot reports whether an unfinished snapshot or transfer has left parts that are ahead of the commit index.
func (g *group) hasPartialSnapshot() bool {
	return g.restoredIndex > g.hardState.GetCommit()
}

// resetGroup replaces a replica with an empty one that follows the leader of term. It counts as lost until it has an entry of that
// term's epoch, and whatever an earlier incarnation may have acknowledged.
func (n *Node) resetGroup(now timeline.Instant, old *group, term uint64) {
	old.logger.Warn("discarding the replica's state, which a restore or a forced recovery may have overruled",
		slog.Uint64("applied_index", old.appliedIndex))
	stored := newInitialLog(old.replicas, true)
	old.isDiscarded.Store(true)
	n.storage.deleteKeys(old.id, keyEntry, keyPart, keyFile)
	n.storage.putLog(old.id, stored)
	created, err := newGroup(n, old.id, old.replicas, stored)
	old.requireSuccess(err)
	required := slices.MaxFunc([]logPosition{{Term: getEpochStart(term)}, old.recovery.required}, comparePositions)
	created.recovery.marker = old.recovery.marker
	created.recovery.admitReplica(now, term, required)
	n.groups[slices.Index(n.groups, old)] = created
}

// adoptPartialSnapshot replaces the first election of an epoch that a replica with a partial snapshot has won. Those parts would
// ignore new entries up to their index, and no follower could fetch them. So the replica makes all that it holds a committed
// snapshot, and campaigns again.
func (g *group) adoptPartialSnapshot(now timeline.Instant) {
	g.logger.Warn("completing a partial snapshot that a restore or a forced recovery has left")
	if g.queuedIndex < g.lastPosition.Index {
		entries, err := g.log.Entries(g.queuedIndex+1, g.lastPosition.Index+1, math.MaxUint64)
		g.requireSuccess(err)
		g.queueEntries(now, entries, nil)
	}
	term := g.hardState.GetTerm()
	g.hardState = &raftpb.HardState{Term: &term, Vote: g.hardState.Vote, Commit: new(g.appliedIndex)}
	g.recovery.isAdmitted = false
	g.requireSuccess(g.startRaft())
	var batch *partBatch
	storeAll := func(now timeline.Instant) {
		// No other replica has won term, so none has another snapshot with this position.
		position := logPosition{Term: term - epochTermCount, Index: max(g.lastPosition.Index+1, g.restoredIndex)}
		for _, part := range batch.parts {
			g.storePart(part)
		}
		snapshot := newSnapshot(g.replicas, position)
		g.storeSnapshot(snapshot)
		g.requireSuccess(g.installSnapshot(snapshot))
		g.hardState.Commit = &position.Index
		g.recovery.admitReplica(now, term, position)
	}
	storedIndex := g.snapshots.metadata.GetIndex()
	g.jobs.addJob(job{
		prepare: func() { batch = g.prepareParts(g.machine.ListParts(storedIndex), math.MaxInt) },
		work:    func() { batch.encodeParts() },
		finish:  func(timeline.Instant) { g.runAfterFileChanges(storeAll) },
	})
}
