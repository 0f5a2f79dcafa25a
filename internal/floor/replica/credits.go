package replica

import (
	"maps"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// batchInterval is the mean time between two numbered batches at a leader while all clients use their credits. A batch costs the
	// leader two system calls and a log entry however small it is, so this keeps those costs near a third of a CPU.
	batchInterval = time.Second / 8000
	// creditDuration is the state machine's time for the work that all clients may have in flight. It covers several round trips.
	creditDuration = 800 * time.Millisecond
	// A client with students reports their visits regularly, so senderLifetime keeps it known until a storm begins.
	senderLifetime = 2 * attendance.VisitCheckpointInterval
	// busyPeriod is the length of the periods in which a leader counts the clients and the classes that have sent a batch.
	busyPeriod = 200 * time.Millisecond
)

// senderTable knows which clients send numbered batches for each class, and divides the leader's capacity among them.
type senderTable struct {
	classes    map[class.ID]*classSenders
	nextExpiry timeline.Instant
	// current counts from periodStart, and previous covers the period before.
	periodStart       timeline.Instant
	current, previous busyCounts
}

type classSenders struct {
	// sentAt holds the time of each client's last batch, and lastSentAt the latest of those.
	sentAt     map[link.Address]timeline.Instant
	lastSentAt timeline.Instant
	// busyCount clients have sent in the period of lastSentAt, and previousBusyCount in the period before.
	busyCount, previousBusyCount int
}

// busyCounts counts a client once for each class.
type busyCounts struct{ senderCount, classCount int }

// grantCredit records a batch of sender, and returns the sender's credit for the class id. rate is the state machine's, in bytes
// per second.
func (t *senderTable) grantCredit(now timeline.Instant, id class.ID, sender link.Address, rate float64) floor.Credit {
	classSenderCount := t.recordBatch(now, id, sender)
	busy := t.getBusyCounts(now)
	// The sender gets one of shareCount equal shares. All clients of its class may start at once, so they count even while they are idle.
	// Clients of other classes count while they are busy, but only until the class has no more than an equal part.
	shareCount := min(max(classSenderCount, busy.senderCount), classSenderCount*busy.classCount)
	return floor.Credit{
		Interval: time.Duration(shareCount) * batchInterval,
		Size:     max(int(rate*creditDuration.Seconds())/shareCount, floor.MinCreditSize),
	}
}

// getRoundInterval returns the least time from a Raft round to one for a batch that recordBatch has just counted. A client sees only its
// own requests, and so takes the first ones of a storm for lone ones. The result is an eighth of the interval at which such a class
// would send, and is never 0.
func (t *senderTable) getRoundInterval(now timeline.Instant, id class.ID) time.Duration {
	busy, senders := t.getBusyCounts(now), t.classes[id]
	shareCount := min(busy.senderCount, max(senders.busyCount, senders.previousBusyCount)*busy.classCount)
	return min(time.Duration(shareCount)*batchInterval/8, tickInterval/2)
}

// getBusyCounts returns the higher counts of the current period and the one before.
func (t *senderTable) getBusyCounts(now timeline.Instant) busyCounts {
	t.advancePeriod(now)
	return busyCounts{max(t.current.senderCount, t.previous.senderCount), max(t.current.classCount, t.previous.classCount)}
}

// countBusyClients sums the busy clients of the groups that n leads.
func (n *Node) countBusyClients(now timeline.Instant) (count int) {
	for _, g := range n.groups {
		count += g.admission.senders.getBusyCounts(now).senderCount
	}
	return count
}

func (t *senderTable) advancePeriod(now timeline.Instant) {
	if age := now.Sub(t.periodStart); age >= 2*busyPeriod || t.periodStart == 0 {
		t.periodStart, t.previous, t.current = now, busyCounts{}, busyCounts{}
	} else if age >= busyPeriod {
		t.periodStart, t.previous, t.current = now, t.current, busyCounts{}
	}
}

// recordBatch returns the number of the class's clients.
func (t *senderTable) recordBatch(now timeline.Instant, id class.ID, sender link.Address) int {
	t.advancePeriod(now)
	if now >= t.nextExpiry {
		t.nextExpiry = now.Add(senderLifetime / 2)
		maps.DeleteFunc(t.classes, func(_ class.ID, senders *classSenders) bool {
			maps.DeleteFunc(senders.sentAt, func(_ link.Address, sentAt timeline.Instant) bool { return now.Sub(sentAt) > senderLifetime })
			return len(senders.sentAt) == 0
		})
	}
	if t.classes == nil {
		t.classes = make(map[class.ID]*classSenders)
	}
	senders := t.classes[id]
	if senders == nil {
		senders = &classSenders{sentAt: make(map[link.Address]timeline.Instant)}
		t.classes[id] = senders
	}
	if senders.lastSentAt < t.periodStart {
		t.current.classCount++
		senders.busyCount, senders.previousBusyCount = 0, senders.busyCount
	}
	if now.Sub(senders.lastSentAt) > 2*busyPeriod {
		senders.previousBusyCount = 0
	}
	if senders.sentAt[sender] < t.periodStart {
		t.current.senderCount++
		senders.busyCount++
	}
	senders.sentAt[sender], senders.lastSentAt = now, now
	return len(senders.sentAt)
}
