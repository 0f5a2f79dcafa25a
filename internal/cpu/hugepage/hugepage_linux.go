package hugepage

import (
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Heap is the range that AdviseHeap has marked.
type Heap struct {
	// parts holds the addresses of the parts that follow the first mappedSize bytes. They are no references.
	parts      []uintptr
	mappedSize uint64
}

// partSize is small, because the runtime clears a whole allocation if it starts in memory that was used before.
const partSize = 4 << 20

// AdviseHeap marks the next size bytes of the heap's address range. The memory is not touched.
func AdviseHeap(size int) (heap Heap, err error) {
	defer debug.FreeOSMemory()
	var parts [][]byte
	for err == nil && len(parts)*partSize < size {
		parts = append(parts, make([]byte, partSize))
		err = unix.Madvise(parts[len(parts)-1], unix.MADV_HUGEPAGE)
		heap.parts = append(heap.parts, uintptr(unsafe.Pointer(&parts[len(parts)-1][0])))
	}
	slices.Sort(heap.parts)
	return heap, err
}

// MapPages makes the kernel map the first size bytes of the advised range, whose content does not change. It skips what an
// earlier call has mapped.
func (h *Heap) MapPages(size uint64) error {
	for ; h.mappedSize < size && len(h.parts) > 0; h.mappedSize += partSize {
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, h.parts[0], partSize, unix.MADV_POPULATE_WRITE)
		h.parts = h.parts[1:]
		if errno != 0 {
			return errno
		}
	}
	return nil
}
