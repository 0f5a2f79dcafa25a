package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/timeline"
)

// A commit waits only for the quickest followers that make a majority. The others are spare. They get one joined append for each
// tickInterval, which saves a sync and two messages in most rounds of a storm (journal/decisions/fixed-costs.md). If a quick follower
// stalls, a commit is at most that interval later.

// getLatency returns the time in which the follower acknowledges an append. It grows while one is overdue.
func (w *appendWindow) getLatency(now timeline.Instant) time.Duration {
	if len(w.inFlight) == 0 {
		return w.latency
	}
	return max(w.latency, now.Sub(w.inFlight[0].sentAt))
}

func (e *election) isSpare(now timeline.Instant, id uint64) bool {
	latency, quickerCount := e.followers[id].window.getLatency(now), 0
	for otherID, other := range e.followers {
		if other.hasAccepted && now < other.activeUntil &&
			cmp.Or(cmp.Compare(other.window.getLatency(now), latency), cmp.Compare(otherID, id)) < 0 {
			quickerCount++
		}
	}
	return quickerCount >= len(e.group.replicas)/2
}

// queueAppend takes a leader's MsgApp, and sends it unless the follower is spare and has lately got entries.
func (g *group) queueAppend(now timeline.Instant, message *raftpb.Message) {
	follower, size := g.election.followers[message.GetTo()], getEntriesSize(message.GetEntries())
	// selectsBulk would take a larger append for a backlog.
	if queued := follower.queuedAppend; queued != nil && follower.queuedSize+size <= maxRepeatedAppendSize &&
		message.GetTerm() == queued.GetTerm() && message.GetIndex() == queued.GetIndex()+uint64(len(queued.Entries)) {
		queued.Entries, queued.Commit = append(queued.Entries, message.Entries...), message.Commit
		follower.queuedSize += size
	} else {
		g.flushAppend(now, follower)
		message.Entries = slices.Clip(message.Entries)
		follower.queuedAppend, follower.queuedSize = message, size
	}
	if follower.queuedSize == 0 || follower.queuedSize > maxRepeatedAppendSize || !follower.hasAccepted ||
		now >= follower.appendedAt.Add(tickInterval) || !g.election.isSpare(now, message.GetTo()) {
		g.flushAppend(now, follower)
	}
}

func (g *group) flushAppend(now timeline.Instant, follower *followerState) {
	if queued := follower.queuedAppend; queued != nil {
		follower.queuedAppend = nil
		if admitted := follower.window.admitAppend(now, queued); admitted != nil {
			g.sendRaftMessage(now, admitted)
		}
	}
}

// flushDueAppends returns the next deadline.
func (g *group) flushDueAppends(now timeline.Instant) timeline.Instant {
	deadline := timeline.Never
	for _, peer := range g.peers {
		if follower := g.election.followers[uint64(peer)]; follower != nil && follower.queuedAppend != nil {
			if dueAt := follower.appendedAt.Add(tickInterval); now < dueAt {
				deadline = min(deadline, dueAt)
			} else {
				g.flushAppend(now, follower)
			}
		}
	}
	return deadline
}
