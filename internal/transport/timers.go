package transport

import "zuhra.academy/classroom/internal/timeline"

// timerHeap is an indexed binary min-heap of endpoints. Unlike container/heap it compares deadlines
// stored in the array, so a reschedule follows no pointer for a comparison.
type timerHeap struct {
	entries []timerEntry
}

type timerEntry struct {
	deadline timeline.Instant
	endpoint *Endpoint
}

// noTimerIndex is the Endpoint.timerIndex of an endpoint that is not in the heap.
const noTimerIndex = -1

func (h *timerHeap) getFirstDeadline() timeline.Instant {
	if len(h.entries) == 0 {
		return timeline.Never
	}
	return h.entries[0].deadline
}

// setDeadline inserts or moves e, or removes it if deadline is timeline.Never.
func (h *timerHeap) setDeadline(e *Endpoint, deadline timeline.Instant) {
	index, entry := e.timerIndex, timerEntry{deadline, e}
	switch {
	case index == noTimerIndex && deadline == timeline.Never:
		return
	case index == noTimerIndex:
		index = len(h.entries)
		h.entries = append(h.entries, entry)
	case deadline == timeline.Never:
		lastIndex := len(h.entries) - 1
		entry, h.entries[lastIndex] = h.entries[lastIndex], timerEntry{}
		h.entries = h.entries[:lastIndex]
		e.timerIndex = noTimerIndex
		if index == lastIndex {
			return
		}
	case h.entries[index].deadline == deadline:
		return
	}
	h.siftEntry(index, entry)
}

// siftEntry stores entry in heap order, starting from the vacant position at index.
func (h *timerHeap) siftEntry(index int, entry timerEntry) {
	for index > 0 && h.entries[(index-1)/2].deadline > entry.deadline {
		parent := (index - 1) / 2
		h.storeEntry(index, h.entries[parent])
		index = parent
	}
	for child := 2*index + 1; child < len(h.entries); child = 2*index + 1 {
		if child+1 < len(h.entries) && h.entries[child+1].deadline < h.entries[child].deadline {
			child++
		}
		if h.entries[child].deadline >= entry.deadline {
			break
		}
		h.storeEntry(index, h.entries[child])
		index = child
	}
	h.storeEntry(index, entry)
}

func (h *timerHeap) storeEntry(index int, entry timerEntry) {
	h.entries[index] = entry
	entry.endpoint.timerIndex = index
}
