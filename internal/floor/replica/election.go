package replica

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// tickInterval is the period of a leader's heartbeats.
	tickInterval = 40 * time.Millisecond
	// checkQuorumTicks is the period of the check that makes an isolated leader step down.
	checkQuorumTicks = 12
	// leaseTimeout is how long a follower rejects candidates after it last heard from its leader.
	leaseTimeout = 180 * time.Millisecond
	// quorumTimeout is how long a response counts toward a leader's quorum.
	quorumTimeout = 300 * time.Millisecond
	// The best-ranked follower campaigns after campaignTimeout, when the others' leases have ended, and
	// each further one campaignStagger later. That avoids most split votes, and campaignJitter the rest.
	campaignTimeout = leaseTimeout + 20*time.Millisecond
	campaignStagger = 60 * time.Millisecond
	campaignJitter  = 10 * time.Millisecond
	// candidateTimeout replaces campaignTimeout during an election, which takes two round trips and syncs.
	candidateTimeout = 300 * time.Millisecond
	// maxCampaignBackoff bounds the doublings of the timeout after undecided elections, which let a
	// group with slow disks elect a leader.
	maxCampaignBackoff = 4
	// maxUnansweredTicks is the number of heartbeats that a leader sends without a majority's response.
	// Each carries their count, so a leader that sends but cannot receive is replaced as soon as a dead one.
	maxUnansweredTicks = uint64(campaignTimeout / tickInterval)
	// slowReadTime is the time to read a client's messages on a CPU that is about twenty times slower than usual.
	slowReadTime = time.Millisecond
	// snapshotTimeout is the time after which a leader checks whether a follower got its snapshot.
	snapshotTimeout = 3 * time.Second
)

// election owns a replica's timers. The Raft library draws election timeouts from crypto/rand, which
// a seeded simulation cannot replay. So only a leader is ticked, and a follower's lease and campaign
// are driven from here, with the node's own random source.
type election struct {
	group    *group
	isLeader bool

	// forgetAt and campaignAt apply to other replicas than the leader. Each is due only after the group's allowance for delays.
	forgetAt, campaignAt timeline.Instant
	// heardAt is when this follower last got a message from the leader of heardTerm.
	heardAt   timeline.Instant
	heardTerm uint64
	backoff   int
	// handoverTerm is the last term in which a leader has asked this replica to succeed it.
	handoverTerm uint64
	// Until eagerUntil a pre-vote is repeated quickly, because the peers may not be admitted yet.
	eagerUntil timeline.Instant

	// A tick that is due waits for the next append, whose messages replace its heartbeats, but not beyond nextBroadcast.
	nextTick, nextBroadcast, nextBalance timeline.Instant
	// quorumCheckLead is the time by which Raft's own ticks are ahead of those that the allowance for delays leaves it.
	quorumCheckLead time.Duration
	// balanceIndex is the commit index at the last balance check. lateScore rises while this leader stores entries late.
	balanceIndex uint64
	lateScore    int
	// hasNewEntries is set if the last balance check has raised balanceIndex.
	hasNewEntries bool
	// failoverTerm is the last term in which a follower's lost entries started a transfer.
	failoverTerm uint64
	// followers is indexed by Raft ID.
	followers map[uint64]*followerState
}

type followerState struct {
	// activeUntil is quorumTimeout after the last response, and snapshotCheck 0 without a snapshot in flight.
	activeUntil, snapshotCheck timeline.Instant
	healthyCount               int
	// offeredIndex is 0, or the index of the earliest snapshot that the follower may be transferring.
	offeredIndex uint64
	// lateCount counts the checks in which the follower answered but was late, since it last stored an entry in time.
	lateCount int
	// awaitedIndex was the commit index at awaitedAt. isLagging is set until the follower reaches such an index within maxFollowerLag.
	awaitedIndex uint64
	awaitedAt    timeline.Instant
	isLagging    bool
	// unansweredTicks counts the heartbeats since the last response. It starts below 0, to allow for a response that
	// waits in a peerOutbox, and at first for a long round trip.
	unansweredTicks int
	// sentCommit is the commit index of the last append.
	sentCommit uint64
	// appendedAt is when the follower was last sent entries.
	appendedAt timeline.Instant
	// hasAccepted is set if the follower has accepted the last append that it answered.
	hasAccepted bool
	// largeAppendIndex precedes the entries of the last append above maxRepeatedAppendSize, and is 0 if they were lost.
	largeAppendIndex uint64
	// backlogIndex ends the last append of a backlog, and is 0 once the follower has acknowledged it.
	backlogIndex uint64
	window       appendWindow
	// queuedAppend, whose entries have queuedSize bytes, waits for further entries. It can be nil.
	queuedAppend *raftpb.Message
	queuedSize   int
}

func (e *election) getDeadline() timeline.Instant {
	switch {
	case !e.group.recovery.isAdmitted:
		return timeline.Never
	case e.isLeader:
		return max(e.nextTick, e.nextBroadcast)
	default:
		return min(e.forgetAt, e.campaignAt).Add(e.group.delays.allowance)
	}
}

func (e *election) restartTimeout(now timeline.Instant) {
	g := e.group
	leader, rank := link.NodeID(g.raft.BasicStatus().Lead), slices.Index(g.replicas, g.node.config.Self)
	if slices.Contains(g.replicas[:rank], leader) {
		rank--
	}
	timeout, jitter := campaignTimeout, campaignJitter
	if leader == 0 {
		timeout, jitter = candidateTimeout, campaignStagger
	}
	timeout += time.Duration(rank)*campaignStagger + time.Duration(g.node.random.Int64N(int64(jitter)))
	e.forgetAt, e.campaignAt = now.Add(leaseTimeout), now.Add(timeout<<e.backoff)
}

// startTimers follows the replica's admission. The best-ranked replica campaigns at once, which spreads
// the leaders of nodes that start together. Pre-votes keep it from disturbing a leader.
func (e *election) startTimers(now timeline.Instant) {
	e.restartTimeout(now)
	if e.group.replicas[0] == e.group.node.config.Self {
		e.campaignAt, e.eagerUntil = now, now.Add(candidateTimeout)
	}
}

func (e *election) runTimers(now timeline.Instant) {
	g := e.group
	if !g.recovery.isAdmitted {
		return
	}
	if e.isLeader {
		e.runLeaderTimers(now)
		return
	}
	if now.Add(-g.delays.allowance) >= e.forgetAt {
		e.forgetAt = timeline.Never
		g.requireSuccess(g.raft.ForgetLeader())
	}
	if now.Add(-g.delays.allowance) >= e.campaignAt {
		if g.raft.BasicStatus().RaftState == raft.StateCandidate {
			e.backoff = min(e.backoff+1, maxCampaignBackoff)
		}
		if g.recovery.canSupport(g.lastPosition) {
			g.requireSuccess(g.raft.Campaign())
		}
		e.restartTimeout(now)
		if now < e.eagerUntil {
			e.campaignAt = now.Add(2 * queryInterval)
		}
	}
}

// joinHeartbeat makes a leader's heartbeat due if it is less than half a tick away, so that a node's groups share their packets.
func (e *election) joinHeartbeat(now timeline.Instant) {
	if e.isLeader && e.getDeadline().Sub(now) <= tickInterval/2 {
		e.nextTick, e.nextBroadcast = min(e.nextTick, now), min(e.nextBroadcast, now)
	}
}

func (e *election) runLeaderTimers(now timeline.Instant) {
	g := e.group
	if now < min(e.getDeadline(), g.getProposalDeadline()) {
		return
	}
	e.nextBroadcast = now.Add(tickInterval)
	g.stepProposals()
	// A replica that a message has just deposed must not be ticked.
	if now < e.nextTick || g.raft.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	e.nextTick = max(e.nextTick.Add(tickInterval), now+1)
	for _, peer := range g.peers {
		id := uint64(peer)
		e.followers[id].unansweredTicks++
		if follower := e.followers[id]; follower.snapshotCheck != 0 && now >= follower.snapshotCheck {
			follower.snapshotCheck = 0
			// Raft then probes the follower, and sends the snapshot again if it was lost.
			g.raft.ReportSnapshot(id, raft.SnapshotFinish)
		}
	}
	e.balanceLeadership(now)
	e.tickRaft(now)
}

// tickRaft sends the heartbeats. Raft counts ticks toward its check of the quorum, so it gets only as many as spread that over the
// allowance too. The others only send.
func (e *election) tickRaft(now timeline.Instant) {
	if e.quorumCheckLead >= tickInterval {
		e.quorumCheckLead -= tickInterval
		// Raft takes a local message only from one of its own threads.
		e.group.requireSuccess(e.group.raft.Step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)}))
		return
	}
	e.quorumCheckLead += e.getResponseAllowance(now) / checkQuorumTicks
	e.group.raft.Tick()
}

// getResponseAllowance returns how much later than usual a leader may read its followers' responses. They can wait behind a message
// of every busy client of the node, and the start of a storm gives the leader no time to measure that.
func (e *election) getResponseAllowance(now timeline.Instant) time.Duration {
	readTime := time.Duration(e.group.node.countBusyClients(now)) * slowReadTime
	return min(max(e.group.delays.allowance, readTime), maxAllowance)
}

func (e *election) observeRole(now timeline.Instant, state *raft.SoftState) {
	isLeader := state.RaftState == raft.StateLeader
	if state.Lead != raft.None {
		e.backoff = 0
	}
	if isLeader == e.isLeader {
		return
	}
	if isLeader && e.group.raft.BasicStatus().GetTerm() == e.handoverTerm {
		e.group.node.stats.ReceivedHandovers++
	} else if isLeader {
		e.group.node.stats.WonElections++
	}
	e.isLeader, e.nextTick, e.followers = isLeader, now.Add(tickInterval), make(map[uint64]*followerState)
	for _, peer := range e.group.peers {
		// The election was a response of a majority.
		e.followers[uint64(peer)] = &followerState{activeUntil: now.Add(tickInterval), unansweredTicks: -checkQuorumTicks}
	}
	e.restartTimeout(now)
	e.group.admission = admission{}
	e.group.clients.announceRole(now)
	e.group.logger.Info("leadership changed", slog.Bool("is_leader", isLeader), slog.Uint64("term", e.group.raft.BasicStatus().GetTerm()))
}

// observeMessage follows the Step of a peer's message.
func (e *election) observeMessage(now timeline.Instant, message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() == e.group.raft.BasicStatus().GetTerm() {
			if e.heardTerm == message.GetTerm() {
				e.group.node.delays.recordDelay(now.Sub(e.heardAt) - 2*tickInterval)
			}
			e.heardAt, e.heardTerm = now, message.GetTerm()
			unansweredTicks := min(max(message.GetRejectHint(), 1), maxUnansweredTicks)
			e.restartTimeout(now.Add(-time.Duration(unansweredTicks-1) * tickInterval))
		}
	case raftpb.MsgTimeoutNow:
		e.handoverTerm = message.GetTerm() + 1
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if e.isLeader && message.GetTerm() == e.group.hardState.GetTerm() {
			follower := e.followers[message.GetFrom()]
			follower.activeUntil, follower.unansweredTicks = now.Add(quorumTimeout), -1
			if message.GetType() == raftpb.MsgAppResp {
				follower.observeAppendResponse(message)
				e.group.releaseAppends(now, follower, message)
			}
			if message.GetReject() {
				e.observeRejection(now, message)
			}
		}
	default:
	}
}

// isRedundant reports whether a leader may drop message, which saves two thirds of a busy group's messages:
//   - An append that only announces a new commit index. The next append or heartbeat does that too. While an append is overdue,
//     an empty one may be Raft's probe, without which a full window never reopens.
//   - A heartbeat that accompanies sent or queued entries, if the follower has answered since the last tick. Only a heartbeat is answered
//     without a sync, so a follower with a slow disk still gets them.
func (e *election) isRedundant(now timeline.Instant, message *raftpb.Message) bool {
	if !e.isLeader {
		return false
	}
	follower := e.followers[message.GetTo()]
	if kind := message.GetType(); kind != raftpb.MsgApp {
		isPlainHeartbeat := kind == raftpb.MsgHeartbeat && len(message.GetContext()) == 0
		hasEntries := follower.appendedAt == now || follower.queuedAppend != nil
		return isPlainHeartbeat && hasEntries && follower.hasAccepted && follower.unansweredTicks <= 1
	}
	if len(message.GetEntries()) > 0 {
		follower.appendedAt = now
	}
	isNew := message.GetCommit() > follower.sentCommit
	follower.sentCommit = message.GetCommit()
	return isNew && len(message.GetEntries()) == 0 && follower.hasAccepted && !follower.window.hasOverdueAppend(now)
}

// addUnansweredTicks writes their count into a field that Raft does not use in a leader's messages. It
// returns false if the message must not be sent.
func (e *election) addUnansweredTicks(now timeline.Instant, message *raftpb.Message) bool {
	if kind := message.GetType(); !e.isLeader || kind != raftpb.MsgHeartbeat && kind != raftpb.MsgApp {
		return true
	}
	counts := make([]int, 0, 4)
	for _, follower := range e.followers {
		counts = append(counts, follower.unansweredTicks)
	}
	slices.Sort(counts)
	// The leader and this many followers are a majority.
	count := uint64(max(counts[len(e.group.replicas)/2-1]-int(e.getResponseAllowance(now)/tickInterval), 0))
	if count > 1 {
		message.RejectHint = &count
	}
	return count <= maxUnansweredTicks
}

func (e *election) observeOffer(now timeline.Instant, offer *raftpb.Message) {
	if follower := e.followers[offer.GetTo()]; e.isLeader {
		follower.snapshotCheck = now.Add(snapshotTimeout)
		follower.offeredIndex = cmp.Or(follower.offeredIndex, offer.GetSnapshot().GetMetadata().GetIndex())
	}
}

// hasQuorum reports whether this leader has heard from a majority within quorumTimeout. It notices a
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
