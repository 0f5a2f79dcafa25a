package prefetch

import "unsafe"

// Queue spreads prefetches over other work. A CPU has only 12 to 24 cache misses in flight, so it stalls in a longer series of
// prefetches, while a few between two steps of a computation cost almost nothing. The zero value is empty.
type Queue struct {
	// The ranges from first to end are not loaded yet.
	ranges     [32]addressRange
	first, end int
}

type addressRange struct{ start, end uintptr }

// AddValue adds *value to q.
func AddValue[T any](q *Queue, value *T) {
	q.AddRange(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// AddSlice adds elements to q.
func AddSlice[T any](q *Queue, elements []T) {
	if len(elements) > 0 {
		q.AddRange(uintptr(unsafe.Pointer(&elements[0])), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// AddRange adds size bytes from start. The addresses need not be mapped.
func (q *Queue) AddRange(start, size uintptr) {
	if q.end == len(q.ranges) {
		q.LoadAll()
	}
	q.ranges[q.end] = addressRange{start &^ (lineSize - 1), start + size}
	q.end++
}

// LoadNext prefetches the oldest lineCount cache lines of q.
func (q *Queue) LoadNext(lineCount int) {
	for size := uintptr(lineCount) * lineSize; size > 0 && q.first < q.end; {
		oldest := &q.ranges[q.first]
		step := min(size, (oldest.end-oldest.start+lineSize-1)&^(lineSize-1))
		loadLines(oldest.start, oldest.start+step)
		size, oldest.start = size-step, oldest.start+step
		if oldest.start >= oldest.end {
			q.first++
		}
	}
}

// LoadAll prefetches all that is left of q.
func (q *Queue) LoadAll() {
	for _, remainder := range q.ranges[q.first:q.end] {
		loadLines(remainder.start, remainder.end)
	}
	q.first, q.end = 0, 0
}
