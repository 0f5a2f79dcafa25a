// Package floorbench measures floor control on real processes against targets T22 and T11. The students and their relays' workers
// run in this process, with the product's floor client and mesh, on real control connections but without students' connections or media.
package floorbench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"
)

// GetFloorCPUCount returns the length of Options.FloorCPUs for an Options.StormCPUCount.
func GetFloorCPUCount(stormCPUCount int) int {
	return max(stormCPUCount*stormFloorNodeCount, 4*scalingFloorNodeCount)
}

// Options describes the load.
type Options struct {
	// Binary is the classroom executable.
	Binary string
	Seed   uint64
	// StudentCount is the size of the large class. Each of its four storms lasts StormDuration.
	StudentCount  int
	StormDuration time.Duration
	// WorkerCount relay workers share the students, except in MeasureScaling.
	WorkerCount int
	// CPUShare is the share of the time in which the floor nodes run, above 0 and at most 1.
	CPUShare float64
	// ListsAllHands makes the teacher read the whole queue after the hands are raised.
	ListsAllHands bool
	// RoundTrip applies between any two of the three regions.
	RoundTrip time.Duration
	// FloorCPUs, if set, are reserved for the floor nodes.
	FloorCPUs []int
	// StormCPUCount of those go to each floor node in MeasureStorms.
	StormCPUCount int
}

// Row is one measurement and its limits, which may be infinite.
type Row struct {
	Name            string
	Value, Min, Max float64
}

// HasPassed reports whether Value is within the limits.
func (r Row) HasPassed() bool { return r.Value >= r.Min && r.Value <= r.Max }

func newRow(name string, value float64) Row { return newLimitedRow(name, value, math.Inf(1)) }

func newLimitedRow(name string, value, limit float64) Row {
	return Row{Name: name, Value: value, Min: math.Inf(-1), Max: limit}
}

const (
	minScalingRatio = 2.5
	// scalingPendingCount requests are in flight for each CPU of a floor node. That keeps it busy, and stays within the first retry.
	scalingPendingCount = 32_000
	scalingShardCount   = 9
	// The scaling run has few workers, so that it measures the shards and not the connections.
	scalingFloorNodeCount, scalingWorkerCount = 3, 128
	scalingClassCount                         = 100
)

// MeasureScaling saturates all shards with hands, without delay between nodes, with one CPU for each floor node and then with four.
// The last row is the latter's rate.
func MeasureScaling(ctx context.Context, options *Options) ([]Row, error) {
	if len(options.FloorCPUs) == 0 {
		return nil, errors.New("the scaling run needs 24 CPUs, half of them for the floor nodes")
	}
	var rates, busyCPUCounts [2]float64
	for index, cpuCount := range []int{1, 4} {
		layout := clusterOptions{
			Options: options, floorCPUCount: cpuCount, floorNodeCount: scalingFloorNodeCount, shardCount: scalingShardCount,
			workerCount: scalingWorkerCount,
		}
		err := runCluster(ctx, layout, func(c *cluster) (err error) {
			rates[index], busyCPUCounts[index], err = c.measureRate(ctx, &layout)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return []Row{
		newRow("busy CPUs of 1", busyCPUCounts[0]), newRow("busy CPUs of 4", busyCPUCounts[1]),
		newRow("requests/s with 1 CPU", rates[0]),
		{Name: "ratio of 4 CPUs to 1", Value: rates[1] / rates[0], Min: minScalingRatio, Max: math.Inf(1)},
		newRow("requests/s with 4 CPUs", rates[1]),
	}, nil
}

func (c *cluster) measureRate(ctx context.Context, options *clusterOptions) (rate, busyCPUCount float64, err error) {
	members := make(audience, len(c.workers))
	for index := range scalingClassCount {
		// The sizes follow a triangle, whose sum is StudentCount.
		size := 2 * options.StudentCount * (index + 1) / (scalingClassCount * (scalingClassCount + 1))
		if _, err := c.addClass(ctx, fmt.Sprint("class-", index), size, members); err != nil {
			return 0, 0, err
		}
	}
	pendingCount := scalingPendingCount * options.floorCPUCount / len(c.workers)
	hands := c.startLoad(members, toggleHand, func(s *schedule) { s.maxPendingCount = pendingCount })
	time.Sleep(options.StormDuration / 2)
	initialSeconds, _, initialErr := c.readFloorUsage()
	start, initialCount := time.Now(), hands.countAnswers()
	time.Sleep(2 * options.StormDuration)
	elapsed := time.Since(start).Seconds()
	rate = float64(hands.countAnswers()-initialCount) / elapsed
	finalSeconds, _, finalErr := c.readFloorUsage()
	hands.stopRequests()
	_, err = hands.waitForSamples(ctx)
	return rate, (finalSeconds - initialSeconds) / elapsed, errors.Join(initialErr, finalErr, err)
}
