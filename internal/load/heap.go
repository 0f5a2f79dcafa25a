package load

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A client keeps about 200 KB alive, and allocates as much each second. heapSizePerClient thus allows four
	// seconds between collections.
	heapSizePerClient = 1 << 20
	baseHeapSize      = 64 << 20
)

// reserveHeap maps the heap that clientCount clients need, on huge pages if the kernel has them, and lets the
// collector run only when it is full. Page faults then precede the run, and the clients' cache misses rarely
// miss the TLB too (journal/load-generator.md). Until ctx ends, the limit stays above twice the live heap.
func reserveHeap(ctx context.Context, clientCount int) {
	limit := int64(baseHeapSize + heapSizePerClient*clientCount)
	debug.SetGCPercent(-1)
	// The runtime allocates from the lowest free address, so the clients reuse this range. If it did not, or if
	// the kernel refuses an advice, the generator would only be slower.
	reserved := make([]byte, limit)
	_ = unix.Madvise(reserved, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(reserved, unix.MADV_POPULATE_WRITE)
	runtime.GC()
	// The limit includes the runtime's own memory, and what exceeds it is returned to the kernel.
	limit += limit / 4
	debug.SetMemoryLimit(limit)
	go func() {
		liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for sleepUntil(ctx, time.Now().Add(progressInterval)) {
			metrics.Read(liveHeap)
			debug.SetMemoryLimit(max(limit, 2*int64(liveHeap[0].Value.Uint64())))
		}
	}()
}
