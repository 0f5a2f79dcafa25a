package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// Restored replicas may not know of an earlier rollback, so after wrong clocks an old disk, its survivor, can have the higher epoch.
// Raft would then replace the serving majority's log with the survivor's. But a majority has voted in the survivor's epoch, and no
// replica is admitted to a lower one except through a rollback. So a majority that serves in a lower epoch has overruled that log.

// isFromOverruledLog reports whether this replica has a working leader, and the log of the sender of message is in a higher epoch.
func (g *group) isFromOverruledLog(now timeline.Instant, message *raftpb.Message) bool {
	logTerm := message.GetTerm()
	if kind := message.GetType(); kind == raftpb.MsgPreVote || kind == raftpb.MsgVote || isAnswerToDeposedLeader(message) {
		logTerm = message.GetLogTerm()
	}
	if getEpochStart(logTerm) <= g.hardState.GetTerm() {
		return false
	}
	status := g.raft.BasicStatus()
	hasLeader := g.election.hasQuorum(now) || !g.election.isLeader && status.Lead != 0
	return hasLeader && getEpochStart(logTerm) > status.GetTerm()
}

func isAnswerToDeposedLeader(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetIndex() == 0
}

// getSurvivorQuery asks for a marker that is committed after this replica's log has reached its last term.
func (g *group) getSurvivorQuery() recoveryQuery {
	return recoveryQuery{Incarnation: g.node.incarnation + g.lastPosition.Term}
}

// challengeLeader asks the sender of a heartbeat from a lower epoch than this replica's log to prove that it has a majority.
func (g *group) challengeLeader(heartbeat *raftpb.Message) {
	if heartbeat.GetTerm() < getEpochStart(g.lastPosition.Term) {
		g.sendRecoveryQuery(link.NodeID(heartbeat.GetFrom()), g.getSurvivorQuery())
	}
}

// isOverruledBy reports whether report is the proof that challengeLeader has asked for.
func (g *group) isOverruledBy(report *recoveryReport) bool {
	return report.IsMarker && report.Query == g.getSurvivorQuery() && report.Term < getEpochStart(g.lastPosition.Term)
}
