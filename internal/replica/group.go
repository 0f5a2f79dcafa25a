package replica

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	maxAppendSize      = 1 << 20
	maxInflightAppends = 1024
	maxInflightSize    = 16 << 20
	// maxUncommittedSize bounds a leader's memory while it cannot commit.
	maxUncommittedSize = 32 << 20
	// entryOverhead is added to an entry's size when it counts toward the next snapshot.
	entryOverhead = 128
	// entryHeaderSize covers the proposer's node and port, which precede the proposal in an entry.
	entryHeaderSize = 3
)

// group is one replica of one Raft group. A replica's Raft ID is its link.NodeID.
type group struct {
	node     *Node
	id       floor.Group
	replicas []link.NodeID
	logger   *slog.Logger

	raft *raft.RawNode
	// log holds what is durable: an entry is added when its write completes.
	log       *raft.MemoryStorage
	confState *raftpb.ConfState
	// hardState and lastIndex include writes that are in progress.
	hardState *raftpb.HardState
	lastIndex uint64
	proposals []*raftpb.Entry

	machine                   floor.StateMachine
	appliedIndex, appliedTerm uint64
	// appliedSize is the size of the entries applied since the snapshot.
	snapshotIndex             uint64
	snapshotSize, appliedSize int

	election election
	service  service
}

func newGroup(node *Node, id floor.Group, replicas []link.NodeID, machine floor.StateMachine, stored *storedLog) (*group, error) {
	g := &group{
		node: node, id: id, replicas: replicas, machine: machine, log: raft.NewMemoryStorage(),
		logger: node.config.Logger.With(slog.Int("group", int(id))),
	}
	g.election.group, g.service.group = g, g
	if err := g.restoreLog(stored); err != nil {
		return nil, err
	}
	var err error
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID: uint64(node.config.Self), Storage: g.log, Applied: g.appliedIndex, Logger: libraryLogger{g.logger},
		ElectionTick: checkQuorumTicks, HeartbeatTick: 1, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppendSize, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightSize,
		MaxUncommittedEntriesSize: maxUncommittedSize,
	})
	return g, err
}

// restoreLog loads stored. Without one, it starts from a snapshot of the empty state that is the same
// on every replica.
func (g *group) restoreLog(stored *storedLog) error {
	var voters []uint64
	for _, replica := range slices.Sorted(slices.Values(g.replicas)) {
		voters = append(voters, uint64(replica))
	}
	if voters[0] == 0 || len(slices.Compact(slices.Clone(voters))) != len(voters) {
		return fmt.Errorf("replicas %v must be distinct and non-zero", g.replicas)
	}
	if stored == nil {
		metadata := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: voters}}
		stored = &storedLog{
			snapshot:  &raftpb.Snapshot{Metadata: metadata, Data: g.machine.EncodeSnapshot()},
			hardState: &raftpb.HardState{Term: new(uint64(1))},
		}
		g.node.storage.putSnapshot(g.id, stored.snapshot)
		g.node.storage.putHardState(g.id, stored.hardState)
	}
	if storedVoters := stored.snapshot.GetMetadata().GetConfState().GetVoters(); !slices.Equal(storedVoters, voters) {
		return fmt.Errorf("configured replicas %v differ from the replicas %v on disk", voters, storedVoters)
	}
	if err := g.installSnapshot(stored.snapshot); err != nil {
		return err
	}
	g.lastIndex = g.snapshotIndex + uint64(len(stored.entries))
	// The commit index is stored only along with other writes, so a snapshot can be ahead of it.
	g.hardState = stored.hardState
	g.hardState.Commit = new(max(g.hardState.GetCommit(), g.snapshotIndex))
	if g.hardState.GetCommit() > g.lastIndex {
		return fmt.Errorf("commit index %d on disk exceeds the last index %d", g.hardState.GetCommit(), g.lastIndex)
	}
	if err := g.log.SetHardState(g.hardState); err != nil {
		return err
	}
	return g.log.Append(stored.entries)
}

func (g *group) installSnapshot(snapshot *raftpb.Snapshot) error {
	if err := g.machine.RestoreSnapshot(snapshot.GetData()); err != nil {
		return err
	}
	metadata := snapshot.GetMetadata()
	g.confState, g.appliedIndex, g.appliedTerm = metadata.GetConfState(), metadata.GetIndex(), metadata.GetTerm()
	g.snapshotIndex, g.snapshotSize, g.appliedSize = metadata.GetIndex(), len(snapshot.GetData()), 0
	return g.log.ApplySnapshot(snapshot)
}

// handleMessage reports whether the message was well-formed.
func (g *group) handleMessage(now timeline.Instant, from link.Address, message floor.Message) bool {
	switch message.Kind {
	case floor.MessageRaft:
		return g.handlePeerMessage(now, from.Node, message.Body)
	case floor.MessageProposal:
		g.handleProposal(from, message.Body)
		return true
	case floor.MessageProbe:
		return g.service.handleProbe(now, from, message.Body)
	default:
		return false
	}
}

// handlePeerMessage is the only way from the network into Raft.
func (g *group) handlePeerMessage(now timeline.Instant, peer link.NodeID, body []byte) bool {
	message := &raftpb.Message{}
	if proto.Unmarshal(body, message) != nil || message.GetFrom() != uint64(peer) || !slices.Contains(g.replicas, peer) {
		return false
	}
	if g.raft.Step(message) != nil {
		return false
	}
	g.election.observeMessage(now, message)
	return true
}

// handleProposal queues a client's proposal as one entry. The entry names the client, so whichever
// replica leads when it commits can answer.
func (g *group) handleProposal(from link.Address, proposal []byte) {
	if !g.election.isLeader {
		g.service.getReply(from)
		return
	}
	data := binary.BigEndian.AppendUint16(make([]byte, 0, entryHeaderSize+len(proposal)), uint16(from.Node))
	g.proposals = append(g.proposals, &raftpb.Entry{Data: append(append(data, from.Port), proposal...)})
}

func (g *group) runTimers(now timeline.Instant) {
	g.election.runTimers(now)
	if len(g.proposals) > 0 {
		if g.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(g.node.config.Self)), Entries: g.proposals}) != nil {
			g.node.stats.DroppedProposals += uint64(len(g.proposals))
		}
		g.proposals = nil
	}
}

// processReady carries out Raft's pending actions, and reports whether there were any.
func (g *group) processReady(now timeline.Instant) bool {
	if !g.raft.HasReady() {
		return false
	}
	ready := g.raft.Ready()
	if ready.SoftState != nil {
		g.election.observeRole(now, ready.SoftState)
	}
	g.routeMessages(now, ready.Messages)
	return true
}

func (g *group) routeMessages(now timeline.Instant, messages []*raftpb.Message) {
	for _, message := range messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			g.writeLog(now, message)
		case raft.LocalApplyThread:
			g.applyEntries(message.GetEntries())
			g.routeMessages(now, message.GetResponses())
		case uint64(g.node.config.Self):
			g.requireSuccess(g.raft.Step(message))
		default:
			g.election.observeSend(now, message)
			data, err := proto.MarshalOptions{}.MarshalAppend(floor.NewMessageHeader(floor.MessageRaft, g.id), message)
			g.requireSuccess(err)
			g.node.mesh.Send(link.Address{Node: link.NodeID(message.GetTo())}, data)
		}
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
	if hasSnapshot {
		store.deleteEntries(g.id, 0, g.lastIndex)
		store.putSnapshot(g.id, snapshot)
		g.lastIndex = snapshot.GetMetadata().GetIndex()
	}
	if len(entries) > 0 {
		store.deleteEntries(g.id, entries[0].GetIndex(), g.lastIndex)
		store.putEntries(g.id, entries)
		g.lastIndex = entries[len(entries)-1].GetIndex()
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

func (g *group) applyEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		data := entry.GetData()
		g.appliedIndex, g.appliedTerm = entry.GetIndex(), entry.GetTerm()
		g.appliedSize += entryOverhead + len(data)
		// A new leader's first entry is empty.
		if len(data) < entryHeaderSize {
			continue
		}
		origin := link.Address{Node: link.NodeID(binary.BigEndian.Uint16(data)), Port: data[2]}
		if g.machine.Apply(origin, data[entryHeaderSize:], &g.service) != nil {
			g.node.stats.MalformedMessages++
		}
	}
	// A snapshot waits for as many log bytes as the last one had, so its amortized cost is constant.
	if g.appliedSize >= max(g.node.config.SnapshotLogSize, g.snapshotSize) {
		g.compactLog()
	}
}

// compactLog replaces the applied entries on disk with a snapshot. Memory keeps the entries since the
// previous snapshot, so that a follower that is slightly behind needs no snapshot.
func (g *group) compactLog() {
	snapshot, err := g.log.CreateSnapshot(g.appliedIndex, g.confState, g.machine.EncodeSnapshot())
	g.requireSuccess(err)
	g.node.storage.putSnapshot(g.id, snapshot)
	g.node.storage.deleteEntries(g.id, 0, g.appliedIndex)
	firstIndex, err := g.log.FirstIndex()
	g.requireSuccess(err)
	if g.snapshotIndex >= firstIndex {
		g.requireSuccess(g.log.Compact(g.snapshotIndex))
	}
	g.snapshotIndex, g.snapshotSize, g.appliedSize = g.appliedIndex, len(snapshot.GetData()), 0
}

// requireSuccess stops the process on a broken invariant, because a replica that went on could diverge.
func (g *group) requireSuccess(err error) {
	if err != nil {
		panic(fmt.Sprintf("replica: group %d at applied index %d: %v", g.id, g.appliedIndex, err))
	}
}
