package prefetch

import "unsafe"

// List holds address ranges. An owner fills it at the end of a visit, while the pointers that lead to the ranges
// are cached, and loads it at the start of the next. It does not keep the memory alive.
type List struct{ ranges []addressRange }

type addressRange struct{ start, end uintptr }

// Reset empties the list.
func (l *List) Reset() { l.ranges = l.ranges[:0] }

// Load prefetches every range.
func (l *List) Load() {
	LoadSlice(l.ranges)
	for _, r := range l.ranges {
		loadLines(r.start, r.end)
	}
}

// addRange merges a range that continues the previous one.
func (l *List) addRange(start unsafe.Pointer, size uintptr) {
	added := addressRange{uintptr(start) &^ (lineSize - 1), uintptr(start) + size}
	if count := len(l.ranges); count > 0 && added.start >= l.ranges[count-1].start && added.start <= l.ranges[count-1].end {
		l.ranges[count-1].end = max(l.ranges[count-1].end, added.end)
	} else {
		l.ranges = append(l.ranges, added)
	}
}

// AddValue adds *value to list, unless value is nil.
func AddValue[T any](list *List, value *T) {
	if value != nil {
		list.addRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
	}
}

// AddSlice adds elements to list.
func AddSlice[T any](list *List, elements []T) {
	if len(elements) > 0 {
		list.addRange(unsafe.Pointer(&elements[0]), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// AddString adds the bytes of text to list.
func AddString[T ~string](list *List, text T) {
	AddSlice(list, unsafe.Slice(unsafe.StringData(string(text)), len(text)))
}

// AddTail adds to list the storage of the next count elements that are appended to elements.
func AddTail[T any](list *List, elements []T, count int) {
	AddSlice(list, elements[len(elements):min(len(elements)+count, cap(elements))])
}
