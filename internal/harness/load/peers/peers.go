// Package peers measures the viewers per core of MediaMTX, Janus, this product's WHEP output and its own
// stream, with the same frames, the same CPUs, and one socket of the same kind for each receiver.
package peers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/load"
	"zuhra.academy/classroom/internal/harness/scenario"
)

// Names of the servers.
const (
	MediaMTX = "mediamtx"
	Janus    = "janus"
	WHEP     = "whep"
	Stream   = "stream"
)

const (
	// minDelivery is the share of audio frames, and of video frames, that must arrive whole within maxDelay.
	minDelivery = 0.995
	maxDelay    = time.Second
	// A standard server's audience starts with firstCount simultaneous joins and grows by growthPercent. Each
	// size is evaluated over one keyframe interval after another, and fails only if it fails twice.
	firstCount    = 50
	growthPercent = 12
	stepDuration  = 2 * time.Second
	joinTimeout   = 15 * time.Second
	// streamJoinCount viewers of the stream join at once. firstCount would measure the round trips.
	streamJoinCount = 400
)

// Options describes a comparison. The scenario sets the media and the number of CPUs.
type Options struct {
	load.Options
	// Servers lists the names of the servers to measure.
	Servers []string
	// TimeLimit bounds the search for the stream's audience.
	TimeLimit time.Duration
}

// Result describes the largest audience that one server served.
type Result struct {
	Server      string `json:"server"`
	ViewerCount int    `json:"viewers"`
	CPUCount    int    `json:"cpus"`
	Receivers   string `json:"receivers"`
	// BytesPerViewer is the growth of resident memory from the smallest audience to the largest.
	BytesPerViewer float64 `json:"bytes_per_viewer"`
	JoinsPerSecond float64 `json:"joins_per_second"`
	// Limit says what ended the search.
	Limit string `json:"limit"`
}

// Compare measures each server in turn.
func Compare(ctx context.Context, options Options) ([]Result, error) {
	cpus, err := load.ReserveServerCPUs(options.Scenario.Cluster.CPUCount)
	if err != nil {
		return nil, err
	}
	var results []Result
	for _, name := range options.Servers {
		result := Result{Server: name, CPUCount: len(cpus), Receivers: options.DescribeReceivers()}
		if name == Stream {
			err = measureStream(ctx, options, &result)
		} else {
			err = measureStandardServer(ctx, &options, cpus, &result)
		}
		if err != nil {
			return nil, fmt.Errorf("measure %s: %w", name, err)
		}
		results = append(results, result)
	}
	return results, nil
}

func measureStream(ctx context.Context, options Options, result *Result) error {
	progress, run := options.Progress, options.Options
	run.Progress = io.Discard
	capacity, err := load.FindCapacity(ctx, options.Scenario.GetViewerCount(), options.TimeLimit, progress,
		func(ctx context.Context, viewerCount int) (*load.Report, error) {
			run.ViewerCount = viewerCount
			report, err := load.Run(ctx, run)
			if err == nil {
				evaluateDelivery(report)
			}
			return report, err
		})
	if err != nil {
		return err
	}
	result.Limit = capacity.DescribeLimit()
	if capacity.Best == nil {
		return nil
	}
	result.ViewerCount = capacity.Best.ViewerCount

	// Generators read the scenario from its file, so the burst needs a file of its own.
	run.ScenarioPath, err = writeBurstScenario(options.ScenarioPath)
	if err != nil {
		return err
	}
	defer os.Remove(run.ScenarioPath)
	run.Scenario, err = scenario.Load(run.ScenarioPath)
	if err != nil {
		return err
	}
	run.ViewerCount = streamJoinCount
	burst, err := load.Run(ctx, run)
	if err != nil {
		return err
	}
	for _, row := range slices.Concat(burst.Checks, burst.Reported) {
		if row.Metric == "join_p99" && row.Class == "" && row.Value > 0 {
			result.JoinsPerSecond = streamJoinCount / (row.Value/1000 + burst.Processes.Joins.MaxSeconds)
		}
	}
	if added := result.ViewerCount - streamJoinCount; added > 0 {
		result.BytesPerViewer = (sumPeakMemory(capacity.Best) - sumPeakMemory(burst)) / float64(added)
	}
	return nil
}

// evaluateDelivery evaluates the stream like the other servers, after the joins: by the window that follows the
// scenario's fault.
func evaluateDelivery(report *load.Report) {
	for _, metric := range []string{"teacher_audio_on_time", "teacher_video_on_time"} {
		delivery := check.Check{
			Target:     "T17",
			Metric:     metric,
			Scope:      "after the joins",
			Unit:       "%",
			Comparison: ">=",
			Limit:      100 * minDelivery,
		}
		for _, row := range report.Reported {
			if row.Metric == metric && row.Window != "" && row.SampleCount > delivery.SampleCount {
				delivery.Value, delivery.SampleCount = row.ValueWithoutExcuses, row.SampleCount
			}
		}
		delivery = check.NewBoundCheck(delivery)
		report.Checks, report.Passed = append(report.Checks, delivery), report.Passed && delivery.Passed
	}
}

func sumPeakMemory(report *load.Report) (size float64) {
	for _, usage := range report.Processes.Servers {
		size += float64(usage.PeakMemoryBytes)
	}
	return size
}

func measureStandardServer(ctx context.Context, options *Options, cpus []int, result *Result) (err error) {
	directory, err := os.MkdirTemp("", "peers-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ports localcluster.PortAllocator
	defer ports.Release()
	server, err := startServer(ctx, result.Server, options.ServerBinary, directory, cpus, &ports)
	if err != nil {
		return err
	}
	defer server.stop()
	frames := new(frameLog)
	audience, err := newAudience(ctx, server, frames, options.DisableGRO)
	if err != nil {
		return err
	}
	defer audience.close()
	if err := server.publish(ctx, newPublisher(&options.Scenario.Classes[0].Media, options.Scenario.Seed, frames)); err != nil {
		return fmt.Errorf("publish: %w", err)
	}
	return growAudience(ctx, audience, options.Progress, result)
}

func growAudience(ctx context.Context, audience *audience, progress io.Writer, result *Result) error {
	var firstMemory float64
	for count := firstCount; ; count += count * growthPercent / 100 {
		start := time.Now()
		if err := audience.addViewers(ctx, count-len(audience.viewers)); count == firstCount && err != nil {
			return err
		} else if err != nil {
			result.Limit = fmt.Sprintf("a join failed at %d viewers: %v", count, err)
			return ctx.Err()
		}
		if count == firstCount {
			result.JoinsPerSecond = firstCount / time.Since(start).Seconds()
		}
		delivery := audience.measureDelivery(ctx)
		if delivery < minDelivery {
			delivery = audience.measureDelivery(ctx)
		}
		fmt.Fprintf(progress, "%s, %d viewers: %.2f%% delivered\n", result.Server, count, 100*delivery)
		if delivery < minDelivery {
			result.Limit = fmt.Sprintf("%d viewers failed", count)
			if audience.countDrops() > 0 {
				result.Limit = fmt.Sprintf("the load generator at %d viewers", count)
			}
			return ctx.Err()
		}
		memory, err := readResidentMemory(audience.server.pids)
		if err != nil {
			return err
		}
		result.ViewerCount = count
		if count == firstCount {
			firstMemory = memory
		} else {
			result.BytesPerViewer = (memory - firstMemory) / float64(count-firstCount)
		}
	}
}

func readResidentMemory(pids []int) (size float64, err error) {
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return 0, err
		}
		status, err := process.NewStatus()
		if err != nil {
			return 0, err
		}
		size += float64(status.VmHWM)
	}
	return size, nil
}

// addViewers returns when each of count new viewers has received audio.
func (a *audience) addViewers(ctx context.Context, count int) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	var (
		group errgroup.Group
		mutex sync.Mutex
	)
	first := len(a.viewers)
	for index := first; index < first+count; index++ {
		group.Go(func() error {
			v, err := a.newViewer()
			if err != nil {
				return err
			}
			mutex.Lock()
			a.viewers = append(a.viewers, v)
			mutex.Unlock()
			if err := a.server.subscribe(ctx, index, v.peer); err != nil {
				return err
			}
			select {
			case <-v.hasAudio:
				return nil
			case <-ctx.Done():
				return errors.New("no audio arrived")
			}
		})
	}
	return group.Wait()
}

// PrintResults ends with the ratio of the stream's audience to the faster peer's, if both were measured.
func PrintResults(output io.Writer, results []Result) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SERVER\tVIEWERS PER CORE\tKB PER VIEWER\tJOINS PER SECOND\tLIMIT")
	var stream, faster Result
	for _, result := range results {
		fmt.Fprintf(table, "%s\t%d\t%.0f\t%.0f\t%s\n",
			result.Server, result.ViewerCount/result.CPUCount, result.BytesPerViewer/1000, result.JoinsPerSecond, result.Limit)
		if result.Server == Stream {
			stream = result
		} else if result.Server != WHEP && result.ViewerCount > faster.ViewerCount {
			faster = result
		}
	}
	if stream.Server != "" && faster.ViewerCount > 0 {
		fmt.Fprintf(
			table,
			"%d against %d viewers of %s, receivers %s; ratio to the faster peer: %.1f\n",
			stream.ViewerCount,
			faster.ViewerCount,
			faster.Server,
			stream.Receivers,
			float64(stream.ViewerCount)/float64(faster.ViewerCount),
		)
	}
	return table.Flush()
}
