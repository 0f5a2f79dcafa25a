package kernel

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/link"
)

// never is later than every event.
const never = time.Duration(math.MaxInt64)

type eventKind uint8

const (
	eventAction eventKind = iota
	eventTimer
	eventDatagram
	eventMessage
	eventFlight
	eventRetransmit
	eventMaintenance
	eventOpen
	eventClose
)

// event is pooled, and keeps the capacity of data between uses.
type event struct {
	kind   eventKind
	flight flight
	// address is the sender's endpoint.address.
	address uint32
	// advice is the sender's admissionState.advice.
	advice   time.Duration
	from     link.Address
	host     *Host
	endpoint *endpoint
	data     []byte
	message  []byte
	action   func()
}

type queueEntry struct {
	at time.Duration
	// sequence keeps the events of one instant in the order of their creation.
	sequence uint64
	event    *event
}

func (e *queueEntry) isBefore(other *queueEntry) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

// eventQueue is a binary min-heap. container/heap would box every entry.
type eventQueue struct {
	entries      []queueEntry
	nextSequence uint64
}

func (q *eventQueue) getEarliestTime() time.Duration {
	if len(q.entries) == 0 {
		return never
	}
	return q.entries[0].at
}

func (q *eventQueue) add(at time.Duration, e *event) {
	entry := queueEntry{at: at, sequence: q.nextSequence, event: e}
	q.nextSequence++
	index := len(q.entries)
	q.entries = append(q.entries, entry)
	for index > 0 {
		parent := (index - 1) / 2
		if !entry.isBefore(&q.entries[parent]) {
			break
		}
		q.entries[index], index = q.entries[parent], parent
	}
	q.entries[index] = entry
}

func (q *eventQueue) removeEarliest() *event {
	earliest, count := q.entries[0].event, len(q.entries)-1
	entry := q.entries[count]
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && q.entries[child+1].isBefore(&q.entries[child]) {
			child++
		}
		if !q.entries[child].isBefore(&entry) {
			break
		}
		q.entries[index], index = q.entries[child], child
	}
	q.entries[index] = entry
	q.entries = q.entries[:count]
	return earliest
}
