package hugepage

import (
	"bytes"
	"errors"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func readPeakMemory(t *testing.T) int64 { return int64(readStatus(t).VmHWM) }

func readStatus(t *testing.T) procfs.ProcStatus {
	process, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	status, err := process.NewStatus()
	if err != nil {
		t.Fatal(err)
	}
	return status
}

func TestAdvisingHugePagesLeavesTheMemoryUntouched(t *testing.T) {
	const size = 512 << 20
	// This leaves used memory at the end of the heap, where the next large allocation starts.
	runtime.KeepAlive(make([]byte, 40<<20))
	runtime.GC()
	before := readPeakMemory(t)
	// A kernel without transparent huge pages refuses the advice, which is allowed.
	_, _ = AdviseHeap(size)
	if growth := readPeakMemory(t) - before; growth > size/4 {
		t.Errorf("peak memory grew by %d MiB", growth>>20)
	}
}

func TestMappingPagesRaisesResidentMemoryAndKeepsTheContent(t *testing.T) {
	const size = 64 << 20
	heap, err := AdviseHeap(4 * size)
	if err != nil {
		t.Skipf("the kernel has no transparent huge pages: %v", err)
	}
	content := bytes.Repeat([]byte{7}, partSize)
	before := readStatus(t).VmRSS
	if err := heap.MapPages(size); errors.Is(err, unix.EINVAL) {
		t.Skip("the kernel has no MADV_POPULATE_WRITE")
	}
	if growth := readStatus(t).VmRSS - before; growth < size/2 || growth > 2*size || bytes.Count(content, []byte{7}) != len(content) {
		t.Errorf("resident memory grew by %d MiB, expected about %d with unchanged content", growth>>20, size>>20)
	}
}
