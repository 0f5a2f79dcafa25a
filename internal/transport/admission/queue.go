// Package admission decides when an event loop computes the handshakes of students. Its measured idle time pays for them, so
// that a crowd of dialers cannot delay the media of those who are connected. The package does no I/O: the transport and the
// simulator run the same rules. journal/decisions/handshake-admission.md has the measurements.
package admission

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// Priority is what a dialer says about its need. Every waiting handshake starts before any of a later Priority.
type Priority uint8

// Priorities.
const (
	// PriorityMedia is that of a dialer who gets no media, or who does not say.
	PriorityMedia Priority = iota
	// PriorityStandby is that of a dialer who has another working connection.
	PriorityStandby
	PriorityCount
)

const (
	// TickInterval is the period of Queue.Advance while a handshake waits.
	TickInterval = 25 * time.Millisecond
	// MaxWait is the expected wait beyond which a dialer is refused. It leaves most of a dial's timeout for a wrong estimate.
	MaxWait = 3 * time.Second
	// MaxQuietTime bounds the time for which a waiting dialer sends nothing, so that it notices a node that has died.
	MaxQuietTime = time.Second

	// Handshakes get mediaIdleFactor times the idle time. The kernel splits a CPU evenly between a loop and a handshake, so the
	// loop's busy time already counts up to as much again.
	mediaIdleFactor = 2
	// minMediaShare of the time goes to handshakes even if the loop is never idle, because only a connection can tell a
	// student to wait or to move.
	minMediaShare = 0.1
	// Standbys get standbyIdleShare of the idle time, and at least minStandbyShare of all time.
	standbyIdleShare, minStandbyShare = 0.5, 0.02
	// A loop that waits for a CPU for contendedDelayShare of the time has no idle time to spend, because other threads use it.
	// That holds for contentionHold longer, in which the handshakes that have started compute their second flights.
	contendedDelayShare = 0.08
	contentionHold      = 500 * time.Millisecond
	// It then counts its busy time, divided by contendedBusyDivisor, as spare.
	contendedBusyDivisor = 3
	// maxCredit bounds the computation that starts at once after a quiet period.
	maxCredit = 2 * TickInterval
	// idleTimeConstant spans the tick at which a relay serves its viewers.
	idleTimeConstant = 120 * time.Millisecond
	// costStepDivisor sets the step by which a sample moves the estimate of the cost.
	costStepDivisor = 16
)

// Entry is a session whose handshake has not started.
type Entry[Session any] struct {
	Session Session
	// The owner may change Priority at any time, and sets IsReady once the ClientHello has arrived.
	Priority Priority
	IsReady  bool

	// startsAt is the expected start of the handshake.
	addedAt, startsAt timeline.Instant
	isRemoved         bool
}

// Remove takes the entry out of its queue.
func (e *Entry[Session]) Remove() { e.isRemoved = true }

// GetQuietTime returns for how long the entry's dialer need not repeat anything.
func (e *Entry[Session]) GetQuietTime(now timeline.Instant) time.Duration {
	return min(max(e.startsAt.Sub(now), 0), MaxQuietTime)
}

// lane is the state of one Priority.
type lane struct {
	// credit is the computation that may start now. It is negative after a handshake that cost more.
	credit time.Duration
	// waitingCount counts the entries. oldestWait is the age of the first that was ready and did not start at the last Advance.
	waitingCount int
	oldestWait   time.Duration
	isBacklogged bool
}

// Queue holds the waiting handshakes of one loop, in the order of their first checks.
type Queue[Session any] struct {
	// The owner may change Policy at any time.
	Policy  link.HandshakePolicy
	entries []*Entry[Session]
	lanes   [PriorityCount]lane
	// cost is the time that a handshake computes.
	cost time.Duration
	// idleShare is the recent share of the time in which the loop waited. It had been busy for busyTime at updatedAt.
	idleShare float64
	busyTime  time.Duration
	updatedAt timeline.Instant
	// handshakeShare is the recent share of the time that handshakes computed. Those that have started since updatedAt cost startedCost.
	handshakeShare float64
	startedCost    time.Duration
	// delayShare is the recent share of the time in which the loop waited for a CPU. It had waited for wakeDelay at updatedAt.
	delayShare     float64
	wakeDelay      time.Duration
	contendedUntil timeline.Instant
}

// NewQueue returns the queue of an idle loop, which assumes initialCost for a handshake until AddCostSample corrects it.
func NewQueue[Session any](now timeline.Instant, initialCost time.Duration) Queue[Session] {
	return Queue[Session]{cost: initialCost, idleShare: 1, updatedAt: now, lanes: [...]lane{{credit: maxCredit}, {credit: maxCredit}}}
}

// AddCostSample moves the estimate one step toward the time that a handshake has computed. The steps up are smaller, so that it settles
// at the lowest fifth of the samples. The others may count a time for which the kernel has preempted them.
func (q *Queue[Session]) AddCostSample(cost time.Duration) {
	if step := q.cost / costStepDivisor; cost > q.cost {
		q.cost += step / 4
	} else if cost < q.cost {
		q.cost -= step
	}
}

// RecordWakeDelay precedes RecordBusyTime. wakeDelay is the total for which the loop has waited for a CPU after its sleeps.
func (q *Queue[Session]) RecordWakeDelay(now timeline.Instant, wakeDelay time.Duration) {
	elapsed := max(now.Sub(q.updatedAt), TickInterval)
	// The limit keeps one stall below contendedDelayShare.
	share := min(float64(wakeDelay-q.wakeDelay)/float64(elapsed), 3*contendedDelayShare)
	q.delayShare += (share - q.delayShare) * min(float64(elapsed)/float64(idleTimeConstant), 0.25)
	q.wakeDelay = wakeDelay
	if q.delayShare >= contendedDelayShare {
		q.contendedUntil = now.Add(contentionHold)
	}
}

// IsContended reports whether other threads use the time in which the loop is idle.
func (q *Queue[Session]) IsContended() bool { return q.updatedAt < q.contendedUntil }

// RecordBusyTime credits the time since its last call. busyTime is the total for which the loop has not waited.
func (q *Queue[Session]) RecordBusyTime(now timeline.Instant, busyTime time.Duration) {
	elapsed := now.Sub(q.updatedAt)
	if elapsed <= 0 {
		return
	}
	idleShare := max(1-float64(busyTime-q.busyTime)/float64(elapsed), 0)
	weight := min(float64(elapsed)/float64(idleTimeConstant), 1)
	q.idleShare += (idleShare - q.idleShare) * weight
	q.handshakeShare += (float64(q.startedCost)/float64(elapsed) - q.handshakeShare) * weight
	q.busyTime, q.updatedAt, q.startedCost = busyTime, now, 0
	for priority := range PriorityCount {
		l, share := &q.lanes[priority], q.getShare(priority)
		l.credit = min(l.credit+time.Duration(share*float64(elapsed)), time.Duration(share*float64(maxCredit)))
	}
}

// getShare returns the share of the time that handshakes of priority, together with those before them, may take.
func (q *Queue[Session]) getShare(priority Priority) float64 {
	spareShare := q.idleShare
	if q.IsContended() {
		// Loops that share full CPUs can each claim only a part of them, which their own work indicates.
		spareShare = min(spareShare, (1-q.idleShare)/contendedBusyDivisor)
	}
	if q.Policy == link.RefuseStandbyHandshakes && priority == PriorityMedia {
		// No video competes for the spare time, so handshakes take four fifths of it in place of two thirds.
		spareShare *= 2
	}
	if q.Policy == link.RefuseHandshakes || priority == PriorityStandby {
		// A loop that refuses dialers has no time for those that it has queued either.
		return max(standbyIdleShare*spareShare, minStandbyShare)
	}
	return min(max(mediaIdleFactor*spareShare, minMediaShare), 1)
}

// GetLoad returns the measurements of a loop that shares its CPU with the handshakes.
func (q *Queue[Session]) GetLoad() link.Load {
	return link.Load{
		IdleShare: q.idleShare, HandshakeShare: q.handshakeShare, HandshakeWait: q.GetWait(PriorityMedia), IsContended: q.IsContended(),
	}
}

// GetWait returns how long a new entry of priority is expected to wait. The oldest entry corrects the estimate if other
// processes take the time in which the loop is idle.
func (q *Queue[Session]) GetWait(priority Priority) time.Duration {
	return max(q.estimateWait(priority), q.lanes[priority].oldestWait)
}

func (q *Queue[Session]) estimateWait(priority Priority) (wait time.Duration) {
	for earlier := range priority + 1 {
		wait += time.Duration(float64(q.lanes[earlier].waitingCount) * float64(q.cost) / q.getShare(earlier))
	}
	return wait
}

// GetRetryDelay returns 0 if the queue has room for an entry of priority. Otherwise it returns when the dialer should ask
// again. random spreads the retries over the time in which the queue drains.
func (q *Queue[Session]) GetRetryDelay(priority Priority, random uint64) time.Duration {
	if q.Policy == link.RefuseHandshakes || q.Policy == link.RefuseStandbyHandshakes && priority == PriorityStandby {
		// A refused dialer costs only its checks, so they are far apart.
		return MaxWait - time.Duration(random%uint64(MaxQuietTime))
	}
	if q.GetWait(priority) <= MaxWait {
		return 0
	}
	return MaxQuietTime + time.Duration(random%uint64(MaxWait-MaxQuietTime))
}

// Add appends an entry that is not ready.
func (q *Queue[Session]) Add(now timeline.Instant, session Session, priority Priority) *Entry[Session] {
	entry := &Entry[Session]{Session: session, Priority: priority, addedAt: now, startsAt: now.Add(q.estimateWait(priority))}
	q.entries = append(q.entries, entry)
	q.lanes[priority].waitingCount++
	return entry
}

// TryStart reports whether the handshake of entry may start now, and if so removes entry and charges its cost.
func (q *Queue[Session]) TryStart(entry *Entry[Session]) bool {
	if slices.ContainsFunc(q.lanes[:entry.Priority+1], func(l lane) bool { return l.isBacklogged || l.credit <= 0 }) {
		return false
	}
	for priority := range q.lanes {
		// A lane owes at most one handshake, so standbys do not pay for a whole crowd before them.
		q.lanes[priority].credit = max(q.lanes[priority].credit, 0) - q.cost
	}
	q.startedCost += q.cost
	entry.Remove()
	return true
}

// Advance calls start for at most maxCount ready entries, as far as the credit reaches. An entry that is not ready delays no other.
func (q *Queue[Session]) Advance(now timeline.Instant, maxCount int, start func(Session)) {
	for priority := range PriorityCount {
		l := &q.lanes[priority]
		*l = lane{credit: l.credit}
		for _, entry := range q.entries {
			switch age := now.Sub(entry.addedAt); {
			case entry.isRemoved || entry.Priority != priority:
			case entry.IsReady && maxCount > 0 && q.TryStart(entry):
				maxCount--
				start(entry.Session)
			case entry.IsReady:
				l.isBacklogged, l.oldestWait = true, max(l.oldestWait, age)
				fallthrough
			case age < MaxQuietTime:
				entry.startsAt = now.Add(q.estimateWait(priority))
				l.waitingCount++
			}
		}
	}
	q.entries = slices.DeleteFunc(q.entries, func(entry *Entry[Session]) bool { return entry.isRemoved })
}
