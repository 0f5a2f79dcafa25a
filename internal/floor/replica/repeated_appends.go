package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxRepeatedAppendSize is the size up to which a repetition of entries costs less than the round trip that asks for them.
const maxRepeatedAppendSize = 16 << 10

func isLargeAppend(message *raftpb.Message) bool {
	return getEntriesSize(message.GetEntries()) > maxRepeatedAppendSize
}

// selectsBulk reports whether a MsgApp takes the bulk connection. A backlog of committed entries does, because on a slow link it would
// delay the heartbeats of all groups. Later appends follow it there until it is acknowledged, so that they do not overtake it.
func (f *followerState) selectsBulk(message *raftpb.Message) bool {
	if message.GetIndex() < message.GetCommit() && isLargeAppend(message) {
		f.backlogIndex = message.GetIndex() + uint64(len(message.GetEntries()))
	}
	return f.backlogIndex != 0
}

// omitRepeatedEntries empties a large MsgApp that starts where the last one did. While Raft probes a follower, it repeats the
// append for each answer to a heartbeat, and many of those precede the answer to a large append. The empty append gets an answer too.
func (f *followerState) omitRepeatedEntries(message *raftpb.Message) {
	switch {
	case !isLargeAppend(message):
	case message.GetIndex() == f.largeAppendIndex:
		message.Entries = nil
	default:
		f.largeAppendIndex = message.GetIndex()
	}
}

// observeAppendResponse allows a repetition once the follower has accepted an append and still lacks the entries.
func (f *followerState) observeAppendResponse(response *raftpb.Message) {
	f.hasAccepted = !response.GetReject()
	if f.hasAccepted && response.GetIndex() <= f.largeAppendIndex {
		f.largeAppendIndex = 0
	}
	if f.hasAccepted && response.GetIndex() >= f.backlogIndex {
		f.backlogIndex = 0
	}
}

// rejectsMatchedEntry reports whether response tells this leader that a follower lacks an entry that it has acknowledged, as after the
// loss of its disk. Raft never lowers a follower's progress, so it would answer each such rejection at once with the same append.
func (g *group) rejectsMatchedEntry(response *raftpb.Message) (isMatched bool) {
	if !response.GetReject() {
		return false
	}
	if status := g.raft.BasicStatus(); status.RaftState == raft.StateLeader && response.GetTerm() == status.GetTerm() {
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			isMatched = isMatched || id == response.GetFrom() && response.GetIndex() <= progress.Match
		})
	}
	return isMatched
}
