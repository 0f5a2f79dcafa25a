package fanout

import (
	"time"

	"zuhra.academy/classroom/internal/prefetch"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	wheelSlotMicroseconds = 1000
	// wheelSlotCount covers the longest interval at which a subscriber is served.
	wheelSlotCount = 2048
)

// wheel schedules subscribers with a resolution of 1 ms, in constant time. A subscriber that is
// rescheduled leaves a stale element behind, which its dueSlot identifies.
type wheel struct {
	slots [wheelSlotCount][]*Subscriber
	// next is the first slot that has not been served.
	next  int64
	count int
}

// schedule makes subscriber due at deadline, rounded up, unless it is already due earlier.
func (w *wheel) schedule(now, deadline timeline.Instant, subscriber *Subscriber) {
	if w.count == 0 {
		w.next = int64(now) / wheelSlotMicroseconds
	}
	slot := min(max((int64(deadline)+wheelSlotMicroseconds-1)/wheelSlotMicroseconds, w.next), w.next+wheelSlotCount-2)
	if subscriber.dueSlot == 0 || slot < subscriber.dueSlot {
		subscriber.dueSlot = slot
		w.slots[slot%wheelSlotCount] = append(w.slots[slot%wheelSlotCount], subscriber)
		w.count++
	}
}

// serveDue calls serve for the subscribers that are due, and returns the next deadline. It stops at
// the end of the slot in which it reaches maxCount, so that the driver receives between batches.
func (w *wheel) serveDue(now timeline.Instant, maxCount int, serve func(*Subscriber)) timeline.Instant {
	for servedCount := 0; w.count > 0 && servedCount < maxCount && w.next*wheelSlotMicroseconds <= int64(now); {
		slot := w.next
		w.next++
		due := &w.slots[slot%wheelSlotCount]
		for index, subscriber := range *due {
			prefetchAhead((*due)[index+1:])
			if subscriber.dueSlot == slot {
				subscriber.dueSlot = 0
				serve(subscriber)
				servedCount++
			}
		}
		w.count -= len(*due)
		clear(*due)
		*due = (*due)[:0]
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
func prefetchAhead(subscribers []*Subscriber) {
	if len(subscribers) > 1 {
		prefetch.LoadValue(subscribers[1])
	}
	if len(subscribers) > 0 {
		subscribers[0].Session.PrefetchForFlush()
	}
}

// getLag returns how late the slot that serveDue is serving is.
func (w *wheel) getLag(now timeline.Instant) time.Duration {
	return now.Sub(timeline.Instant((w.next - 1) * wheelSlotMicroseconds))
}
