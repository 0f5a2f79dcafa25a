package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// minHeapGrowth is the least that a relay allocates between two collections. A collection has a fixed cost, and the runtime
	// releases the memory above a small heap, whose huge pages the kernel then clears again (journal/relay-density.md).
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
