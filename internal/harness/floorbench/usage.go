package floorbench

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/procfs"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
)

// throttlePeriod is the period in which a slowed floor node runs for Options.CPUShare of the time.
const throttlePeriod = 10 * time.Millisecond

// throttleFloorNodes stops and continues every floor node, so that it runs for share of the time, until ctx ends. A virtual machine
// whose host takes its CPUs away behaves alike.
func (c *cluster) throttleFloorNodes(ctx context.Context, share float64) {
	signalNodes := func(signal func(link.NodeID) error) {
		for _, id := range c.Config.GetNodeIDs(config.RoleFloor) {
			// This fails only for a node that the run has killed.
			_ = signal(id)
		}
	}
	for ctx.Err() == nil {
		start := time.Now()
		time.Sleep(time.Duration(share * float64(throttlePeriod)))
		signalNodes(c.PauseNode)
		// A sleep that ends late must not raise the share.
		time.Sleep(time.Duration(float64(min(time.Since(start), throttlePeriod)) * (1 - share) / share))
		signalNodes(c.ResumeNode)
	}
}

// nodeUsage is what a floor node's process has used since its start.
type nodeUsage struct {
	cpuSeconds float64
	// writtenBytes covers its sockets and its files.
	writtenBytes, peakMemoryBytes uint64
}

func (u nodeUsage) subtractUsage(earlier nodeUsage) nodeUsage {
	u.cpuSeconds, u.writtenBytes = u.cpuSeconds-earlier.cpuSeconds, u.writtenBytes-earlier.writtenBytes
	return u
}

// readUsage returns zeros for a node that does not run.
func (c *cluster) readUsage(id link.NodeID) (nodeUsage, error) {
	if c.GetPID(id) == 0 {
		return nodeUsage{}, nil
	}
	process, err := procfs.NewProc(c.GetPID(id))
	if err != nil {
		return nodeUsage{}, err
	}
	stat, statErr := process.Stat()
	transfers, transfersErr := process.IO()
	status, err := process.NewStatus()
	return nodeUsage{stat.CPUTime(), transfers.WChar, status.VmHWM}, errors.Join(statErr, transfersErr, err)
}

// readFloorUsage returns the highest CPU time and the highest peak of memory among the floor nodes that run.
func (c *cluster) readFloorUsage() (cpuSeconds float64, peakBytes uint64, err error) {
	for _, id := range c.Config.GetNodeIDs(config.RoleFloor) {
		usage, err := c.readUsage(id)
		if err != nil {
			return 0, 0, err
		}
		cpuSeconds, peakBytes = max(cpuSeconds, usage.cpuSeconds), max(peakBytes, usage.peakMemoryBytes)
	}
	return cpuSeconds, peakBytes, nil
}

// countLostConnections returns the number of the relays' control connections that have failed or become silent.
func (c *cluster) countLostConnections() (count uint64) {
	for _, network := range c.meshes {
		count += network.GetStats().Disconnections
	}
	return count
}

// countSentCommands returns the number of requests that the workers have sent, with their repetitions.
func (c *cluster) countSentCommands() (count uint64) {
	for _, w := range c.workers {
		w.mutex.Lock()
		count += w.client.GetStats().SentCommands
		w.mutex.Unlock()
	}
	return count
}

// readCPUTimes returns the counters of each CPU, by its number.
func readCPUTimes() (map[int64]procfs.CPUStat, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, err := files.Stat()
	return stat.CPU, err
}

// getStolenMilliseconds returns the most time that a virtual machine's host has taken from one CPU between two results of readCPUTimes.
func getStolenMilliseconds(earlier, later map[int64]procfs.CPUStat) (stolen float64) {
	for number := range later {
		stolen = max(stolen, 1000*(later[number].Steal-earlier[number].Steal))
	}
	return stolen
}
