package replica

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// A leader lets numbered batches into its log only as fast as its state machine applies them, and takes the classes in turn. Every other
// proposal enters the log at once, and so overtakes a storm (journal/decisions/floor-flow-control.md).

const (
	// admissionBurst is the work that may enter the log at one instant.
	admissionBurst = 10 * time.Millisecond
	// maxUncommittedWork bounds the work that can reach the state machine at once after a delay of the commits. It exceeds a commit's
	// round trip, so it limits the throughput only while a majority is slow.
	maxUncommittedWork = 250 * time.Millisecond
	// A backlog counts as over once no batch has shown it for backlogLifetime, which exceeds the pause between a slowed client's batches.
	// It postpones a reveal by at most maxBacklogDuration, so that an endless overload or a false report cannot prevent one.
	backlogLifetime, maxBacklogDuration = 1500 * time.Millisecond, 30 * time.Second
	// maxHeldBatchSize bounds a leader's memory if clients ignore their credits.
	maxHeldBatchSize = 64 << 20
)

// batchKey identifies a numbered batch.
type batchKey struct {
	sender link.Address
	number uint32
}

// heldBatch is a numbered batch that the leader has received, and has not acknowledged yet.
type heldBatch struct {
	batchKey
	// roundInterval is as the result of getRoundInterval.
	roundInterval time.Duration
	proposal      []byte
	credit        floor.Credit
	receivedAt    timeline.Instant
	// entry is the data of the batch's log entry, once it has one, and index is that entry's, once it is committed.
	entry []byte
	index uint64
}

func (b *heldBatch) getSize() int { return len(b.proposal) + floor.BatchOverhead }

// admission holds a leader's numbered batches. It belongs to the node's goroutine, and is reset at each change of role.
type admission struct {
	held     map[batchKey]*heldBatch
	heldSize int
	// waiting holds the batches of each class that are not in the log yet. turns lists its keys, the next to be served first.
	waiting map[class.ID][]*heldBatch
	turns   []class.ID
	// proposed holds the batches that have an entry which is not committed yet, in the order of the log.
	proposed     []*heldBatch
	proposedSize int
	// workEnd is when the state machine would finish all admitted batches, if they were committed at once.
	workEnd  timeline.Instant
	senders  senderTable
	backlogs map[class.ID]backlog
}

// backlog is a period in which the requests of a class wait for longer than floor.BacklogDelay.
type backlog struct{ start, end timeline.Instant }

// holdBatch queues a numbered batch, unless it is a copy of one that the leader still holds.
func (g *group) holdBatch(now timeline.Instant, from link.Address, roundInterval time.Duration, label floor.BatchLabel, proposal []byte) {
	a, batch := &g.admission, &heldBatch{batchKey: batchKey{sender: from, number: label.Number}, proposal: proposal, receivedAt: now}
	if a.held[batch.batchKey] != nil {
		return
	}
	if a.heldSize >= maxHeldBatchSize {
		g.node.stats.DroppedProposals++
		return
	}
	if a.held == nil {
		a.held, a.waiting = make(map[batchKey]*heldBatch), make(map[class.ID][]*heldBatch)
	}
	batch.credit = a.senders.grantCredit(now, label.Class, from, g.applier.speed.getRate())
	// With an interval above 0, numbered batches keep their order in the log.
	batch.roundInterval = max(roundInterval, a.senders.getRoundInterval(now, label.Class))
	a.held[batch.batchKey], a.heldSize = batch, a.heldSize+batch.getSize()
	if label.IsBacklog {
		a.extendBacklog(now, label.Class)
	}
	if len(a.waiting[label.Class]) == 0 {
		a.turns = append(a.turns, label.Class)
	}
	a.waiting[label.Class] = append(a.waiting[label.Class], batch)
}

// admitBatches proposes the waiting batches for which the state machine has time, and returns the next deadline.
func (g *group) admitBatches(now timeline.Instant) timeline.Instant {
	a := &g.admission
	if len(a.turns) == 0 || g.applier.isFarBehind(now) {
		return timeline.Never
	}
	// Work that had to wait has earned its turn, so it does not wait for the next heartbeat too.
	rate, isBacklog := g.applier.getAdmissionRate(now), a.workEnd > now
	a.workEnd = max(a.workEnd, now)
	for len(a.turns) > 0 && a.workEnd.Sub(now) < admissionBurst {
		if len(a.proposed) > 0 && float64(a.proposedSize) > g.applier.speed.getRate()*maxUncommittedWork.Seconds() {
			// The next commit makes room.
			return timeline.Never
		}
		id := a.turns[0]
		batch, others := a.waiting[id][0], a.waiting[id][1:]
		a.waiting[id][0], a.turns = nil, a.turns[1:]
		a.waiting[id] = others
		if len(others) > 0 {
			a.turns = append(a.turns, id)
		} else {
			delete(a.waiting, id)
		}
		if isBacklog && len(others) > 0 {
			batch.roundInterval = min(batch.roundInterval, tickInterval/2)
		}
		batch.entry = g.addProposal(now, batch.sender, batch.roundInterval, batch.roundInterval == 0, batch.proposal)
		a.proposed, a.proposedSize = append(a.proposed, batch), a.proposedSize+batch.getSize()
		a.workEnd = a.workEnd.Add(time.Duration(float64(batch.getSize()) / rate * float64(time.Second)))
	}
	if len(a.turns) == 0 {
		return timeline.Never
	}
	return a.workEnd.Add(-admissionBurst / 2)
}

// takeCommitted returns the batches of newly committed entries.
func (a *admission) takeCommitted(entries []*raftpb.Entry) []*heldBatch {
	count := 0
	for _, entry := range entries {
		if count < len(a.proposed) && bytes.Equal(entry.GetData(), a.proposed[count].entry) {
			a.proposed[count].index = entry.GetIndex()
			count, a.proposedSize = count+1, a.proposedSize-a.proposed[count].getSize()
		}
	}
	committed := a.proposed[:count:count]
	a.proposed = a.proposed[count:]
	return committed
}

// dropProposed forgets the batches among entries, which are the newest proposals and which Raft has refused. Their senders learn of
// that from the reply to a probe.
func (a *admission) dropProposed(entries []*raftpb.Entry) {
	count := len(a.proposed)
	for i := len(entries) - 1; i >= 0 && count > 0; i-- {
		if bytes.Equal(entries[i].GetData(), a.proposed[count-1].entry) {
			count, a.proposedSize = count-1, a.proposedSize-a.proposed[count-1].getSize()
		}
	}
	a.releaseBatches(a.proposed[count:])
	a.proposed = a.proposed[:count]
}

// releaseBatches ignores those from before the last change of role.
func (a *admission) releaseBatches(batches []*heldBatch) {
	for _, batch := range batches {
		if a.held[batch.batchKey] == batch {
			delete(a.held, batch.batchKey)
			a.heldSize -= batch.getSize()
		}
	}
}

// findMissing returns those of numbers that belong to no held batch of sender.
func (a *admission) findMissing(sender link.Address, numbers []uint32) (missing []uint32) {
	for _, number := range numbers {
		if a.held[batchKey{sender: sender, number: number}] == nil {
			missing = append(missing, number)
		}
	}
	return missing
}

func (a *admission) extendBacklog(now timeline.Instant, id class.ID) {
	if a.backlogs == nil {
		a.backlogs = make(map[class.ID]backlog)
	}
	a.backlogs[id] = backlog{start: cmp.Or(a.backlogs[id].start, now), end: now.Add(backlogLifetime)}
}

// listBackloggedClasses returns floor.Batch.BackloggedClasses. Its call for each tick also ends the backlogs that are over.
func (a *admission) listBackloggedClasses(now timeline.Instant) []class.ID {
	for id, batches := range a.waiting {
		if now.Sub(batches[0].receivedAt) > floor.BacklogDelay {
			a.extendBacklog(now, id)
		}
	}
	maps.DeleteFunc(a.backlogs, func(_ class.ID, period backlog) bool { return now >= period.end })
	isTooLong := func(id class.ID) bool { return now.Sub(a.backlogs[id].start) > maxBacklogDuration }
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.backlogs)), isTooLong)
}
