package client

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// RunEndInterval is the period at which a core must save GetRunEnds.
	RunEndInterval = time.Second
	// runEndMargin covers RunEndInterval, the rounding of a query's time, and its delay.
	runEndMargin = 3 * time.Second
)

// RunEnds has, for each shard, a time on its leaders' clocks after which a core's process has not run, or 0 if that is not known. It needs
// no wall clock of the core, which can differ after a reboot.
type RunEnds []uint32

func (e RunEnds) getEnd(shard int) uint32 {
	if shard < len(e) {
		return e[shard]
	}
	return 0
}

// coreQueryTime is the time in a shard's newest availability.CoreQuery, and its arrival.
type coreQueryTime struct {
	unixSeconds uint32
	arrivedAt   timeline.Instant
}

// GetRunEnds returns the Config.PreviousRunEnds of the next process, provided that this one ends within RunEndInterval.
func (c *Client) GetRunEnds(now timeline.Instant) RunEnds {
	ends := make(RunEnds, len(c.shards))
	for index, shard := range c.shards {
		if query := shard.lastCoreQuery; query.unixSeconds != 0 {
			ends[index] = query.unixSeconds + uint32((now.Sub(query.arrivedAt)+runEndMargin)/time.Second)
		}
	}
	return ends
}
