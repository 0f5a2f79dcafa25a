package replica

import (
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// balanceInterval is the period of a leader's check, and the time by which a healthy replica may store an entry after its commit.
	balanceInterval = 3 * tickInterval
	// healthyCheckCount checks in a row make a follower fit to lead, so a flapping node gets no group.
	healthyCheckCount = int(5 * time.Second / balanceInterval)
	// A leader's own late check adds 2 to its lateScore and any other subtracts 1, so one slow write does not reach maxLateScore.
	maxLateScore = 5
	// After slowCheckCount late checks, a check without a new entry says nothing about a follower's disk.
	slowCheckCount = 3
	// maxFollowerLag is the time from a commit after which the status names a follower that lacks the entry.
	maxFollowerLag = time.Second
)

// balanceLeadership hands the group to the best-ranked healthy replica, if that is not this leader. A leader applies only
// what it has stored, so one whose disk is slower than the majority's hands over to any follower that keeps up. So does one
// whose timers are much later than a follower's.
func (e *election) balanceLeadership(now timeline.Instant) {
	g := e.group
	if now < e.nextBalance {
		return
	}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isLate := progress.Match < e.balanceIndex
		follower := e.followers[id]
		if follower != nil {
			follower.measureLag(now, progress.Match, g.hardState.GetCommit())
			if follower.isLagging && now < follower.activeUntil && progress.State != tracker.StateSnapshot {
				g.sendCommit(link.NodeID(id))
			}
		}
		switch {
		case follower == nil && isLate:
			e.lateScore += 2
		case follower == nil:
			e.lateScore = max(e.lateScore-1, 0)
		case now >= follower.activeUntil:
			follower.healthyCount = 0
		case isLate:
			follower.healthyCount = 0
			if !g.recovery.isPeerRecovering(now, id) {
				follower.lateCount++
			}
		case e.hasNewEntries || follower.lateCount < slowCheckCount:
			follower.healthyCount, follower.lateCount = follower.healthyCount+1, 0
		}
	})
	e.hasNewEntries = g.raft.BasicStatus().GetCommit() > e.balanceIndex
	e.nextBalance, e.balanceIndex = now.Add(balanceInterval), g.raft.BasicStatus().GetCommit()
	successor, isSlow := e.selectSuccessor(now)
	if successor == 0 || g.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	if isSlow {
		g.logger.Warn("handing over, because this node gets too little CPU time",
			slog.Duration("mean_lateness", g.node.delays.meanLateness))
		g.node.delays.startBackoff(now)
	}
	e.followers[uint64(successor)].healthyCount, e.lateScore = 0, 0
	g.raft.TransferLeader(uint64(successor))
}

// selectSuccessor returns the follower that should lead, or 0. isSlow is set if the reason is this node's lateness.
func (e *election) selectSuccessor(now timeline.Instant) (successor link.NodeID, isSlow bool) {
	g := e.group
	lateness, rank := g.node.delays.meanLateness, slices.Index(g.replicas, g.node.config.Self)
	for index, peer := range g.peers {
		healthyCount, report := e.followers[uint64(peer)].healthyCount, g.delays.getReport(now, peer)
		switch {
		case e.lateScore >= maxLateScore && healthyCount > 0:
			return peer, false
		case healthyCount < healthyCheckCount || report.IsBackingOff:
		case lateness > slowLateness && report.MeanLateness < lateness/slowFactor:
			return peer, true
		case index < rank && report.MeanLateness <= slowLateness/2:
			return peer, false
		}
	}
	return 0, false
}

func (f *followerState) measureLag(now timeline.Instant, match, commit uint64) {
	isOverdue := f.awaitedIndex > 0 && match < commit && now.Sub(f.awaitedAt) > maxFollowerLag
	f.isLagging = isOverdue || f.isLagging && match < f.awaitedIndex
	if match >= f.awaitedIndex {
		f.awaitedIndex, f.awaitedAt = commit, now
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
		} else if follower := e.followers[id]; follower != nil && now < follower.activeUntil && progress.Match > successorMatch &&
			!g.recovery.isPeerRecovering(now, id) {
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
