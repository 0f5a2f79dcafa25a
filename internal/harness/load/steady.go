package load

import (
	"context"
	"time"

	"zuhra.academy/classroom/internal/harness/scenario"
)

// SteadyLoad describes the servers of one machine from the last join until the first fault. It is zero without such a time.
type SteadyLoad struct {
	Start time.Duration `json:"start_nanoseconds"`
	End   time.Duration `json:"end_nanoseconds"`
	// ServerCores is the servers' mean CPU time, and StolenShare the share of their CPUs that the host took.
	ServerCores float64 `json:"server_cores"`
	StolenShare float64 `json:"stolen_share"`
}

// GetSteadyInterval returns the time from the end of the last wave of joins until the first fault or the end. It may be empty.
func GetSteadyInterval(s *scenario.Scenario) (start, end time.Duration) {
	for _, c := range s.Classes {
		for _, wave := range c.Joins {
			start = max(start, wave.At+wave.Over)
		}
	}
	end = s.Duration
	for _, f := range s.Faults {
		end = min(end, f.At)
	}
	return start, end
}

// measureSteadyLoad returns the zero value if a reading fails.
func (c *coordinator) measureSteadyLoad(ctx context.Context, start time.Time) SteadyLoad {
	// The last reading precedes the fault, which may end a process.
	const faultMargin = 50 * time.Millisecond
	var steady SteadyLoad
	steady.Start, steady.End = GetSteadyInterval(c.plan.Scenario)
	if c.owned == nil || steady.End-faultMargin <= steady.Start {
		return SteadyLoad{}
	}
	var readings [2]machineCounters
	var cpuSeconds [2]float64
	for index, at := range []time.Duration{steady.Start, steady.End - faultMargin} {
		if !sleepUntil(ctx, start.Add(at)) {
			return SteadyLoad{}
		}
		var err error
		readings[index], err = readMachineCounters(c.processes.ServerCPUs)
		if err != nil {
			return SteadyLoad{}
		}
		for _, node := range c.owned.GetOwnNodes() {
			// A node that a fault adds has no process yet.
			if usage, err := readUsage(c.owned.GetPID(node.ID)); err == nil {
				cpuSeconds[index] += usage.CPUSeconds
			}
		}
	}
	steady.ServerCores = (cpuSeconds[1] - cpuSeconds[0]) / readings[1].at.Sub(readings[0].at).Seconds()
	steady.StolenShare = readings[1].getLoadSince(readings[0]).StolenCores / float64(len(c.processes.ServerCPUs))
	return steady
}
