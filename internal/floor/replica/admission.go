package replica

import (
	"bytes"
	"math"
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
	// roundDelayPerSender spaces the Raft rounds of numbered batches by an eighth of the interval between one client's batches.
	roundDelayPerSender = batchInterval / 8
	// maxUncommittedWork bounds the work that can reach the state machine at once after a delay of the commits. It exceeds a commit's
	// round trip, so it limits the throughput only while a majority is slow.
	maxUncommittedWork = 250 * time.Millisecond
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
	// entry is the data of the batch's log entry, once it has one.
	entry []byte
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
	workEnd timeline.Instant
	senders senderTable
}

// holdBatch queues a numbered batch, unless it is a copy of one that the leader still holds.
func (g *group) holdBatch(now timeline.Instant, from link.Address, roundInterval time.Duration, label floor.BatchLabel, proposal []byte) {
	a, batch := &g.admission, &heldBatch{batchKey: batchKey{sender: from, number: label.Number}, proposal: proposal}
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
	// A client sees only its own requests, and so takes the first ones of a storm for lone ones. The leader sees how many clients are busy.
	sharedInterval := time.Duration(a.senders.getBusyCounts(now).senderCount) * roundDelayPerSender
	batch.roundInterval = max(roundInterval, min(sharedInterval, tickInterval/2))
	a.held[batch.batchKey], a.heldSize = batch, a.heldSize+batch.getSize()
	if len(a.waiting[label.Class]) == 0 {
		a.turns = append(a.turns, label.Class)
	}
	a.waiting[label.Class] = append(a.waiting[label.Class], batch)
}

// admitBatches proposes the waiting batches for which the state machine has time, and returns the next deadline.
func (g *group) admitBatches(now timeline.Instant) timeline.Instant {
	a := &g.admission
	if len(a.turns) == 0 {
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
		batch.entry = g.addProposal(now, batch.sender, batch.roundInterval, batch.proposal)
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

const (
	// speedMemory is the time constant with which machineSpeed forgets.
	speedMemory = 100 * time.Millisecond
	// An idle state machine is assumed to apply priorSize bytes in priorTime, because its lone entries measure only wake-ups. The
	// assumption has no weight from a utilization of one half.
	priorSize, priorTime = 64 << 10, 2 * time.Millisecond
	// The rate of admission exceeds the measured speed while committed entries wait less than targetMachineWait for the state machine,
	// and is below it while they wait longer. It removes the difference in about waitCorrectionTime, which exceeds a commit's delay.
	targetMachineWait, waitCorrectionTime = 20 * time.Millisecond, 200 * time.Millisecond
)

// machineSpeed measures how fast a state machine applies entries. It uses elapsed time, and so includes the wait for a CPU.
type machineSpeed struct {
	// size and seconds are decaying sums over the batches of tasks that have ended until measuredAt.
	size, seconds float64
	measuredAt    timeline.Instant
}

// getRate returns bytes per second.
func (s *machineSpeed) getRate() float64 {
	idleShare := max(1-2*s.seconds/speedMemory.Seconds(), 0)
	return (s.size + idleShare*priorSize) / (s.seconds + idleShare*priorTime.Seconds())
}

// recordWork takes a batch of tasks that has applied size bytes in duration.
func (s *machineSpeed) recordWork(now timeline.Instant, size int, duration time.Duration) {
	// One stall of the process says little about the next batch, whereas a slow CPU confirms itself within a few.
	seconds := min(duration.Seconds(), 4*float64(size)/s.getRate()+admissionBurst.Seconds())
	weight := math.Exp(-now.Sub(s.measuredAt).Seconds() / speedMemory.Seconds())
	s.size, s.seconds, s.measuredAt = s.size*weight+float64(size), s.seconds*weight+seconds, now
}

// getAdmissionRate returns the bytes per second that keep the state machine busy, and its queue short.
func (a *applier) getAdmissionRate(now timeline.Instant) float64 {
	wait := a.lastWait
	if a.queuedSize > 0 {
		wait = max(wait, now.Sub(a.queuedAt))
	}
	return a.speed.getRate() * max(1+float64(targetMachineWait-wait)/float64(waitCorrectionTime), 0.25)
}
