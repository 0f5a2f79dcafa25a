package peers

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"

	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/load"
)

// standardJoinCount viewers of a standard server join at once.
const standardJoinCount = 50

// standardSubject is a server that speaks standard WebRTC.
type standardSubject struct {
	name    string
	options *Options
	cpus    []int
}

// runServer starts the server and its publisher, and calls measure with an empty audience.
func (s *standardSubject) runServer(ctx context.Context, measure func(*audience) error) error {
	directory, err := os.MkdirTemp("", "peers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ports localcluster.PortAllocator
	defer ports.Release()
	server, err := startServer(ctx, s.name, s.options.ServerBinary, directory, s.cpus, &ports)
	if err != nil {
		return err
	}
	defer server.stop()
	frames := new(frameLog)
	audience, err := newAudience(ctx, server, frames, s.options.DisableGRO)
	if err != nil {
		return err
	}
	defer audience.close()
	if err := server.publish(ctx, newPublisher(&s.options.Scenario.Classes[0].Media, s.options.Scenario.Seed, frames)); err != nil {
		return fmt.Errorf("publish: %w", err)
	}
	return measure(audience)
}

// runTrial follows the scenario's times: its wave of joins, the wait until its fault, and the window after that.
// The wait starts when the last join has completed, so slow joins do not count against the server.
func (s *standardSubject) runTrial(ctx context.Context, viewerCount int) (*load.Report, error) {
	workload := s.options.Scenario
	wave := workload.Classes[0].Joins[0]
	report := &load.Report{ViewerCount: viewerCount, Processes: &load.ProcessReport{}}
	return report, s.runServer(ctx, func(a *audience) error {
		getPeakUtilization := load.WatchUtilization(ctx, s.cpus)
		delivery := newDeliveryCheck("frames_on_time")
		delivery.SampleCount = uint64(viewerCount) //nolint:gosec // An audience is positive.
		if err := a.addViewers(ctx, viewerCount, wave.Over); err != nil {
			delivery.Scope = fmt.Sprint("a join failed: ", err)
		} else {
			sleepFor(ctx, workload.Faults[0].At-wave.At-wave.Over)
			delivery.Value = 100 * a.measureDelivery(ctx)
		}
		report.Checks = []check.Check{check.NewBoundCheck(delivery)}
		report.Passed = report.Checks[0].Passed
		report.Void = !report.Passed && a.countDrops() > 0
		report.Processes.PeakUtilization = getPeakUtilization()
		size, err := readPeakMemory(a.server.pids)
		report.Processes.Servers = []load.Usage{{Name: s.name, PeakMemoryBytes: size}}
		return cmp.Or(ctx.Err(), err)
	})
}

func (s *standardSubject) runBurst(ctx context.Context) (burst burstResult, err error) {
	err = s.runServer(ctx, func(a *audience) error {
		start := time.Now()
		if err := a.addViewers(ctx, standardJoinCount, 0); err != nil {
			return err
		}
		burst = burstResult{viewerCount: standardJoinCount, joinsPerSecond: standardJoinCount / time.Since(start).Seconds()}
		// The server's buffers fill within a keyframe interval.
		sleepFor(ctx, keyframeInterval)
		size, err := readPeakMemory(a.server.pids)
		burst.peakMemoryBytes = float64(size)
		return err
	})
	return burst, err
}

func readPeakMemory(pids []int) (size uint64, err error) {
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return 0, err
		}
		status, err := process.NewStatus()
		if err != nil {
			return 0, err
		}
		size += status.VmHWM
	}
	return size, nil
}
