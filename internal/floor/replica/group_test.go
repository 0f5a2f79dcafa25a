package replica

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// scriptedFollower is node 3 of a group whose other replicas the test plays. Random schedules rarely
// restart a replica in the short windows that these tests cover.
type scriptedFollower struct {
	t        *testing.T
	disk     *kernel.Disk
	node     *Node
	now      timeline.Instant
	response *raftpb.Message
}

func newScriptedFollower(t *testing.T) *scriptedFollower {
	f := &scriptedFollower{t: t, disk: kernel.NewDisk(syncLatency), now: 1}
	f.restartNode()
	return f
}

func (f *scriptedFollower) restartNode() {
	var err error
	f.node, err = NewNode(Config{Self: 3, Shards: [][]link.NodeID{{1, 2, 3}}}, f.disk, f,
		rand.New(rand.NewPCG(1, uint64(f.now))))
	if err != nil {
		f.t.Fatal(err)
	}
	// The peers report the initial state twice, so what the node remembers comes from its disk alone.
	for range 2 {
		for peer := link.NodeID(1); peer <= 2; peer++ {
			query := recoveryQuery{Incarnation: f.node.incarnation, Round: f.node.groups[0].recovery.round}
			f.sendReport(peer, &recoveryReport{Query: query, Incarnation: 1, Term: 2, Position: initialPosition})
		}
	}
	f.node.Advance(f.now)
}

func (f *scriptedFollower) sendReport(from link.NodeID, report *recoveryReport) {
	f.node.HandleMessage(f.now, link.Address{Node: from}, floor.EncodeMessage(floor.MessageRecoveryReport, 0, report))
}

func (f *scriptedFollower) Send(_ link.Address, data []byte) {
	message, err := floor.ParseMessage(data)
	if message.Kind != floor.MessageRaft {
		return
	}
	f.response = new(raftpb.Message)
	if err != nil || proto.Unmarshal(message.Body, f.response) != nil {
		f.t.Fatalf("message %x is malformed", data)
	}
}

// exchangeMessage delivers message, and restarts the node at the instant of its response.
func (f *scriptedFollower) exchangeMessage(from link.NodeID, term uint64, message *raftpb.Message) *raftpb.Message {
	message.From, message.To, message.Term = new(uint64(from)), new(uint64(3)), &term
	data, err := proto.MarshalOptions{}.MarshalAppend(floor.NewMessageHeader(floor.MessageRaft, 0), message)
	if err != nil {
		f.t.Fatal(err)
	}
	f.response = nil
	f.node.HandleMessage(f.now, link.Address{Node: from}, data)
	for deadline := f.node.Advance(f.now); f.response == nil; deadline = f.node.Advance(f.now) {
		f.now = deadline
	}
	f.restartNode()
	return f.response
}

func TestVoteSurvivesRestart(t *testing.T) {
	f := newScriptedFollower(t)
	for _, candidate := range []link.NodeID{1, 2} {
		response := f.exchangeMessage(candidate, 3,
			&raftpb.Message{
				Type: raftpb.MsgVote.Enum(), Context: make([]byte, incarnationSize), Index: new(uint64(1)), LogTerm: new(uint64(1)),
			})
		if response.GetType() != raftpb.MsgVoteResp || response.GetReject() != (candidate == 2) {
			t.Errorf("response to candidate %d is %v", candidate, response)
		}
	}
}

func TestOverwrittenEntriesStayDeletedAfterRestart(t *testing.T) {
	f := newScriptedFollower(t)
	for _, step := range []struct {
		leader          link.NodeID
		term, lastIndex uint64
	}{{1, 2, 5}, {2, 3, 2}} {
		message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: new(uint64(1)), LogTerm: new(uint64(1))}
		for index := uint64(2); index <= step.lastIndex; index++ {
			message.Entries = append(message.Entries, &raftpb.Entry{Term: &step.term, Index: &index})
		}
		if response := f.exchangeMessage(step.leader, step.term, message); response.GetIndex() != step.lastIndex ||
			f.node.groups[0].lastPosition.Index != step.lastIndex {
			t.Errorf("term %d: response is %v, and the restored log ends at %d", step.term, response, f.node.groups[0].lastPosition.Index)
		}
	}
}

func TestRestartedFollowerOfAnIdleGroupAppliesItsLeadersEntries(t *testing.T) {
	f, leader, term := newScriptedFollower(t), uint64(1), uint64(2)
	entries := []*raftpb.Entry{{Term: &term, Index: new(uint64(2))}}
	f.exchangeMessage(1, term,
		&raftpb.Message{Type: raftpb.MsgApp.Enum(), Index: new(uint64(1)), LogTerm: new(uint64(1)), Entries: entries})
	body, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &leader, Term: &term, Commit: new(uint64(3))})
	requireSuccess(t, err)
	f.node.groups[0].handleRaftMessage(f.now, 1, body)
	if f.node.Advance(f.now); f.node.GetStatus()[0].AppliedIndex != 2 {
		t.Errorf("status = %+v, expected applied index 2", f.node.GetStatus()[0])
	}
}

func TestVoteForEarlierIncarnationIsIgnored(t *testing.T) {
	f := newScriptedFollower(t)
	g := f.node.groups[0]
	deliver := func(kind raftpb.MessageType, incarnation uint64) {
		body, err := proto.Marshal(&raftpb.Message{
			Type: &kind, From: new(uint64(1)), Term: new(uint64(3)), Context: binary.BigEndian.AppendUint64(nil, incarnation),
		})
		if err != nil || !g.handleRaftMessage(f.now, 1, body) {
			t.Fatalf("message of type %v is refused: %v", kind, err)
		}
		for range 3 {
			f.now = f.now.Add(syncLatency)
			f.node.Advance(f.now)
		}
	}
	for g.raft.BasicStatus().RaftState != raft.StatePreCandidate {
		f.now = f.now.Add(time.Millisecond)
		f.node.Advance(f.now)
	}
	deliver(raftpb.MsgPreVoteResp, 0)
	if deliver(raftpb.MsgVoteResp, f.node.incarnation+1); g.election.isLeader {
		t.Error("a vote for another incarnation has elected the replica")
	}
	if deliver(raftpb.MsgVoteResp, f.node.incarnation); !g.election.isLeader {
		t.Error("a vote for this incarnation has not elected the replica")
	}
}

func TestMalformedMessagesAreCounted(t *testing.T) {
	f := newScriptedFollower(t)
	forged, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), Term: new(uint64(9))})
	if err != nil {
		t.Fatal(err)
	}
	messages := [][]byte{
		nil, floor.NewMessageHeader(floor.MessageProbe, 9), floor.NewMessageHeader(99, 0), floor.NewMessageHeader(floor.MessageProbe, 0),
		append(floor.NewMessageHeader(floor.MessageRaft, 0), 0xFF), append(floor.NewMessageHeader(floor.MessageRaft, 0), forged...),
	}
	for _, message := range messages {
		f.node.HandleMessage(f.now, link.Address{Node: 1}, message)
	}
	f.node.Advance(f.now)
	if count := f.node.GetStats().MalformedMessages; int(count) != len(messages) || f.node.GetStatus()[0].Term != 2 {
		t.Errorf("%d of %d messages counted, status %+v", count, len(messages), f.node.GetStatus())
	}
}
