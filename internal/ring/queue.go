// Package ring provides a FIFO queue whose elements keep an absolute index.
package ring

import "zuhra.academy/classroom/internal/cpu/prefetch"

// Queue is a growable ring buffer. Elements are numbered from 0 in push order, and the numbers wrap
// at 2^32. Its owner bounds its length. The zero value is an empty queue.
type Queue[T any] struct {
	elements   []T
	start, end uint32
}

// Start returns the index of the oldest element.
func (q *Queue[T]) Start() uint32 { return q.start }

// End returns the index that the next Push assigns.
func (q *Queue[T]) End() uint32 { return q.end }

// Len returns the number of elements.
func (q *Queue[T]) Len() int { return int(q.end - q.start) }

// Contains reports whether the element with this index is in the queue.
func (q *Queue[T]) Contains(index uint32) bool { return index-q.start < q.end-q.start }

// ClampIndex returns index, or Start if that element has been popped. index must not exceed End.
func (q *Queue[T]) ClampIndex(index uint32) uint32 {
	if index-q.start > q.end-q.start {
		return q.start
	}
	return index
}

// At returns the element with this index, which must be in the queue. Push invalidates the pointer.
func (q *Queue[T]) At(index uint32) *T { return &q.elements[index&uint32(len(q.elements)-1)] }

// Front returns the oldest element of a non-empty queue.
func (q *Queue[T]) Front() *T { return q.At(q.start) }

// Push appends value and returns the stored element.
func (q *Queue[T]) Push(value T) *T {
	if q.Len() == len(q.elements) {
		grown := make([]T, max(4, 2*len(q.elements)))
		for index := q.start; index != q.end; index++ {
			grown[index&uint32(len(grown)-1)] = *q.At(index)
		}
		q.elements = grown
	}
	element := q.At(q.end)
	*element = value
	q.end++
	return element
}

// Pop removes the oldest element of a non-empty queue.
func (q *Queue[T]) Pop() {
	var zero T
	*q.Front() = zero
	q.start++
}

// maxPrefetchCount bounds one Prefetch. The CPU detects a longer scan by itself.
const maxPrefetchCount = 48

// GetStorage returns the storage of count elements from index on, whether or not they are in the queue.
func (q *Queue[T]) GetStorage(index uint32, count int) (first, wrapped []T) {
	if count = min(count, len(q.elements), maxPrefetchCount); count == 0 {
		return nil, nil
	}
	tail := q.elements[index&uint32(len(q.elements)-1):]
	return tail[:min(count, len(tail))], q.elements[:max(count-len(tail), 0)]
}

// Prefetch adds the storage of count elements from index on to pending.
func (q *Queue[T]) Prefetch(pending *prefetch.Queue, index uint32, count int) {
	first, wrapped := q.GetStorage(index, count)
	prefetch.AddSlice(pending, first)
	prefetch.AddSlice(pending, wrapped)
}
