package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// applier connects the node's goroutine, which runs Raft for all groups, with the goroutine of one group's state machine. Only the
// latter uses group.machine and group.service, so neither Raft nor another group waits for them. The two exchange functions in
// batches, of which one runs at a time.
type applier struct {
	// tasks is the next batch. It and isRunning belong to the node's goroutine.
	tasks     []func(timeline.Instant)
	isRunning bool
	// The entries among tasks have queuedSize bytes, with floor.BatchOverhead for each. The first of them was committed at queuedAt.
	queuedSize int
	queuedAt   timeline.Instant
	// lastWait is how long the first entry of the newest batch with entries has waited for its start.
	lastWait time.Duration
	speed    machineSpeed
	// callbacks belongs to the batch in progress.
	callbacks []func(timeline.Instant)
}

// runOnMachine queues task for the state machine's goroutine, after all entries that Raft has committed so far. Only the node's
// goroutine calls it.
func (g *group) runOnMachine(task func(now timeline.Instant)) {
	g.applier.tasks = append(g.applier.tasks, task)
}

// runOnNode queues callback for the node's goroutine. Only a task of runOnMachine calls it.
func (g *group) runOnNode(callback func(now timeline.Instant)) {
	g.applier.callbacks = append(g.applier.callbacks, callback)
}

// startTasks starts the next batch if the state machine is idle, and reports whether that batch has already finished.
func (g *group) startTasks(now timeline.Instant) bool {
	a := &g.applier
	if a.isRunning || len(a.tasks) == 0 {
		return false
	}
	tasks, size := a.tasks, a.queuedSize
	if size > 0 {
		a.queuedSize, a.lastWait = 0, now.Sub(a.queuedAt)
	}
	a.tasks, a.isRunning, g.service.encoder = nil, true, g.clients.newReplyEncoder(now)
	work := func() {
		g.service.updateRole()
		for _, task := range tasks {
			task(now)
		}
		g.service.sendReplies(now)
	}
	finish := func(end timeline.Instant) {
		if size > 0 {
			a.speed.recordWork(end, size, end.Sub(now))
		}
		g.finishTasks(end)
	}
	if g.node.config.RunStateMachine == nil {
		work()
		finish(now)
		return true
	}
	g.node.config.RunStateMachine(g.id, work, finish)
	return false
}

func (g *group) finishTasks(now timeline.Instant) {
	a := &g.applier
	for i := 0; i < len(a.callbacks) && !g.isDiscarded.Load(); i++ {
		a.callbacks[i](now)
	}
	a.callbacks, a.isRunning = slices.Delete(a.callbacks, 0, len(a.callbacks)), false
}

// parseEntry returns the client that has proposed entry, and its proposal. The node is 0 for a recovery marker, and for a new
// leader's first entry, which is empty.
func parseEntry(entry *raftpb.Entry) (origin link.Address, proposal []byte) {
	data := entry.GetData()
	if len(data) < entryHeaderSize {
		return link.Address{}, nil
	}
	return link.Address{Node: link.NodeID(binary.BigEndian.Uint16(data)), Port: data[2]}, data[entryHeaderSize:]
}

// queueEntries passes committed entries to the state machine. Raft gets responses once they are applied. Until then they count
// toward maxUncommittedSize, so a leader whose state machine falls behind drops proposals.
func (g *group) queueEntries(now timeline.Instant, entries []*raftpb.Entry, responses []*raftpb.Message) {
	last, size := entries[len(entries)-1], 0
	g.queuedIndex = last.GetIndex()
	for _, entry := range entries {
		size += entryOverhead + len(entry.GetData())
		if origin, marker := parseEntry(entry); origin.Node == 0 {
			g.recovery.applyMarker(entry, marker)
		} else if origin.Node != g.node.config.Self && !slices.Contains(g.peers, origin.Node) {
			// If this replica is elected, it announces itself to the clients of the old leader, which then need not search for it.
			g.clients.expiries[origin] = now.Add(senderLifetime)
		}
	}
	if g.applier.queuedSize == 0 {
		g.applier.queuedAt = now
	}
	g.applier.queuedSize += getEntriesSize(entries) + len(entries)*floor.BatchOverhead
	batches := g.admission.takeCommitted(entries)
	g.runOnMachine(func(now timeline.Instant) {
		var malformedCount, remnantIndex uint64
		// This precedes the callbacks that the entries cause.
		g.runOnNode(func(now timeline.Instant) {
			g.node.stats.MalformedMessages += malformedCount
			g.admission.releaseBatches(batches)
			g.snapshots.appliedSize += size
			g.snapshots.windowSize += size
			g.snapshots.setRemnantIndex(remnantIndex)
			// Raft may have installed a later snapshot meanwhile.
			g.appliedIndex, g.appliedTerm = max(g.appliedIndex, last.GetIndex()), max(g.appliedTerm, last.GetTerm())
			g.routeMessages(now, responses)
		})
		unapplied := batches
		for _, entry := range entries {
			isNumbered := len(unapplied) > 0 && unapplied[0].index == entry.GetIndex()
			if isNumbered && len(g.service.changedClasses) > 0 {
				// An event does not wait for the rest of a storm's round.
				g.service.sendReplies(now)
			}
			origin, proposal := parseEntry(entry)
			if origin.Node != 0 && g.machine.Apply(entry.GetIndex(), origin, proposal, &g.service) != nil {
				malformedCount++
			}
			if isNumbered {
				g.service.acknowledgeBatch(unapplied[0])
				unapplied = unapplied[1:]
			}
		}
		remnantIndex = g.machine.GetRemnantIndex()
		g.service.setAppliedTerm(last.GetTerm())
		g.takeFileChanges()
	})
}
