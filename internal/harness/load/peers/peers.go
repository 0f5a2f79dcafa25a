// Package peers measures the viewers per core of MediaMTX, Janus, this product's WHEP output and its own
// stream, with the same frames, the same CPUs, and one socket of the same kind for each receiver.
package peers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/load"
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
	// windowDuration is that of the checker's window after a fault.
	windowDuration = 10 * time.Second
	// initialStandardCount is the audience per CPU at which the search for a standard server starts.
	initialStandardCount = 350
	joinTimeout          = 15 * time.Second
)

// Options describes a comparison. The scenario sets the media and the number of CPUs.
type Options struct {
	load.Options
	// Servers lists the names of the servers to measure.
	Servers []string
	// TimeLimit bounds the search for one server's audience.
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

// subject is a server under measurement. Each call starts its processes anew.
type subject interface {
	runTrial(ctx context.Context, viewerCount int) (*load.Report, error)
	// runBurst lets a small audience join at one instant.
	runBurst(ctx context.Context) (burstResult, error)
}

type burstResult struct {
	viewerCount                     int
	joinsPerSecond, peakMemoryBytes float64
}

// Compare measures each server in turn, with one search and the same times of joins and evaluation.
func Compare(ctx context.Context, options Options) ([]Result, error) {
	if s := options.Scenario; len(s.Classes) != 1 || len(s.Classes[0].Joins) != 1 || len(s.Faults) != 1 {
		return nil, errors.New("the scenario must have one class, one wave of joins, and one fault that starts the evaluated window")
	}
	cpus, err := load.ReserveServerCPUs(options.Scenario.Cluster.CPUCount)
	if err != nil {
		return nil, err
	}
	var results []Result
	for _, name := range options.Servers {
		result := Result{Server: name, CPUCount: len(cpus), Receivers: options.DescribeReceivers()}
		var measured subject = &standardSubject{name: name, options: &options, cpus: cpus}
		if name == Stream {
			measured = newStreamSubject(options.Options)
		}
		if err := measureSubject(ctx, measured, &options, &result); err != nil {
			return nil, fmt.Errorf("measure %s: %w", name, err)
		}
		results = append(results, result)
	}
	return results, nil
}

func measureSubject(ctx context.Context, measured subject, options *Options, result *Result) error {
	fmt.Fprintf(options.Progress, "%s:\n", result.Server)
	burst, err := measured.runBurst(ctx)
	if err != nil {
		return err
	}
	initialCount := options.Scenario.GetViewerCount()
	if result.Server != Stream {
		initialCount = initialStandardCount * result.CPUCount
	}
	s := &search{runTrial: measured.runTrial, deadline: time.Now().Add(options.TimeLimit), progress: options.Progress}
	if err := s.findBest(ctx, initialCount); err != nil {
		return err
	}
	result.Limit, result.JoinsPerSecond = s.describeLimit(), burst.joinsPerSecond
	if s.best == nil {
		return nil
	}
	result.ViewerCount = s.best.ViewerCount
	if added := result.ViewerCount - burst.viewerCount; added > 0 {
		result.BytesPerViewer = (sumPeakMemory(s.best) - burst.peakMemoryBytes) / float64(added)
	}
	return nil
}

// newDeliveryCheck returns the check of one metric, without its value.
func newDeliveryCheck(metric string) check.Check {
	return check.Check{Target: "T17", Metric: metric, Scope: "after the joins", Unit: "%", Comparison: ">=", Limit: 100 * minDelivery}
}

func sumPeakMemory(report *load.Report) (size float64) {
	for _, usage := range report.Processes.Servers {
		size += float64(usage.PeakMemoryBytes)
	}
	return size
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
		fmt.Fprintf(table, "%d against %d viewers of %s, receivers %s; ratio to the faster peer: %.1f\n", stream.ViewerCount,
			faster.ViewerCount, faster.Server, stream.Receivers, float64(stream.ViewerCount)/float64(faster.ViewerCount))
	}
	return table.Flush()
}
