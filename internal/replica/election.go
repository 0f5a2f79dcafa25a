package replica

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// tickInterval is the period of a leader's heartbeats.
	tickInterval = 50 * time.Millisecond
	// checkQuorumTicks is the period of the check that makes an isolated leader step down.
	checkQuorumTicks = 10
	// leaseTimeout is how long a follower rejects candidates after it last heard from its leader, and
	// how long a response counts toward a leader's quorum.
	leaseTimeout = 300 * time.Millisecond
	// A follower campaigns a random part of campaignJitter after campaignTimeout, which leaves time for
	// the other followers' leases to end.
	campaignTimeout = leaseTimeout + 20*time.Millisecond
	campaignJitter  = 200 * time.Millisecond
	// maxCampaignBackoff bounds the doublings of the timeout after undecided elections, which let a
	// group with slow disks elect a leader.
	maxCampaignBackoff = 4
	// snapshotTimeout is the time after which a leader checks whether a follower got its snapshot.
	snapshotTimeout = 3 * time.Second
)

// election owns a replica's timers. The Raft library draws election timeouts from crypto/rand, which
// a seeded simulation cannot replay. So only a leader is ticked, and a follower's lease and campaign
// are driven from here, with the node's own random source.
type election struct {
	group    *group
	isLeader bool

	// forgetAt and campaignAt apply to other replicas than the leader. campaignAt is 0 before the start.
	forgetAt, campaignAt timeline.Instant
	backoff              int

	nextTick timeline.Instant
	// followers is indexed by Raft ID.
	followers map[uint64]followerTimes
}

type followerTimes struct {
	// activeUntil is leaseTimeout after the last response, and snapshotCheck 0 without a snapshot in flight.
	activeUntil, snapshotCheck timeline.Instant
}

func (e *election) getDeadline() timeline.Instant {
	if e.isLeader {
		return e.nextTick
	}
	return min(e.forgetAt, e.campaignAt)
}

func (e *election) restartTimeout(now timeline.Instant) {
	jitter := time.Duration(e.group.node.random.Int64N(int64(campaignJitter)))
	e.forgetAt, e.campaignAt = now.Add(leaseTimeout), now.Add((campaignTimeout+jitter)<<e.backoff)
}

func (e *election) runTimers(now timeline.Instant) {
	g := e.group
	if e.campaignAt == 0 {
		e.restartTimeout(now)
		// Each group has another first candidate, which spreads the leaders of nodes that start together.
		if g.replicas[int(g.id)%len(g.replicas)] == g.node.config.Self {
			e.campaignAt = now
		}
	}
	if e.isLeader {
		e.runLeaderTimers(now)
		return
	}
	if now >= e.forgetAt {
		e.forgetAt = timeline.Never
		g.requireSuccess(g.raft.ForgetLeader())
	}
	if now >= e.campaignAt {
		if g.raft.BasicStatus().RaftState == raft.StateCandidate {
			e.backoff = min(e.backoff+1, maxCampaignBackoff)
		}
		e.restartTimeout(now)
		g.requireSuccess(g.raft.Campaign())
	}
}

func (e *election) runLeaderTimers(now timeline.Instant) {
	g := e.group
	// A replica that a message has just deposed must not be ticked.
	if now < e.nextTick || g.raft.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	e.nextTick = now.Add(tickInterval)
	for _, replica := range g.replicas {
		id := uint64(replica)
		if times := e.followers[id]; times.snapshotCheck != 0 && now >= times.snapshotCheck {
			e.followers[id] = followerTimes{activeUntil: times.activeUntil}
			// Raft then probes the follower, and sends the snapshot again if it was lost.
			g.raft.ReportSnapshot(id, raft.SnapshotFinish)
		}
	}
	g.raft.Tick()
}

func (e *election) observeRole(now timeline.Instant, state *raft.SoftState) {
	isLeader := state.RaftState == raft.StateLeader
	if state.Lead != raft.None {
		e.backoff = 0
	}
	if isLeader == e.isLeader {
		return
	}
	e.isLeader, e.nextTick, e.followers = isLeader, now.Add(tickInterval), make(map[uint64]followerTimes)
	e.restartTimeout(now)
	e.group.service.discardWatchers()
	e.group.logger.Info("leadership changed", slog.Bool("is_leader", isLeader), slog.Uint64("term", e.group.raft.BasicStatus().GetTerm()))
}

// observeMessage follows the Step of a peer's message.
func (e *election) observeMessage(now timeline.Instant, message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() == e.group.raft.BasicStatus().GetTerm() {
			e.restartTimeout(now)
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if e.isLeader {
			times := e.followers[message.GetFrom()]
			times.activeUntil = now.Add(leaseTimeout)
			e.followers[message.GetFrom()] = times
		}
	default:
	}
}

func (e *election) observeSend(now timeline.Instant, message *raftpb.Message) {
	if message.GetType() == raftpb.MsgSnap && e.isLeader {
		times := e.followers[message.GetTo()]
		times.snapshotCheck = now.Add(snapshotTimeout)
		e.followers[message.GetTo()] = times
	}
}

// hasQuorum reports whether this leader has heard from a majority within leaseTimeout. It notices a
// loss of quorum sooner than Raft's own check, and decides only whether clients send promotions.
func (e *election) hasQuorum(now timeline.Instant) bool {
	activeCount := 1
	for _, times := range e.followers {
		if now < times.activeUntil {
			activeCount++
		}
	}
	return e.isLeader && activeCount > len(e.group.replicas)/2
}
