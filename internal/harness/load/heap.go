package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/internal/harness/scenario"
)

const (
	// A client with video keeps about 200 KB alive, and allocates as much each second. Its share of the heap
	// thus allows three seconds between collections.
	videoClientHeapSize = 1 << 20
	audioClientHeapSize = 256 << 10
	baseHeapSize        = 64 << 20
	heapPollInterval    = 100 * time.Millisecond
)

// manageHeap maps the heap that the clients need before the run, and until ctx ends collects it
// whenever it is nearly full. The runtime's own pacing would make the loops help to mark and sweep, which
// stalled them for up to 100 ms (journal/load-generator.md).
func manageHeap(ctx context.Context, plan *scenario.Plan, clients []assignedClient) {
	size := 0
	for _, assigned := range clients {
		if plan.Clients[assigned.Index].LayerCount > 0 {
			size += videoClientHeapSize
		} else {
			size += audioClientHeapSize
		}
	}
	// With equal sizes, all generators of a machine would collect at once.
	size = baseHeapSize + int(float64(size)*(0.75+rand.Float64()/2)) //nolint:gosec // No secret.
	debug.SetGCPercent(-1)
	_ = populateHeap(size) // Without it the generator is only slower.
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	// The rest is for fragmentation, and for what is allocated during a collection.
	threshold := samples[0].Value.Uint64() + uint64(size)*3/4 //nolint:gosec // size is positive.
	go func() {
		for sleepUntil(ctx, time.Now().Add(heapPollInterval)) {
			if metrics.Read(samples); samples[1].Value.Uint64() > max(threshold, 2*samples[0].Value.Uint64()) {
				runtime.GC()
			}
		}
	}()
}

// populateHeap maps the next size bytes of the heap on huge pages now. The runtime returns the memory to the kernel
// over time, unless automatic garbage collection is off.
func populateHeap(size int) error {
	defer runtime.GC()
	memory := make([]byte, size)
	return errors.Join(unix.Madvise(memory, unix.MADV_HUGEPAGE), unix.Madvise(memory, unix.MADV_POPULATE_WRITE))
}
