package load

import (
	"context"
	"math/rand/v2"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"zuhra.academy/classroom/internal/hugepage"
)

const (
	// A client keeps about 200 KB alive, and allocates as much each second. heapSizePerClient thus allows four
	// seconds between collections.
	heapSizePerClient = 1 << 20
	baseHeapSize      = 64 << 20
)

// reserveHeap maps the heap that clientCount clients need before the run, and lets the collector run only when
// that is full. Until ctx ends, the limit stays above twice the live heap.
func reserveHeap(ctx context.Context, clientCount int) {
	// With equal sizes, all generators of a machine would collect at once.
	size := baseHeapSize + int(heapSizePerClient*float64(clientCount)*(0.75+rand.Float64()/2)) //nolint:gosec // No secret.
	debug.SetGCPercent(-1)
	_ = hugepage.PopulateHeap(size) // Without it the generator is only slower.
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	readLiveSize := func() int64 {
		metrics.Read(liveHeap)
		return int64(liveHeap[0].Value.Uint64()) //nolint:gosec // A heap is smaller than 2^63 bytes.
	}
	// The limit includes the runtime's own memory.
	limit := readLiveSize() + int64(size+size/8)
	debug.SetMemoryLimit(limit)
	go func() {
		for sleepUntil(ctx, time.Now().Add(progressInterval)) {
			debug.SetMemoryLimit(max(limit, 2*readLiveSize()))
		}
	}()
}
