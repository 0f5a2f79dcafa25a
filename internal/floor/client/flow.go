package client

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// This file is the client's half of flow control. The requests that a whole audience can send at once wait here until the leader's
// credit lets them leave, and are sent again only when the leader is known to lack them. So a slow leader gets fewer and larger batches,
// and never more work (journal/decisions/floor-flow-control.md).

const (
	// handBatchInterval is the least time between two batches of a class, whatever the credit. The first after a pause leaves at once.
	handBatchInterval = 5 * time.Millisecond
	// A class is in a storm while its requests exceed one each stormRequestInterval, after a burst. The leader may then hold them for a
	// common round, and those from clean links first wait up to stormBatchInterval for the next batch. Those from poor links have no time
	// to spare.
	stormRequestInterval = 200 * time.Millisecond
	stormBurst           = 3 * stormRequestInterval
	stormBatchInterval   = 40 * time.Millisecond
	// toleratedQueueDelay is the growth of a batch's round trip that the leader's common rounds explain. Beyond it, the interval between
	// batches grows in proportion. That relieves a leader whose backlog is in its sockets, where it cannot see it.
	toleratedQueueDelay = 50 * time.Millisecond
	// minRoundTripLifetime lets the least round trip grow, as it does when a nearby follower has failed.
	minRoundTripLifetime = 30 * time.Second
	// A round trip beyond maxRoundTrip shows an outage, after which the client should resume quickly.
	maxRoundTrip = time.Second
	// flowLifetime keeps the credit of an idle class from one report of its visits to the next.
	flowLifetime = time.Minute
	// requestOverhead is about the size of an encoded request or visit without its texts.
	requestOverhead = 24
)

// classFlow is a client's traffic of numbered batches for one class.
type classFlow struct {
	id class.ID
	// queue holds the calls to send. All of them may wait until queueDeadline.
	queue         []*call
	queueDeadline timeline.Instant
	// inFlight holds the unacknowledged batches, the oldest first. inFlightSize is the sum of their sizes.
	inFlight     []*sentBatch
	inFlightSize int
	credit       floor.Credit
	// roundTrip is that of the last acknowledged batch.
	roundTrip time.Duration
	// sentAt is when the last batch with a person's request left, and usedAt when the last call was started.
	sentAt, usedAt timeline.Instant
	isActive       bool

	stormBucket timeline.Bucket
	stormUntil  timeline.Instant
}

type sentBatch struct {
	flow   *classFlow
	number uint32
	calls  []*call
	size   int
	sentAt timeline.Instant
}

// flowTable holds the flows of one shardClient.
type flowTable struct {
	byClass map[class.ID]*classFlow
	// active lists the flows with queued calls or batches in flight.
	active     []*classFlow
	inFlight   map[uint32]*sentBatch
	lastNumber uint32
	// minRoundTrip is the least of a batch to the current leader, or 0. It was measured at minRoundTripAt.
	minRoundTrip   time.Duration
	minRoundTripAt timeline.Instant
	nextExpiry     timeline.Instant
}

// isFlowControlled reports whether command travels in a numbered batch. Staff are few, so their reads overtake a storm.
func isFlowControlled(command *floor.Command) bool {
	return command.Request.Kind.IsBatched() && !command.Role.IsStaff()
}

// estimateSize returns about the bytes that command adds to a batch.
func estimateSize(command *floor.Command) int {
	size := requestOverhead + len(command.User) + len(command.Name) + len(command.Request.Text)
	if command.Visits != nil {
		for i := range command.Visits.Changes {
			size += requestOverhead + len(command.Visits.Changes[i].User) + len(command.Visits.Changes[i].Name)
		}
	}
	return size
}

func (t *flowTable) getOrCreateFlow(now timeline.Instant, id class.ID) *classFlow {
	if t.byClass == nil {
		t.byClass, t.inFlight = make(map[class.ID]*classFlow), make(map[uint32]*sentBatch)
	}
	if now >= t.nextExpiry {
		t.nextExpiry = now.Add(flowLifetime)
		for id, flow := range t.byClass {
			if !flow.isActive && now.Sub(flow.usedAt) > flowLifetime {
				delete(t.byClass, id)
			}
		}
	}
	flow := t.byClass[id]
	if flow == nil {
		flow = &classFlow{id: id, credit: floor.Credit{Size: floor.MinCreditSize}}
		t.byClass[id] = flow
	}
	flow.usedAt = now
	return flow
}

// selectUrgency counts a new command toward the class's rate. It returns call.kind, and until when the command may wait for a batch.
func (f *classFlow) selectUrgency(now timeline.Instant, command *floor.Command) (floor.MessageKind, timeline.Instant) {
	if command.Visits != nil {
		return floor.MessageDeferredProposal, 0
	}
	if !f.stormBucket.Take(now, stormRequestInterval, stormBurst) {
		f.stormUntil = now.Add(stormBurst)
	}
	switch request := &command.Request; {
	case now >= f.stormUntil || request.LinkQuality == class.LinkPoor:
		return floor.MessageProposal, 0
	case request.HasCleanLink && request.Attempt == 0:
		return floor.MessageDeferredProposal, now.Add(stormBatchInterval)
	default:
		return floor.MessagePacedProposal, 0
	}
}

// enqueueCall appends a call that may wait until deadline.
func (t *flowTable) enqueueCall(queued *call, deadline timeline.Instant) {
	f := queued.flow
	if len(f.queue) == 0 || deadline < f.queueDeadline {
		f.queueDeadline = deadline
	}
	f.queue = append(f.queue, queued)
	if !f.isActive {
		f.isActive, t.active = true, append(t.active, f)
	}
}

// getInterval returns the time between two batches of f.
func (t *flowTable) getInterval(now timeline.Instant, f *classFlow) time.Duration {
	interval, roundTrip := cmp.Or(f.credit.Interval, handBatchInterval), f.roundTrip
	if len(f.inFlight) > 0 {
		roundTrip = max(roundTrip, now.Sub(f.inFlight[0].sentAt))
	}
	roundTrip = min(roundTrip, maxRoundTrip)
	stretched := time.Duration(float64(interval) * float64(roundTrip-cmp.Or(t.minRoundTrip, f.roundTrip)) / float64(toleratedQueueDelay))
	// The limit keeps one long round trip, as after a stall, from leaving the leader idle.
	return max(interval, handBatchInterval, min(stretched, roundTrip*3/2))
}

// getReplyInterval returns the longest interval of an active flow, and so the longest time between two replies of a working leader.
func (t *flowTable) getReplyInterval(now timeline.Instant) (longest time.Duration) {
	for _, f := range t.active {
		longest = max(longest, t.getInterval(now, f))
	}
	return longest
}

// sendFlows sends the batches that the credits allow, and returns the next deadline.
func (s *shardClient) sendFlows(now timeline.Instant) timeline.Instant {
	t, deadline := &s.flows, timeline.Never
	t.active = slices.DeleteFunc(t.active, func(f *classFlow) bool {
		if len(f.queue) > 0 {
			deadline = min(deadline, s.sendFlow(now, f))
		}
		f.isActive = len(f.queue)+len(f.inFlight) > 0
		return !f.isActive
	})
	return deadline
}

func (s *shardClient) sendFlow(now timeline.Instant, f *classFlow) timeline.Instant {
	if sendAt := f.sentAt.Add(s.flows.getInterval(now, f)); f.sentAt != 0 && now < sendAt || now < f.queueDeadline {
		return max(sendAt, f.queueDeadline)
	}
	f.queueDeadline = 0
	for hasSent := true; hasSent; {
		hasSent = len(f.queue) > 0 && s.sendNumberedBatch(now, f)
	}
	// An acknowledgement lets the rest leave.
	return timeline.Never
}

// sendNumberedBatch sends the oldest calls of f that its credit covers, and reports whether there were any. A flow without a batch in
// flight can always send one call, however large.
func (s *shardClient) sendNumberedBatch(now timeline.Instant, f *classFlow) bool {
	t, sent := &s.flows, &sentBatch{flow: f, size: floor.BatchOverhead, sentAt: now}
	isBacklog := false
	for ; len(f.queue) > 0 && len(sent.calls) < maxBatchCommandCount; f.queue[0], f.queue = nil, f.queue[1:] {
		next := f.queue[0]
		size := estimateSize(&next.command)
		if f.inFlightSize+sent.size+size > f.credit.Size && len(f.inFlight)+len(sent.calls) > 0 {
			break
		}
		if s.dequeueCall(now, next) {
			sent.calls, sent.size, next.retryAt = append(sent.calls, next), sent.size+size, timeline.Never
			if next.command.Role == link.RoleStudent {
				// A call that the log has had already is no backlog, however long it waits there.
				f.sentAt, isBacklog = now, isBacklog || next.sendCount == 0 && now.Sub(next.startedAt) > floor.BacklogDelay
			}
		}
	}
	if len(sent.calls) == 0 {
		return false
	}
	t.lastNumber = max(t.lastNumber+1, 1)
	sent.number, t.inFlight[t.lastNumber] = t.lastNumber, sent
	f.inFlight, f.inFlightSize = append(f.inFlight, sent), f.inFlightSize+sent.size
	s.sendBatch(now, &floor.Batch{Label: floor.BatchLabel{Class: f.id, Number: sent.number, IsBacklog: isBacklog}}, sent.calls)
	return true
}

// removeBatch returns the batch with number, or nil if it is not in flight.
func (t *flowTable) removeBatch(number uint32) *sentBatch {
	sent := t.inFlight[number]
	if sent != nil {
		delete(t.inFlight, number)
		f := sent.flow
		f.inFlight = slices.DeleteFunc(f.inFlight, func(other *sentBatch) bool { return other == sent })
		f.inFlightSize -= sent.size
	}
	return sent
}

// handleAcknowledgement follows the results of the same reply. A call that is still unanswered waits in the log for another entry,
// and is repeated with a backoff in case its result is lost.
func (t *flowTable) handleAcknowledgement(now timeline.Instant, acknowledgement *floor.Acknowledgement) {
	sent := t.removeBatch(acknowledgement.Number)
	if sent == nil {
		return
	}
	roundTrip := now.Sub(sent.sentAt)
	sent.flow.credit, sent.flow.roundTrip = acknowledgement.Credit, roundTrip
	if t.minRoundTrip == 0 || roundTrip <= t.minRoundTrip || now.Sub(t.minRoundTripAt) > minRoundTripLifetime {
		t.minRoundTrip, t.minRoundTripAt = roundTrip, now
	}
	for _, applied := range sent.calls {
		if !applied.isQueued {
			applied.retryAt = now.Add(retryInterval << min(applied.sendCount, maxRetryBackoff))
			applied.sendCount++
		}
	}
}

// handleMissingBatch queues the calls of a batch that the leader lacks ahead of the newer ones.
func (t *flowTable) handleMissingBatch(number uint32) {
	if sent := t.removeBatch(number); sent != nil {
		lost := slices.DeleteFunc(sent.calls, func(c *call) bool { return c.isQueued || c.isFinished })
		for _, requeued := range lost {
			requeued.isQueued = true
		}
		sent.flow.queue, sent.flow.queueDeadline = append(lost, sent.flow.queue...), 0
	}
}

// removeFinishedCalls also forgets the batches for which no call waits. No probe would ask about those once the client is idle.
func (t *flowTable) removeFinishedCalls() {
	for _, f := range t.active {
		f.queue = slices.DeleteFunc(f.queue, func(c *call) bool { return c.isFinished })
		for len(f.inFlight) > 0 && !slices.ContainsFunc(f.inFlight[0].calls, func(c *call) bool { return !c.isFinished }) {
			t.removeBatch(f.inFlight[0].number)
		}
	}
}

// restartFlows follows a change of leader. The flows keep their credits, so the new leader gets no more at once than the old one had.
func (t *flowTable) restartFlows() {
	t.minRoundTrip = 0
	for _, f := range t.active {
		f.roundTrip = 0
		for len(f.inFlight) > 0 {
			t.handleMissingBatch(f.inFlight[len(f.inFlight)-1].number)
		}
	}
}

// listOverdueBatches returns the numbers of the batches that were sent before limit.
func (t *flowTable) listOverdueBatches(limit timeline.Instant) (numbers []uint32) {
	for _, f := range t.active {
		for i := 0; i < len(f.inFlight) && f.inFlight[i].sentAt < limit; i++ {
			numbers = append(numbers, f.inFlight[i].number)
		}
	}
	return numbers
}
