// Package prefetch asks the CPU to load memory into its caches ahead of use. A relay visits each viewer
// too rarely for its state to stay cached, and prefetched lines load in parallel instead of one after
// another (journal/decisions/relay-hot-path.md). A prefetch has no effect other than timing.
package prefetch

import "unsafe"

// lineSize is the size of a cache line on x86-64 and on Arm's server processors.
const lineSize = 64

// LoadValue prefetches *value.
func LoadValue[T any](value *T) {
	LoadRange(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// LoadSlice prefetches elements.
func LoadSlice[T any](elements []T) {
	if len(elements) > 0 {
		LoadRange(uintptr(unsafe.Pointer(&elements[0])), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// LoadRange prefetches size bytes from start. The addresses need not be mapped.
func LoadRange(start, size uintptr) {
	loadLines(start&^(lineSize-1), start+size)
}
