package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// balanceInterval is the period of a leader's check, and the lag that a healthy follower may have.
	balanceInterval = 250 * time.Millisecond
	// healthyCheckCount checks in a row make a follower fit to lead, so a flapping node gets no group.
	healthyCheckCount = 20
)

// balanceLeadership hands the group to the best-ranked healthy replica, if that is not this leader.
func (e *election) balanceLeadership(now timeline.Instant) {
	g := e.group
	if now < e.nextBalance {
		return
	}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if follower := e.followers[id]; follower != nil {
			if follower.healthyCount++; now >= follower.activeUntil || progress.Match < e.balanceIndex {
				follower.healthyCount = 0
			}
		}
	})
	e.nextBalance, e.balanceIndex = now.Add(balanceInterval), g.appliedIndex
	for _, replica := range g.replicas[:slices.Index(g.replicas, g.node.config.Self)] {
		if follower := e.followers[uint64(replica)]; follower.healthyCount >= healthyCheckCount {
			follower.healthyCount = 0
			g.raft.TransferLeader(uint64(replica))
			return
		}
	}
}

// observeRejection detects a restarted follower that lacks entries which it acknowledged in this term.
// Raft never lowers a follower's progress within a term, so the group needs a new term.
func (e *election) observeRejection(now timeline.Instant, rejection *raftpb.Message) {
	g := e.group
	if !g.recovery.isPeerRecovering(now, rejection.GetFrom()) {
		// The follower is not recovering, so the rejection is a delayed one.
		return
	}
	var match, successor, successorMatch uint64
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == rejection.GetFrom() {
			match = progress.Match
		} else if follower := e.followers[id]; follower != nil && now < follower.activeUntil && progress.Match > successorMatch && !g.recovery.isPeerRecovering(now, id) {
			successor, successorMatch = id, progress.Match
		}
	})
	if (rejection.GetIndex() > match && rejection.GetRejectHint() >= match) || g.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	// A transfer is quicker than an election, but blocks proposals while it lasts, so it is tried once.
	if successor == raft.None || e.failoverTerm == rejection.GetTerm() {
		g.advanceTerm(rejection.GetTerm() + 1)
		return
	}
	e.failoverTerm = rejection.GetTerm()
	g.raft.TransferLeader(successor)
}
