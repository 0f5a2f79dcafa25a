package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	maxAppendSize      = 1 << 20
	maxInflightAppends = 1024
	// maxUncommittedSize bounds a leader's memory while it cannot commit.
	maxUncommittedSize = 32 << 20
	// entryOverhead is added to an entry's size when it counts toward the next snapshot.
	entryOverhead = 128
	// entryHeaderSize covers the proposer's node and port, which precede the proposal in an entry.
	entryHeaderSize = 3
	// markerSize covers the node and incarnation of a recovery marker, which is an entry of proposer 0.
	markerSize      = 10
	incarnationSize = 8
)

// initialPosition is the snapshot of the empty state, which is the same on every replica.
var initialPosition = logPosition{Term: 1, Index: 1}

// group is one replica of one Raft group. A replica's Raft ID is its link.NodeID.
type group struct {
	node *Node
	id   floor.Group
	// replicas is in the order of floor.RankReplicas, and peers is replicas without this one.
	replicas, peers []link.NodeID
	logger          *slog.Logger

	raft *raft.RawNode
	// log holds what is durable: an entry is added when its write completes.
	log *raft.MemoryStorage
	// hardState and lastPosition include writes that are in progress.
	hardState    *raftpb.HardState
	lastPosition logPosition
	proposals    proposalQueue
	admission    admission
	// delayedAppends wait for the next write to start. The appends since the start of the last one hold nextWriteSize bytes.
	delayedAppends []*raftpb.Message
	nextWriteSize  int
	// matched is the last index that this incarnation has acknowledged, with the term in which it did.
	matched logPosition
	// leaderCommit is the leader's term, and the index that its messages assume a current follower to have.
	leaderCommit logPosition
	// transferEpochStart is the epoch of the last transfer that began from the empty state, whose parts cannot have diverged.
	transferEpochStart uint64
	// deletionIndex is at least the index of the last entry that has deleted files.
	deletionIndex uint64
	// candidate is the incarnation of the sender of the MsgVote that is being answered.
	candidate []byte

	// machine and service belong to the applier's tasks.
	machine floor.StateMachine
	service service
	applier applier
	// queuedIndex is the last entry that the applier has got, and appliedIndex the last that it has finished.
	queuedIndex, appliedIndex, appliedTerm uint64
	// restoredIndex is the highest index of a part that has come from the disk or from a transfer.
	restoredIndex uint64
	// jobs encodes and decodes parts and snapshots. fileJobs orders the reads and changes of files, and the writes that depend on them.
	jobs, fileJobs jobQueue
	// dataRequests holds the instant until which repetitions of each are ignored.
	dataRequests map[dataRequest]timeline.Instant
	// isDiscarded tells the jobs that still run that resetGroup has replaced this replica.
	isDiscarded atomic.Bool

	recovery  recovery
	snapshots snapshots
	transfer  transfer
	// partResponses is the sender's side of the peers' transfers.
	partResponses partResponses
	capacity      capacity
	election      election
	delays        groupDelays
	clients       clientTable
	maintenance   maintenance
	scrubber      scrubber
	barrier       readBarrier
	clocks        wallClocks
}

func getVoters(replicas []link.NodeID) (voters []uint64) {
	for _, replica := range slices.Sorted(slices.Values(replicas)) {
		voters = append(voters, uint64(replica))
	}
	return voters
}

func newSnapshot(replicas []link.NodeID, position logPosition) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: &position.Index, Term: &position.Term, ConfState: &raftpb.ConfState{Voters: getVoters(replicas)},
	}}
}

func newInitialLog(replicas []link.NodeID, hasLostData bool) *storedLog {
	hardState := &raftpb.HardState{Term: new(initialPosition.Term)}
	return &storedLog{snapshot: newSnapshot(replicas, initialPosition), hardState: hardState, hasLostData: hasLostData}
}

func newGroup(node *Node, id floor.Group, replicas []link.NodeID, stored *storedLog) (*group, error) {
	voters := getVoters(replicas)
	if voters[0] == 0 || len(slices.Compact(slices.Clone(voters))) != len(voters) {
		return nil, fmt.Errorf("replicas %v must be distinct and non-zero", replicas)
	}
	if storedVoters := stored.snapshot.GetMetadata().GetConfState().GetVoters(); !slices.Equal(storedVoters, voters) {
		return nil, fmt.Errorf("configured replicas %v differ from the replicas %v on disk", voters, storedVoters)
	}
	g := &group{
		node: node, id: id, replicas: floor.RankReplicas(id, replicas), log: raft.NewMemoryStorage(),
		logger: node.config.Logger.With(slog.Int("group", int(id))), clocks: make(wallClocks),
	}
	if id == floor.DirectoryGroup {
		g.machine = floor.NewDirectory()
	} else {
		shard := floor.NewShard()
		g.machine, shard.LoadPart = shard, g.newPartLoader()
	}
	g.peers = slices.DeleteFunc(slices.Clone(g.replicas), func(replica link.NodeID) bool { return replica == node.config.Self })
	g.recovery, g.service, g.election.group, g.snapshots.group = newRecovery(g), newService(g), g, g
	g.maintenance.group, g.scrubber.group, g.dataRequests = g, g, make(map[dataRequest]timeline.Instant)
	g.clients = clientTable{group: g, expiries: map[link.Address]timeline.Instant{}, forwardingPaths: map[link.Address]forwardingPath{}}
	g.snapshots.storedSegments = make(map[floor.PartID][]segment)
	g.partResponses = partResponses{group: g, byPeer: make(map[link.NodeID]*retainedResponse)}
	g.deletionIndex = stored.snapshot.GetMetadata().GetIndex()
	g.transfer.group, g.capacity = g, capacity{group: g, reports: make(map[link.NodeID]capacityReport)}
	g.recovery.hasLostData, g.recovery.isRestored = stored.hasLostData, stored.isRestored
	g.maintenance.endTimes = map[class.ID]timeline.Instant{}
	if !stored.hasLostData && !stored.isRestored {
		g.maintenance.storedAges = stored.endAges
	}
	if err := g.restoreLog(stored); err != nil {
		return nil, fmt.Errorf("%w: %w", link.ErrDamagedStore, err)
	}
	return g, g.startRaft()
}

// startRaft creates the Raft state machine from log and hardState.
func (g *group) startRaft() (err error) {
	if err = g.log.SetHardState(g.hardState); err != nil {
		return err
	}
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(g.node.config.Self), Storage: g.log, Applied: g.queuedIndex, Logger: libraryLogger{g.logger},
		ElectionTick: checkQuorumTicks, HeartbeatTick: 1, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppendSize, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxWindowSize,
		MaxUncommittedEntriesSize: maxUncommittedSize,
	})
	return err
}

func (g *group) restoreLog(stored *storedLog) error {
	for i := range stored.parts {
		if _, err := g.machine.RestorePart(&stored.parts[i]); err != nil {
			return err
		}
		stored.parts[i].Data, g.restoredIndex = nil, max(g.restoredIndex, stored.parts[i].Index)
		if shard, isShard := g.machine.(shardMachine); isShard {
			// The disk has the board and the files of its own part.
			shard.ReleaseBoard(&stored.parts[i])
			shard.TakeFileChanges()
		}
	}
	g.snapshots.adoptMetadata(stored.snapshot.GetMetadata())
	if err := errors.Join(g.installSnapshot(stored.snapshot), g.log.Append(stored.entries)); err != nil {
		return err
	}
	g.lastPosition = g.getDurablePosition()
	// The commit index is stored only along with other writes, so a snapshot can be ahead of it.
	g.hardState = &raftpb.HardState{
		Term: stored.hardState.Term, Vote: stored.hardState.Vote, Commit: new(max(stored.hardState.GetCommit(), g.appliedIndex)),
	}
	if g.hardState.GetCommit() > g.lastPosition.Index {
		return fmt.Errorf("commit index %d on disk exceeds the last index %d", g.hardState.GetCommit(), g.lastPosition.Index)
	}
	return nil
}

// installSnapshot restarts the log at a snapshot whose parts the machine already has.
func (g *group) installSnapshot(snapshot *raftpb.Snapshot) error {
	metadata := snapshot.GetMetadata()
	g.queuedIndex, g.appliedIndex, g.appliedTerm = metadata.GetIndex(), metadata.GetIndex(), metadata.GetTerm()
	g.runOnMachine(func(timeline.Instant) { g.service.setAppliedTerm(metadata.GetTerm()) })
	return g.log.ApplySnapshot(snapshot)
}

// advanceTerm makes the replica a follower in term, if that is later than its own. A peer's response from
// that term is Raft's only public way to do so.
func (g *group) advanceTerm(term uint64) {
	if term > g.raft.BasicStatus().GetTerm() {
		g.requireSuccess(g.raft.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(g.peers[0])), Term: &term}))
	}
}

func (g *group) getDurablePosition() logPosition {
	index, err := g.log.LastIndex()
	g.requireSuccess(err)
	term, err := g.log.Term(index)
	g.requireSuccess(err)
	return logPosition{Term: term, Index: index}
}

func (g *group) sendMessage(peer link.NodeID, kind floor.MessageKind, body any) {
	g.node.mesh.Send(link.Address{Node: peer}, floor.EncodeMessage(kind, g.id, body))
}

// handleMessage reports whether the message was well-formed.
func (g *group) handleMessage(now timeline.Instant, from link.Address, message floor.Message) bool {
	isPeer := slices.Contains(g.peers, from.Node)
	switch message.Kind {
	case floor.MessageProposal, floor.MessagePacedProposal, floor.MessageDeferredProposal, floor.MessageProbe:
		g.clients.observeDirectMessage(now, from)
		return g.handleClientMessage(now, from, message)
	case floor.MessageForwarded:
		return g.handleForwarded(now, from, isPeer, message.Body)
	case floor.MessageCoreStatus:
		return dispatchBody(now, from.Node, message.Body, g.maintenance.handleCoreStatus)
	case floor.MessageSlideRead:
		return g.handleSlideRead(from, message.Body)
	default:
		return isPeer && g.handlePeerMessage(now, from.Node, message)
	}
}

// handlePeerMessage is handleMessage for the kinds that only another replica may send.
func (g *group) handlePeerMessage(now timeline.Instant, peer link.NodeID, message floor.Message) bool {
	switch message.Kind {
	case floor.MessageRaft:
		return g.handleRaftMessage(now, peer, message.Body)
	case floor.MessageRecoveryQuery, floor.MessageRecoveryReport:
		return g.handleRecoveryMessage(now, peer, message)
	case floor.MessagePartRequest:
		return dispatchBody(now, peer, message.Body, g.transfer.handleRequest)
	case floor.MessageCapacity:
		return dispatchBody(now, peer, message.Body, g.capacity.handleReport)
	case floor.MessageDelays:
		return dispatchBody(now, peer, message.Body, g.delays.handleReport)
	case floor.MessageCommit:
		return dispatchBody(now, peer, message.Body, g.handleCommit)
	case floor.MessageArchiveDigest:
		return dispatchBody(now, peer, message.Body, g.scrubber.handleDigest)
	case floor.MessageEndAges:
		return dispatchBody(now, peer, message.Body, g.maintenance.handleEndAges)
	case floor.MessageParts:
		g.transfer.queueResponse(message.Body)
		return true
	default:
		return false
	}
}

func dispatchBody[T any](now timeline.Instant, peer link.NodeID, body []byte, handle func(timeline.Instant, link.NodeID, *T)) bool {
	var decoded T
	if floor.DecodeBody(body, &decoded) != nil {
		return false
	}
	handle(now, peer, &decoded)
	return true
}

func (g *group) handleRaftMessage(now timeline.Instant, peer link.NodeID, body []byte) bool {
	message := &raftpb.Message{}
	if proto.Unmarshal(body, message) != nil || message.GetFrom() != uint64(peer) {
		return false
	}
	if !g.node.acceptGenerations(now, peer, getMessageGenerations(message)) {
		return true
	}
	return message.GetType() == raftpb.MsgApp && g.delayAppend(message) || g.filterRaftMessage(now, peer, message)
}

// filterRaftMessage is the only way from the network into Raft. It withholds or amends what a replica
// that may have lost data must not act on.
func (g *group) filterRaftMessage(now timeline.Instant, peer link.NodeID, message *raftpb.Message) bool {
	if !g.recovery.isAdmitted || g.isFromOverruledLog(now, message) {
		return true
	}
	if g.mayHaveDiverged(message) {
		g.node.resetGroup(now, g, message.GetTerm())
		return true
	}
	g.recordLeaderCommit(now, peer, message)
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if !g.recovery.canSupport(logPosition{Term: message.GetLogTerm(), Index: message.GetIndex()}) {
			return true
		}
		if message.GetType() == raftpb.MsgVote {
			return g.handleVoteRequest(now, message)
		}
	case raftpb.MsgVoteResp:
		// An earlier incarnation can have campaigned in the same term, with another log.
		if !bytes.Equal(message.GetContext(), binary.BigEndian.AppendUint64(nil, g.node.incarnation)) {
			return true
		}
	case raftpb.MsgAppResp:
		if g.rejectsMatchedEntry(message) {
			g.election.observeMessage(now, message)
			return true
		}
	case raftpb.MsgTimeoutNow:
		if !g.recovery.canSupport(g.lastPosition) {
			return true
		}
	case raftpb.MsgHeartbeat:
		g.challengeLeader(message)
		// The leader's commit index relies on acknowledgements that may come from an earlier incarnation.
		// A log that ends with an entry of this leader matches its log too.
		matched := slices.MaxFunc([]logPosition{g.matched, g.lastPosition}, comparePositions)
		message.Commit = new(min(message.GetCommit(), matched.Index))
		if matched.Term != message.GetTerm() {
			message.Commit = nil
		}
	case raftpb.MsgSnap:
		if message.GetSnapshot().GetMetadata().GetIndex() > g.hardState.GetCommit() {
			g.transfer.handleOffer(now, message)
			return true
		}
	default:
	}
	return g.stepMessage(now, message)
}

// handleVoteRequest removes the candidate's incarnation from the context, for writeLog to echo it.
func (g *group) handleVoteRequest(now timeline.Instant, message *raftpb.Message) bool {
	if len(message.GetContext()) < incarnationSize {
		return false
	}
	g.candidate, message.Context = message.Context[:incarnationSize], message.Context[incarnationSize:]
	isValid := g.stepMessage(now, message)
	g.processReady(now)
	return isValid
}

func (g *group) stepMessage(now timeline.Instant, message *raftpb.Message) bool {
	if g.raft.Step(message) != nil {
		return false
	}
	g.election.observeMessage(now, message)
	return true
}

func (g *group) runTimers(now timeline.Instant) {
	// The batches that have just arrived share the round of a heartbeat that is due.
	g.admitBatches(now)
	g.updateDelays(now)
	g.election.runTimers(now)
	g.capacity.runTimers(now)
	g.maintenance.runTimers(now)
	g.scrubber.runTimers(now)
}

// runPendingWork returns the next deadline, and whether it did anything that can cause more work.
func (g *group) runPendingWork(now timeline.Instant) (deadline timeline.Instant, hasWorked bool) {
	deadline = g.admitBatches(now)
	if now >= g.getProposalDeadline() {
		g.stepProposals()
	}
	g.partResponses.deleteExpired(now)
	deadline = min(deadline, g.getProposalDeadline(), g.recovery.runTimers(now), g.snapshots.runTimers(now), g.transfer.runTimers(now))
	hasWorked = g.processReady(now)
	deadline = min(deadline, g.flushDueAppends(now))
	hasWorked = g.startJobs(now, &g.jobs) || hasWorked
	return deadline, g.startJobs(now, &g.fileJobs) || hasWorked
}

// processReady carries out Raft's pending actions, and reports whether there were any.
func (g *group) processReady(now timeline.Instant) bool {
	if !g.raft.HasReady() {
		return false
	}
	ready := g.raft.Ready()
	if ready.SoftState != nil {
		startsEpoch := getEpochStart(g.hardState.GetTerm()) > g.lastPosition.Term
		if ready.RaftState == raft.StateLeader && startsEpoch && g.hasPartialSnapshot() {
			g.adoptPartialSnapshot(now)
			return true
		}
		g.election.observeRole(now, ready.SoftState)
	}
	g.barrier.recordReads(g.node.incarnation, ready.ReadStates)
	g.routeMessages(now, ready.Messages)
	return true
}

func (g *group) routeMessages(now timeline.Instant, messages []*raftpb.Message) {
	for _, message := range messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			g.writeLog(now, message)
		case raft.LocalApplyThread:
			g.queueEntries(now, message.GetEntries(), message.GetResponses())
		case uint64(g.node.config.Self):
			g.requireSuccess(g.raft.Step(message))
		default:
			if g.election.isLeader && message.GetType() == raftpb.MsgApp {
				g.queueAppend(now, message)
			} else {
				g.sendRaftMessage(now, message)
			}
		}
	}
}

func (g *group) sendRaftMessage(now timeline.Instant, message *raftpb.Message) {
	if g.node.isRevoked() || g.election.isRedundant(now, message) || !g.election.addUnansweredTicks(now, message) {
		return
	}
	if g.election.isLeader && message.GetType() == raftpb.MsgHeartbeat {
		// The heartbeat's commit index would tell the follower that it lags.
		g.flushAppend(now, g.election.followers[message.GetTo()])
	}
	g.prepareSend(now, message)
	data, err := proto.MarshalOptions{}.MarshalAppend(floor.NewMessageHeader(floor.MessageRaft, g.id), message)
	g.requireSuccess(err)
	data = g.node.appendGenerations(data)
	switch peer, kind := link.NodeID(message.GetTo()), message.GetType(); {
	case kind == raftpb.MsgApp && g.election.isLeader && g.election.followers[message.GetTo()].selectsBulk(message):
		g.node.sendBulk(link.Address{Node: peer}, data)
	case kind == raftpb.MsgHeartbeatResp && len(message.GetContext()) == 0 && g.matched == g.lastPosition &&
		g.matched.Index >= g.leaderCommit.Index:
		// No read and no append waits for this response.
		g.node.outbox.deferMessage(now, peer, data)
	default:
		g.node.outbox.sendMessage(now, peer, data)
	}
}

func (g *group) prepareSend(now timeline.Instant, message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgVote:
		message.Context = append(binary.BigEndian.AppendUint64(nil, g.node.incarnation), message.Context...)
	case raftpb.MsgAppResp:
		acknowledged := logPosition{Term: message.GetTerm(), Index: message.GetIndex()}
		// The answer to a deposed leader has index 0, and acknowledges nothing.
		if !message.GetReject() && acknowledged.Index > 0 && comparePositions(acknowledged, g.matched) > 0 {
			g.matched = acknowledged
		}
		if epochStart := getEpochStart(g.lastPosition.Term); epochStart > 0 && isAnswerToDeposedLeader(message) {
			// Raft does not read this field here. isFromOverruledLog does.
			message.LogTerm = &epochStart
		}
	case raftpb.MsgHeartbeat:
		if commit := g.hardState.GetCommit(); commit > message.GetCommit() {
			// Raft caps Commit at the follower's progress, and does not read this field. recordLeaderCommit does.
			message.Index = &commit
		}
	case raftpb.MsgApp:
		if g.election.isLeader {
			g.election.followers[message.GetTo()].omitRepeatedEntries(message)
		}
	case raftpb.MsgSnap:
		g.election.observeOffer(now, message)
	default:
	}
}

// writeLog stores a MsgStorageAppend. Its responses, which are all votes and acknowledgements of
// entries, leave only when it and every earlier write are durable.
func (g *group) writeLog(now timeline.Instant, message *raftpb.Message) {
	store, snapshot, entries := g.node.storage, message.GetSnapshot(), message.GetEntries()
	hasSnapshot := !raft.IsEmptySnap(snapshot)
	mustSync := hasSnapshot || len(entries) > 0
	if message.GetTerm() != 0 {
		if message.GetTerm() != g.hardState.GetTerm() || message.GetVote() != g.hardState.GetVote() {
			mustSync = true
			g.election.restartTimeout(now)
		}
		g.hardState = &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}
	}
	for _, response := range message.GetResponses() {
		if response.GetType() == raftpb.MsgVoteResp {
			response.Context = g.candidate
		}
	}
	if hasSnapshot {
		g.storeSnapshot(snapshot)
	}
	if len(entries) > 0 {
		store.deleteEntries(g.id, entries[0].GetIndex(), g.lastPosition.Index)
		store.putEntries(g.id, entries)
		g.recovery.observeMarkers(entries)
		last := entries[len(entries)-1]
		g.lastPosition = logPosition{Term: last.GetTerm(), Index: last.GetIndex()}
	}
	if mustSync {
		store.putHardState(g.id, g.hardState)
	}
	store.runWhenDurable(func(now timeline.Instant) {
		if hasSnapshot {
			g.requireSuccess(g.installSnapshot(snapshot))
		}
		g.requireSuccess(g.log.Append(entries))
		g.routeMessages(now, message.GetResponses())
	})
}

// storeSnapshot replaces the stored log with a snapshot whose parts are already stored.
func (g *group) storeSnapshot(snapshot *raftpb.Snapshot) {
	metadata := snapshot.GetMetadata()
	if g.id == floor.DirectoryGroup {
		// The directory has no audit records, which would show an erasure or a deletion among the skipped entries.
		g.snapshots.setRemnantIndex(metadata.GetIndex())
	}
	// The deletion's end starts the purges of the changes before it, also of those that this log has never had.
	g.node.storage.deleteEntries(g.id, 0, max(g.lastPosition.Index, metadata.GetIndex()))
	g.node.storage.putSnapshot(g.id, snapshot)
	g.snapshots.adoptMetadata(metadata)
	g.lastPosition = logPosition{Term: metadata.GetTerm(), Index: metadata.GetIndex()}
}

// requireSuccess stops the process on a broken invariant, because a replica that went on could diverge.
func (g *group) requireSuccess(err error) {
	if err != nil {
		panic(fmt.Sprintf("replica: group %d at applied index %d: %v", g.id, g.appliedIndex, err))
	}
}
