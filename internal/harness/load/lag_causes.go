package load

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// lagSampleInterval is ten ticks of the kernel's CPU accounting.
	lagSampleInterval = 100 * time.Millisecond
	// The generator's CPUs, or one of its event loops, are full from a busy share of fullUtilization on.
	fullUtilization = 0.9
)

// LagCauses counts the late timers by the conditions that held when they ran, or in the lagSampleInterval before. A timer counts
// for every such condition, because a sample cannot tell which of two delayed it.
type LagCauses struct {
	GarbageCollection LagCause `json:"garbage_collection"`
	// FullCPUs holds while the generator's CPUs together, or one event loop, are at fullUtilization.
	FullCPUs LagCause `json:"full_cpus"`
	// StolenTime holds if the host withheld one of the generator's CPUs for lateTimerLag within one interval.
	StolenTime LagCause `json:"stolen_time"`
	// Unknown holds if none of the others does.
	Unknown LagCause `json:"unknown"`
	// IntervalCount is the number of sampled intervals of all generators.
	IntervalCount uint64 `json:"interval_count"`
}

// LagCause holds the number of intervals in which a condition held, and their late timers.
type LagCause struct {
	LateTimerCount uint64 `json:"late_timer_count"`
	IntervalCount  uint64 `json:"interval_count"`
}

// lagCauseNames is ordered like the result of listCauses.
var lagCauseNames = [...]string{"garbage collection", "full CPUs", "time stolen by the host", "no known cause"}

func (c *LagCauses) listCauses() [len(lagCauseNames)]*LagCause {
	return [...]*LagCause{&c.GarbageCollection, &c.FullCPUs, &c.StolenTime, &c.Unknown}
}

func (c *LagCauses) addCounts(other *LagCauses) {
	c.IntervalCount += other.IntervalCount
	for index, cause := range c.listCauses() {
		cause.LateTimerCount += other.listCauses()[index].LateTimerCount
		cause.IntervalCount += other.listCauses()[index].IntervalCount
	}
}

// describeCauses returns one line for each condition with late timers.
func (c *LagCauses) describeCauses() (lines string) {
	for index, cause := range c.listCauses() {
		if cause.LateTimerCount > 0 {
			lines += fmt.Sprintf("  %d late timers with %s, in %.0f%% of the run\n",
				cause.LateTimerCount, lagCauseNames[index], 100*float64(cause.IntervalCount)/float64(c.IntervalCount))
		}
	}
	return lines
}

// lagSample holds a generator's cumulative counters.
type lagSample struct {
	at             time.Time
	lateTimerCount uint64
	// collectionPhase is the value of heapManager.phase.
	collectionPhase uint64
	cpus            map[int64]procfs.CPUStat
	loopBusyTimes   []time.Duration
}

type lagConditions struct{ isCollecting, isFull, isStolen bool }

func (s *lagSample) getConditionsSince(earlier *lagSample) (conditions lagConditions) {
	seconds := s.at.Sub(earlier.at).Seconds()
	conditions.isCollecting = s.collectionPhase != earlier.collectionPhase || s.collectionPhase%2 == 1
	var busySeconds, maxStolenSeconds float64
	for index, cpu := range s.cpus {
		before := earlier.cpus[index]
		busySeconds += seconds - (cpu.Idle + cpu.Iowait + cpu.Steal - before.Idle - before.Iowait - before.Steal)
		maxStolenSeconds = max(maxStolenSeconds, cpu.Steal-before.Steal)
	}
	conditions.isStolen = maxStolenSeconds >= lateTimerLag.Seconds()
	conditions.isFull = busySeconds > fullUtilization*seconds*float64(len(s.cpus))
	for index, busyTime := range s.loopBusyTimes {
		// A loop measures wall time, which includes what was stolen from it.
		loopSeconds := (busyTime - earlier.loopBusyTimes[index]).Seconds() - maxStolenSeconds
		conditions.isFull = conditions.isFull || loopSeconds > fullUtilization*seconds
	}
	return conditions
}

// lagMeter turns consecutive samples into LagCauses.
type lagMeter struct {
	causes LagCauses
	// previous is the last sample, and previousConditions are those of the interval that it ended.
	previous           *lagSample
	previousConditions lagConditions
}

func (m *lagMeter) addSample(sample *lagSample) {
	if m.previous != nil {
		current, before := sample.getConditionsSince(m.previous), m.previousConditions
		isCollecting, isFull := current.isCollecting || before.isCollecting, current.isFull || before.isFull
		isStolen := current.isStolen || before.isStolen
		for index, holds := range [...]bool{isCollecting, isFull, isStolen, !isCollecting && !isFull && !isStolen} {
			if cause := m.causes.listCauses()[index]; holds {
				cause.LateTimerCount += sample.lateTimerCount - m.previous.lateTimerCount
				cause.IntervalCount++
			}
		}
		m.causes.IntervalCount++
		m.previousConditions = current
	}
	m.previous = sample
}

// measureLagCauses samples the generator from the start of the run until end. It skips a sample that cannot be read, because an
// overloaded generator may lack a file descriptor. The next interval is then longer.
func (g *generator) measureLagCauses(ctx context.Context, end time.Time) LagCauses {
	var meter lagMeter
	for next := g.start; sleepUntil(ctx, next); next = time.Now().Add(min(lagSampleInterval, time.Until(end))) {
		if sample, err := g.readLagSample(); err == nil {
			meter.addSample(sample)
		}
		if !time.Now().Before(end) {
			break
		}
	}
	return meter.causes
}

func (g *generator) readLagSample() (*lagSample, error) {
	var affinity unix.CPUSet
	if err := unix.SchedGetaffinity(0, &affinity); err != nil {
		return nil, err
	}
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, err := files.Stat()
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(stat.CPU, func(index int64, _ procfs.CPUStat) bool { return !affinity.IsSet(int(index)) })
	sample := &lagSample{at: time.Now(), collectionPhase: g.heap.phase.Load(), cpus: stat.CPU}
	for _, loop := range g.loops {
		stats := loop.GetStats()
		_, lateCount := countTimers(&stats)
		sample.lateTimerCount += lateCount
		sample.loopBusyTimes = append(sample.loopBusyTimes, time.Duration(stats.BusyMicroseconds)*time.Microsecond) //nolint:gosec // Small.
	}
	return sample, nil
}
