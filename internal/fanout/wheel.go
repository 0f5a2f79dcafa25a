package fanout

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/cpu/prefetch"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	wheelSlotMicroseconds = 1000
	// wheelSlotCount covers the longest interval at which a subscriber is served.
	wheelSlotCount = 2048
)

// visit is an element of a wheel. It has a copy of Subscriber.getCohort, so that sorting reads no subscriber.
type visit struct {
	subscriber *Subscriber
	cohort     uint64
}

// wheel schedules subscribers with a resolution of 1 ms, in constant time. A subscriber that is
// rescheduled leaves a stale element behind, which its dueSlot identifies.
type wheel struct {
	slots [wheelSlotCount][]visit
	// next is the first slot that has not been started, and unserved the remainder of the one before it.
	// schedule never appends to that one.
	next     int64
	unserved []visit
	count    int
}

// schedule makes subscriber due at deadline, rounded up, unless it is already due earlier.
func (w *wheel) schedule(now, deadline timeline.Instant, subscriber *Subscriber) {
	if w.count == 0 {
		w.next = int64(now) / wheelSlotMicroseconds
	}
	slot := min(max((int64(deadline)+wheelSlotMicroseconds-1)/wheelSlotMicroseconds, w.next), w.next+wheelSlotCount-2)
	if subscriber.dueSlot == 0 || slot < subscriber.dueSlot {
		subscriber.dueSlot = slot
		w.slots[slot%wheelSlotCount] = append(w.slots[slot%wheelSlotCount], visit{subscriber, subscriber.getCohort()})
		w.count++
	}
}

// serveDue calls serve for the subscribers that are due. It serves each slot in the order of the cohorts.
// It stops after maxCount active or waiting subscribers, so that the driver receives between batches. An idle one only gets
// the answer to a datagram, and thousands of those would leave the media no part of a batch.
func (w *wheel) serveDue(now timeline.Instant, maxCount int, pending *prefetch.Queue, serve func(*Subscriber)) {
	for servedCount := 0; w.count > 0; {
		if len(w.unserved) == 0 {
			if w.next*wheelSlotMicroseconds > int64(now) {
				break
			}
			due := &w.slots[w.next%wheelSlotCount]
			w.unserved, *due = *due, (*due)[:0]
			slices.SortStableFunc(w.unserved, func(a, b visit) int { return cmp.Compare(a.cohort, b.cohort) })
			w.next++
			continue
		}
		if servedCount == maxCount {
			return
		}
		subscriber := w.unserved[0].subscriber
		w.unserved[0], w.unserved = visit{}, w.unserved[1:]
		if prefetchAhead(pending, w.unserved); subscriber.dueSlot == w.next-1 {
			subscriber.dueSlot = 0
			if serve(subscriber); subscriber.Feed.IsActive() || subscriber.Feed.IsStateOnly {
				servedCount++
			}
		}
		w.count--
	}
}

// getDeadline returns the slot of the next element, which is in the past while the server is late.
func (w *wheel) getDeadline() timeline.Instant {
	if len(w.unserved) > 0 {
		return timeline.Instant((w.next - 1) * wheelSlotMicroseconds)
	}
	if w.count == 0 {
		return timeline.Never
	}
	slot := w.next
	for len(w.slots[slot%wheelSlotCount]) == 0 {
		slot++
	}
	return timeline.Instant(slot * wheelSlotMicroseconds)
}

// prefetchAhead prepares the visits to the next two subscribers. The first one's fields, which locate its
// queues, were prefetched by the previous call.
func prefetchAhead(pending *prefetch.Queue, visits []visit) {
	pending.LoadAll()
	if len(visits) > 1 {
		prefetch.AddValue(pending, visits[1].subscriber)
	}
	if len(visits) > 0 {
		visits[0].subscriber.Session.PrefetchForFlush()
	}
}

// getLag returns how late the slot that serveDue is serving is.
func (w *wheel) getLag(now timeline.Instant) time.Duration {
	return now.Sub(timeline.Instant((w.next - 1) * wheelSlotMicroseconds))
}
