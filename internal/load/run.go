// Package load runs a scenario on real processes. A coordinator starts the cluster, the proxies between
// its regions and one or more generator processes, injects faults, and merges the generators' records
// into a report. Each generator runs its share of the actors on a few event loops. It requires Linux.
package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/internal/actor"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/scenario"
)

const (
	// startDelay lets the generators create their actors, and grows by setupTimePerClient.
	startDelay         = 300 * time.Millisecond
	setupTimePerClient = 50 * time.Microsecond
	printInterval      = 5 * time.Second
	// outcomeTimeout bounds the time that generators take to close their records.
	outcomeTimeout = 2 * time.Minute
	cleanupTimeout = 5 * time.Second
)

// Options describes a run.
type Options struct {
	// Scenario is the content of the file at ScenarioPath, with any seed. Generators read the file again.
	Scenario     *scenario.Scenario
	ScenarioPath string
	// ViewerCount, if positive, scales the classes to that total.
	ViewerCount int
	// ServerBinary is the classroom executable, and GeneratorBinary the classroom-bench executable.
	ServerBinary, GeneratorBinary string
	// ClusterPath, if set, is the cluster file of a running cluster to use instead of starting one.
	ClusterPath string
	// OutputDirectory, if set, keeps the cluster's files, logs and final metrics, and with Profile a
	// CPU profile of each process.
	OutputDirectory string
	Profile         bool
	// GeneratorCount is the least number of generator processes.
	GeneratorCount int
	DisableGRO     bool
	Progress       io.Writer
}

// DescribeReceivers names the kind of the clients' sockets.
func (o *Options) DescribeReceivers() string {
	if o.DisableGRO {
		return "without GRO"
	}
	return "with GRO"
}

type coordinator struct {
	*Options
	plan    *scenario.Plan
	cluster *config.Cluster
	// owned is nil on a running cluster.
	owned      *ownedCluster
	generators []*generatorProcess
	processes  ProcessReport
	// routes is indexed like Plan.Classes.
	routes   []link.ClassRoute
	triggers chan trigger
}

// Run runs the scenario once. A failed check or a void run is no error, and is in the report.
func Run(ctx context.Context, options Options) (*Report, error) {
	plan := scenario.Expand(options.Scenario.WithViewerCount(options.ViewerCount))
	c := &coordinator{Options: &options, plan: plan, processes: ProcessReport{Receivers: options.DescribeReceivers()}}
	if options.OutputDirectory != "" {
		if err := os.MkdirAll(options.OutputDirectory, 0o755); err != nil {
			return nil, err
		}
	}
	allowedCPUs, err := getAllowedCPUs()
	if err != nil {
		return nil, err
	}
	runOnCluster := c.runOnOwnedCluster
	if options.ClusterPath != "" {
		runOnCluster = c.runOnRunningCluster
	}
	result, err := runOnCluster(ctx, allowedCPUs)
	if err != nil {
		return nil, err
	}
	return NewReport(c.plan, result, &c.processes), nil
}

func (c *coordinator) runOnRunningCluster(ctx context.Context, cpus []int) (result *actor.Result, err error) {
	if count := len(c.plan.Faults); count > 0 {
		return nil, fmt.Errorf("the scenario has %d faults, which are injected only into a cluster that the run starts", count)
	}
	if c.cluster, err = config.Load(c.ClusterPath); err != nil {
		return nil, err
	}
	c.processes.GeneratorCPUs = cpus
	return c.runLesson(ctx, c.ClusterPath)
}

func (c *coordinator) runOnOwnedCluster(ctx context.Context, cpus []int) (result *actor.Result, err error) {
	if err := validateFaults(c.plan); err != nil {
		return nil, err
	}
	if c.processes.ServerCPUs, c.processes.GeneratorCPUs, err = splitCPUs(cpus, c.plan.Scenario.Cluster.CPUCount); err != nil {
		return nil, err
	}
	if err := setProcessAffinity(c.processes.GeneratorCPUs); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(c.OutputDirectory, "cluster-")
	if err != nil {
		return nil, err
	}
	if c.OutputDirectory == "" {
		defer os.RemoveAll(directory)
	}
	c.printProgress("starting %d nodes in %s", len(c.plan.Nodes), directory)
	if c.owned, err = startCluster(ctx, c.plan, c.Options, directory, c.processes.ServerCPUs); err != nil {
		return nil, err
	}
	c.cluster = c.owned.Config
	getPeakUtilization := watchUtilization(ctx, c.processes.ServerCPUs)
	result, err = c.runLesson(ctx, c.owned.ConfigPath)
	c.processes.PeakUtilization = getPeakUtilization()
	stopErr := c.owned.stop()
	if err != nil {
		return nil, errors.Join(err, stopErr)
	}
	if stopErr != nil {
		c.processes.NodeFailure = stopErr.Error()
	}
	c.processes.Servers = c.owned.usages
	return result, nil
}

func (c *coordinator) runLesson(ctx context.Context, clusterPath string) (*actor.Result, error) {
	runID := strconv.FormatInt(time.Now().UnixMilli(), 36)
	gateways, err := newGatewayClient(c.plan, c.cluster, runID)
	if err != nil {
		return nil, err
	}
	defer gateways.httpClient.CloseIdleConnections()
	if c.routes, err = gateways.createClasses(ctx); err != nil {
		return nil, err
	}
	if c.owned == nil {
		defer func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
			defer cancel()
			if err := gateways.endClasses(ctx); err != nil {
				c.printProgress("%v", err)
			}
		}()
	}
	ctx, cancel := context.WithTimeout(ctx, c.plan.Scenario.Duration+outcomeTimeout)
	defer cancel()
	defer func() {
		for _, generator := range c.generators {
			generator.stop()
		}
	}()
	start, err := c.startGenerators(ctx, GeneratorOptions{
		Cluster: clusterPath, RunID: runID, RegionDelays: c.owned != nil, DisableGRO: c.DisableGRO,
	})
	if err != nil {
		return nil, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	// After a failure, cancel kills the generators, which ends the reads of their records.
	detachCancel := context.AfterFunc(groupContext, func() {
		if !errors.Is(context.Cause(groupContext), context.Canceled) {
			cancel()
		}
	})
	defer detachCancel()
	records := make([]json.RawMessage, len(c.generators))
	c.triggers = make(chan trigger, len(c.generators)*len(c.plan.Faults))
	for index, generator := range c.generators {
		group.Go(func() (err error) {
			records[index], err = generator.readRecords(c.triggers)
			return err
		})
	}
	group.Go(func() error { return c.superviseCluster(groupContext, start) })
	group.Go(func() error { c.saveDiagnostics(groupContext, start); return nil })
	group.Go(func() error { c.reportProgress(groupContext, start); return nil })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return c.collectOutcomes(records)
}

// startGenerators returns the time at which the scenario starts.
func (c *coordinator) startGenerators(ctx context.Context, share GeneratorOptions) (time.Time, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return time.Time{}, fmt.Errorf("read the limit of open files: %w", err)
	}
	share.ShareCount, share.LoopCount = planGenerators(len(c.plan.Clients), len(c.processes.GeneratorCPUs), limit.Max, c.GeneratorCount)
	for share.ShareIndex = 0; share.ShareIndex < share.ShareCount; share.ShareIndex++ {
		if c.Profile {
			share.CPUProfile = filepath.Join(c.OutputDirectory, fmt.Sprintf("generator-%d.pprof", share.ShareIndex+1))
		}
		generator, err := startGenerator(ctx, c.Options, share)
		if err != nil {
			return time.Time{}, err
		}
		c.generators = append(c.generators, generator)
	}
	for _, generator := range c.generators {
		if _, err := generator.readMessage(); err != nil {
			return time.Time{}, err
		}
	}
	c.printProgress("running %d clients in %d processes of %d audience loops", len(c.plan.Clients), share.ShareCount, share.LoopCount)
	start := time.Now().Add(startDelay + setupTimePerClient*time.Duration(len(c.plan.Clients)/share.ShareCount))
	return start, c.sendToGenerators(coordinatorMessage{Start: start})
}

func (c *coordinator) sendToGenerators(message coordinatorMessage) error {
	for _, generator := range c.generators {
		if err := generator.encoder.Encode(message); err != nil {
			return fmt.Errorf("write to a generator: %w", err)
		}
	}
	return nil
}

// superviseCluster injects the faults and measures the servers and the proxies until the scenario ends.
func (c *coordinator) superviseCluster(ctx context.Context, start time.Time) error {
	if c.owned == nil || !sleepUntil(ctx, start) {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(c.plan.Scenario.Duration))
	defer cancel()
	c.owned.addAllUsage(-1)
	var err error
	if c.processes.Faults, err = c.runFaults(ctx, start); err != nil {
		return err
	}
	c.owned.addAllUsage(1)
	c.processes.Health.MaxLag = c.owned.proxy.GetMaxLateness()
	c.processes.Health.addSocketDrops("proxy", c.owned.proxy.GetStats())
	return nil
}

// saveDiagnostics profiles the nodes in the second half of the run, and saves their metrics shortly
// before the clients leave.
func (c *coordinator) saveDiagnostics(ctx context.Context, start time.Time) {
	duration := c.plan.Scenario.Duration
	if c.OutputDirectory == "" || !sleepUntil(ctx, start.Add(duration/2)) {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, start.Add(duration+time.Second))
	defer cancel()
	var profiling sync.WaitGroup
	defer profiling.Wait()
	if c.Profile {
		path := fmt.Sprintf("/debug/pprof/profile?seconds=%d", max(1, int(duration.Seconds()/2)))
		profiling.Go(func() { saveDebugPages(ctx, c.cluster, path, c.OutputDirectory, ".pprof", c.printProgress) })
	}
	if sleepUntil(ctx, start.Add(duration-time.Second)) {
		saveDebugPages(ctx, c.cluster, "/metrics", c.OutputDirectory, ".metrics", c.printProgress)
	}
}

func (c *coordinator) reportProgress(ctx context.Context, start time.Time) {
	var previousBytes uint64
	duration := c.plan.Scenario.Duration
	// The offset reads the generators' progress of each full second after it has arrived.
	for elapsed := printInterval; elapsed < duration && sleepUntil(ctx, start.Add(elapsed+progressInterval/4)); elapsed += printInterval {
		var total generatorProgress
		for _, generator := range c.generators {
			progress := generator.progress.Load()
			total.JoinedCount += progress.JoinedCount
			total.ReceivedBytes += progress.ReceivedBytes
		}
		c.printProgress("%v of %v: %d of %d clients joined, receiving %.0f Mbit/s", elapsed, duration,
			total.JoinedCount, len(c.plan.Clients), float64(total.ReceivedBytes-previousBytes)*8/1e6/printInterval.Seconds())
		previousBytes = total.ReceivedBytes
	}
}

func (c *coordinator) printProgress(format string, arguments ...any) {
	fmt.Fprintf(c.Progress, format+"\n", arguments...)
}

func (c *coordinator) collectOutcomes(records []json.RawMessage) (*actor.Result, error) {
	var group errgroup.Group
	outcomes := make([]*generatorOutcome, len(c.generators))
	for index, generator := range c.generators {
		group.Go(func() (err error) {
			outcomes[index], err = generator.readOutcome(slices.Delete(slices.Clone(records), index, index+1))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	result := outcomes[0].Result
	for index, outcome := range outcomes {
		if index > 0 {
			result.Merge(outcome.Result)
		}
		c.processes.Health.add(outcome.Health)
		c.processes.Joins.add(outcome.Joins)
		c.processes.Generators = append(c.processes.Generators, outcome.Usage)
	}
	return result, nil
}
