package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// State is a replica's ability to take part in its group.
type State string

// The states of a replica. It passes through the first ones after every start.
const (
	// StateWaiting neither votes nor stores entries, until a leader admits it or all replicas answer.
	StateWaiting State = "waiting"
	// StateMajorityLost waits for an operator, because acknowledged writes may be gone.
	StateMajorityLost State = "majority_lost"
	// StateEpochConflict waits for an operator to choose between the histories of two rollbacks.
	StateEpochConflict State = "epoch_conflict"
	// StateCatchingUp lacks entries that it may have acknowledged before, and cannot lead.
	StateCatchingUp State = "catching_up"
	// StateLagging has fallen behind since it caught up, so that its leader cannot commit with it.
	StateLagging State = "lagging"
	StateServing State = "serving"
	// StateDiskStalled has a write that has not completed within stallTimeout, as on a full disk.
	StateDiskStalled State = "disk_stalled"
	// StateReplaced has learned of a higher generation for its ID, and takes no part.
	StateReplaced State = "replaced"
)

// GroupStatus describes one replica.
type GroupStatus struct {
	Group floor.Group
	State State
	// WaitingFor lists the replicas that a recovery has not heard from.
	WaitingFor []link.NodeID
	// LaggingFollowers is set by a leader.
	LaggingFollowers []link.NodeID
	// DifferingClasses lists archived classes whose files differed from a leader's at their last comparison.
	DifferingClasses []class.ID
	// HasLostData is set until a replica with an empty or replaced store has caught up.
	HasLostData bool
	// Leader is 0 while the replica knows of none.
	Leader                            link.NodeID
	IsLeader                          bool
	Term, AppliedIndex, SnapshotIndex uint64
}

// FormatGroupName returns "directory" or "shard N".
func FormatGroupName(id floor.Group) string {
	if id == floor.DirectoryGroup {
		return "directory"
	}
	return fmt.Sprint("shard ", id)
}

// DescribeState returns the state as a phrase for an operator.
func (s *GroupStatus) DescribeState() string {
	switch {
	case len(s.WaitingFor) == 1:
		return fmt.Sprintf("waiting for its last member, node %d", s.WaitingFor[0])
	case len(s.WaitingFor) > 1:
		return fmt.Sprintf("waiting for a leader, or for nodes %v", s.WaitingFor)
	case s.State == StateMajorityLost:
		return "waiting for an operator: a majority of the replicas has lost its data"
	case s.State == StateEpochConflict:
		return "waiting for an operator: the histories conflict; restart the nodes that missed the last restore or force-recovery " +
			"with an empty data directory"
	case s.State == StateCatchingUp || s.State == StateWaiting || s.State == StateLagging:
		return "catching up"
	case s.State == StateReplaced:
		return "replaced: its peers know a higher generation than its cluster file has; stop it, or run `replica replace` again"
	case s.State == StateDiskStalled:
		return "disk is full or stalled"
	case s.Leader == 0:
		return "no leader"
	default:
		return "serving"
	}
}

// recordLeaderCommit takes each Raft message of a peer. A follower that keeps up receives an entry before any news of its commit.
func (g *group) recordLeaderCommit(now timeline.Instant, peer link.NodeID, message *raftpb.Message) {
	if kind := message.GetType(); message.GetTerm() >= g.hardState.GetTerm() &&
		(kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap) {
		index := max(message.GetCommit(), message.GetIndex(), message.GetSnapshot().GetMetadata().GetIndex())
		g.handleCommit(now, peer, &logPosition{Term: message.GetTerm(), Index: index})
	}
}

func (g *group) handleCommit(_ timeline.Instant, _ link.NodeID, commit *logPosition) {
	if comparePositions(*commit, g.leaderCommit) > 0 {
		g.leaderCommit = *commit
	}
}

// sendCommit overtakes the entries that are queued for a follower, behind which its heartbeats wait.
func (g *group) sendCommit(follower link.NodeID) {
	if mesh, hasBulk := g.node.mesh.(link.BulkMesh); hasBulk {
		commit := logPosition{Term: g.hardState.GetTerm(), Index: g.hardState.GetCommit()}
		mesh.SendBulk(link.Address{Node: follower}, floor.EncodeMessage(floor.MessageCommit, g.id, &commit))
	}
}

func (g *group) getStatus() GroupStatus {
	status := GroupStatus{
		Group: g.id, State: StateServing, Leader: link.NodeID(g.raft.BasicStatus().Lead), IsLeader: g.election.isLeader,
		Term: g.hardState.GetTerm(), AppliedIndex: g.appliedIndex, SnapshotIndex: g.snapshots.metadata.GetIndex(),
		HasLostData:      g.recovery.hasLostData || !g.recovery.isCaughtUp && g.lastPosition == initialPosition,
		DifferingClasses: slices.Clone(g.scrubber.differingClasses),
	}
	for _, peer := range g.peers {
		if status.IsLeader && g.election.followers[uint64(peer)].isLagging {
			status.LaggingFollowers = append(status.LaggingFollowers, peer)
		}
	}
	switch r := &g.recovery; {
	case g.node.isRevoked():
		status.State, status.Leader, status.IsLeader = StateReplaced, 0, false
	case g.node.isStalled:
		status.State, status.Leader, status.IsLeader = StateDiskStalled, 0, false
	case r.isCaughtUp && status.Leader != 0 && g.leaderCommit.Term == status.Term && g.lastPosition.Index < g.leaderCommit.Index:
		status.State = StateLagging
	case r.isCaughtUp:
	case r.hasEpochConflict:
		status.State = StateEpochConflict
	case r.isMajorityLost && status.Leader == 0:
		status.State = StateMajorityLost
	case r.isAdmitted:
		status.State = StateCatchingUp
		if status.Leader == 0 {
			status.WaitingFor = r.listMissingPeers()
		}
	default:
		status.State, status.WaitingFor = StateWaiting, r.listMissingPeers()
	}
	return status
}
