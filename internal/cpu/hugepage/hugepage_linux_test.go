package hugepage

import (
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
)

func readPeakMemory(t *testing.T) int64 {
	process, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	status, err := process.NewStatus()
	if err != nil {
		t.Fatal(err)
	}
	return int64(status.VmHWM)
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
