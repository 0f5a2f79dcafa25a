package hugepage

import (
	"errors"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// AdviseHeap marks the next size bytes of the heap's address range. The memory is not touched.
func AdviseHeap(size int) error {
	defer debug.FreeOSMemory()
	return unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE)
}

// PopulateHeap also takes the page faults of that range now. The runtime returns the memory to the kernel
// over time, unless automatic garbage collection is off.
func PopulateHeap(size int) error {
	defer runtime.GC()
	memory := make([]byte, size)
	return errors.Join(unix.Madvise(memory, unix.MADV_HUGEPAGE), unix.Madvise(memory, unix.MADV_POPULATE_WRITE))
}
