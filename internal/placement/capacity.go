package placement

import (
	"math"
	"slices"

	"zuhra.academy/classroom/internal/timeline"
)

// failureLoadFactor is the multiple of its planned viewers that a relay worker carries after a failure.
const failureLoadFactor = 2

// CountNeededWorkers returns the relay workers that each region needs for its element of viewerCounts. No worker gets more than
// viewersPerWorker, nor more than failureLoadFactor times as many after the loss of any other region, whose viewers spread evenly.
func CountNeededWorkers(viewerCounts []int, viewersPerWorker int) []int {
	workerCounts := make([]int, len(viewerCounts))
	for index, own := range viewerCounts {
		load := float64(own)
		for otherIndex, other := range viewerCounts {
			if otherIndex != index {
				load = max(load, (float64(own)+float64(other)/float64(len(viewerCounts)-1))/failureLoadFactor)
			}
		}
		workerCounts[index] = int(math.Ceil(load / float64(viewersPerWorker)))
	}
	return workerCounts
}

// RegionLoad sums the relays of one region.
type RegionLoad struct {
	Region      string
	ViewerCount int
	// LiveWorkerCount counts the workers of the relays that report and do not drain, and FixedWorkerCount those of the cluster file.
	LiveWorkerCount, FixedWorkerCount int
}

// GetRegionLoads returns the regions that have a relay, sorted by name.
func (b *Balancer) GetRegionLoads(now timeline.Instant) []RegionLoad {
	regions := make([]RegionLoad, len(b.regions))
	for _, relay := range b.topology.Relays {
		sum, load, workerCount := &regions[slices.Index(b.regions, relay.Region)], b.loads[relay.ID], max(1, relay.WorkerCount)
		sum.Region = relay.Region
		if !relay.IsEnrolled {
			sum.FixedWorkerCount += workerCount
		}
		if load.isLive(now) {
			sum.ViewerCount += load.ViewerCount
			if !load.IsDraining {
				sum.LiveWorkerCount += workerCount
			}
		}
	}
	return regions
}
