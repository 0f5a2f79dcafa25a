package hugepage

import (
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
