package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"zuhra.academy/classroom/internal/relay"
)

const (
	// minHeapGrowth is the least that any node but a floor node allocates between two collections. A collection has a fixed cost,
	// and the runtime releases the memory above a small heap, whose huge pages the kernel then clears again
	// (journal/decisions/relay-density.md).
	minHeapGrowth = 48 << 20
	// minScaledHeapSize bounds the GC percentage, by which the runtime also scales its own minimum heap of 4 MB.
	minScaledHeapSize = 8 << 20
	heapCheckInterval = time.Second
)

// getGCPercent returns the GOGC at which a heap with liveSize bytes grows by minHeapGrowth, but at least the default.
func getGCPercent(liveSize uint64) int {
	return int(max(100*minHeapGrowth/max(liveSize, minScaledHeapSize), 100))
}

// adjustGCPercent applies getGCPercent until ctx is canceled, unless GOGC is set.
func adjustGCPercent(ctx context.Context) error {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	samples, current := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, 0
	return repeatUntilDone(ctx, func() time.Duration {
		metrics.Read(samples)
		// Each change stops the world.
		if percent := getGCPercent(samples[0].Value.Uint64()); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
		return heapCheckInterval
	})
}

// mapHeapAhead maps the heap up to its size at the next collection while the relay has viewers, until ctx is canceled. A worker
// would otherwise stop for each new huge page, for milliseconds on a virtual machine (journal/decisions/relay-density.md).
func (p *process) mapHeapAhead(ctx context.Context, media *mediaServer[relay.Stats]) error {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	return repeatUntilDone(ctx, func() time.Duration {
		if workers, err := media.getMachineStats(ctx); err == nil && relay.GetLoad(workers).ViewerCount > 0 {
			metrics.Read(samples)
			liveSize := max(samples[0].Value.Uint64(), minScaledHeapSize)
			if err := p.heap.MapPages(liveSize + max(liveSize, minHeapGrowth)); err != nil {
				p.logger.Debug("the kernel refused to map the heap in advance", "error", err)
			}
		}
		return heapCheckInterval
	})
}
