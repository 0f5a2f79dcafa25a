package replica

import "go.etcd.io/raft/v3/raftpb"

// maxRepeatedAppendSize is the size up to which a repetition of entries costs less than the round trip that asks for them.
const maxRepeatedAppendSize = 16 << 10

// omitRepeatedEntries empties a large MsgApp that starts where the last one did. While Raft probes a follower, it repeats the
// append for each answer to a heartbeat, and many of those precede the answer to a large append. The empty append gets an answer too.
func (f *followerState) omitRepeatedEntries(message *raftpb.Message) {
	size := 0
	for _, entry := range message.GetEntries() {
		size += len(entry.GetData())
	}
	switch {
	case size <= maxRepeatedAppendSize:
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
}
