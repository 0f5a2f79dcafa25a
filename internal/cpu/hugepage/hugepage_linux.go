package hugepage

import (
	"errors"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// AdviseHeap marks the next size bytes of the heap's address range. The memory is not touched.
func AdviseHeap(size int) (err error) {
	defer debug.FreeOSMemory()
	// The runtime clears a whole allocation if it starts in memory that was used before, so each is small.
	const partSize = 4 << 20
	var parts [][]byte
	for err == nil && len(parts)*partSize < size {
		parts = append(parts, make([]byte, partSize))
		err = unix.Madvise(parts[len(parts)-1], unix.MADV_HUGEPAGE)
	}
	return err
}

// PopulateHeap also takes the page faults of that range now. The runtime returns the memory to the kernel
// over time, unless automatic garbage collection is off.
func PopulateHeap(size int) error {
	defer runtime.GC()
	memory := make([]byte, size)
	return errors.Join(unix.Madvise(memory, unix.MADV_HUGEPAGE), unix.Madvise(memory, unix.MADV_POPULATE_WRITE))
}
