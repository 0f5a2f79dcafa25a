package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// This file controls the flow of appends, because Raft's own window is fixed. One that fills a long, fast link would take minutes on a
// slow one.

const (
	// A leader has as many bytes in flight to a follower as that has acknowledged in the last appendWindowDuration, within these limits.
	minWindowSize, maxWindowSize = maxAppendSize, 32 << 20
	appendWindowDuration         = 300 * time.Millisecond
	// maxDelayedAppendCount bounds the appends that wait at a follower. It exceeds what a leader has in flight.
	maxDelayedAppendCount = 2 * maxInflightAppends
)

// appendWindow limits the appends that a leader has in flight to one follower.
type appendWindow struct {
	// held are those that Raft takes for sent.
	held                           []*raftpb.Message
	inFlight, acknowledged         []sentAppend
	inFlightSize, acknowledgedSize int
	// latency is that of the last acknowledged append.
	latency time.Duration
}

type sentAppend struct {
	lastIndex              uint64
	size                   int
	sentAt, acknowledgedAt timeline.Instant
}

func getEntriesSize(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.GetData())
	}
	return size
}

func (w *appendWindow) hasRoom(now timeline.Instant) bool {
	for len(w.acknowledged) > 0 && now.Sub(w.acknowledged[0].acknowledgedAt) > appendWindowDuration {
		w.acknowledgedSize, w.acknowledged = w.acknowledgedSize-w.acknowledged[0].size, w.acknowledged[1:]
	}
	return w.inFlightSize < max(w.acknowledgedSize, minWindowSize)
}

func (w *appendWindow) hasOverdueAppend(now timeline.Instant) bool {
	return len(w.inFlight) > 0 && now.Sub(w.inFlight[0].sentAt) > appendWindowDuration
}

// admitAppend returns what to send now for a MsgApp of Raft, or nil.
func (w *appendWindow) admitAppend(now timeline.Instant, message *raftpb.Message) *raftpb.Message {
	if count := len(w.inFlight); count > 0 && message.GetIndex() < w.inFlight[count-1].lastIndex ||
		len(w.held) > 0 && message.GetIndex() <= w.held[len(w.held)-1].GetIndex() {
		// Raft takes the later appends for lost.
		w.held, w.inFlight, w.inFlightSize = nil, nil, 0
	}
	switch {
	case len(message.GetEntries()) == 0:
		if len(w.held) > 0 {
			// The follower rejects this probe only if it lacks something that has left.
			message.Index, message.LogTerm = w.held[0].Index, w.held[0].LogTerm
		}
	case len(w.held) > 0 || !w.hasRoom(now):
		w.held = append(w.held, message)
		return nil
	default:
		w.recordAppend(now, message)
	}
	return message
}

func (w *appendWindow) recordAppend(now timeline.Instant, message *raftpb.Message) {
	entries := message.GetEntries()
	sent := sentAppend{lastIndex: message.GetIndex() + uint64(len(entries)), size: getEntriesSize(entries), sentAt: now}
	w.inFlight, w.inFlightSize = append(w.inFlight, sent), w.inFlightSize+sent.size
}

// releaseAppends sends the held appends for which the MsgAppResp response has made room.
func (g *group) releaseAppends(now timeline.Instant, follower *followerState, response *raftpb.Message) {
	w := &follower.window
	for !response.GetReject() && len(w.inFlight) > 0 && w.inFlight[0].lastIndex <= response.GetIndex() {
		oldest := w.inFlight[0]
		oldest.acknowledgedAt, w.latency = now, now.Sub(oldest.sentAt)
		w.inFlight, w.inFlightSize = w.inFlight[1:], w.inFlightSize-oldest.size
		w.acknowledged, w.acknowledgedSize = append(w.acknowledged, oldest), w.acknowledgedSize+oldest.size
	}
	for len(w.held) > 0 && w.hasRoom(now) {
		next := w.held[0]
		w.held[0], w.held = nil, w.held[1:]
		// The appends are joined as Raft would have built them now, so that selectsBulk recognizes a backlog.
		for size := getEntriesSize(next.Entries); len(w.held) > 0; w.held[0], w.held = nil, w.held[1:] {
			size += getEntriesSize(w.held[0].Entries)
			if size > maxAppendSize || w.held[0].GetIndex() != next.GetIndex()+uint64(len(next.Entries)) {
				break
			}
			next.Entries = slices.Concat(next.Entries, w.held[0].Entries)
		}
		next.Commit = new(max(next.GetCommit(), g.hardState.GetCommit()))
		w.recordAppend(now, next)
		g.sendRaftMessage(now, next)
	}
}

// delayAppend reports whether a follower holds a MsgApp back. The logs of all groups wait behind each write, so a group adds at most
// about one large append to it.
func (g *group) delayAppend(message *raftpb.Message) bool {
	if len(g.delayedAppends) == 0 && g.takeWriteShare(message) {
		return false
	}
	if len(g.delayedAppends) < maxDelayedAppendCount {
		g.delayedAppends = append(g.delayedAppends, message)
	}
	return true
}

// takeWriteShare reports whether the entries of message may join the next write, and if so counts them.
func (g *group) takeWriteShare(message *raftpb.Message) bool {
	if g.nextWriteSize >= maxBulkWriteSize/2 {
		return false
	}
	g.nextWriteSize += getEntriesSize(message.GetEntries())
	return true
}

// resumeAppends follows the start of a write, or finds the disk idle. It reports whether Raft has got an append.
func (g *group) resumeAppends(now timeline.Instant) (hasResumed bool) {
	g.nextWriteSize = 0
	for len(g.delayedAppends) > 0 && !g.isDiscarded.Load() && g.takeWriteShare(g.delayedAppends[0]) {
		message := g.delayedAppends[0]
		g.delayedAppends[0], g.delayedAppends, hasResumed = nil, g.delayedAppends[1:], true
		g.filterRaftMessage(now, link.NodeID(message.GetFrom()), message)
	}
	return hasResumed
}
