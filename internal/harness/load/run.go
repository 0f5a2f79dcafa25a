// Package load runs a scenario on real processes, on one machine or several. On each, a coordinator starts
// the machine's nodes, the proxies between regions and its generator processes, injects the faults that
// fall on those, and reduces the generators' records to a summary. The summaries merge into a report. Each
// generator runs its share of the actors on a few event loops. It requires Linux.
package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

const (
	// startDelay lets the generators create their actors, and grows by setupTimePerClient.
	startDelay         = 300 * time.Millisecond
	setupTimePerClient = 50 * time.Microsecond
	printInterval      = 5 * time.Second
	// minOutcomeTimeout plus the scenario's duration bounds the time that generators take to evaluate their records.
	minOutcomeTimeout = 2 * time.Minute
	// setupTimeout bounds the time until all machines, nodes and generators are ready.
	setupTimeout = 5 * time.Minute
	// lingerTime keeps a machine's nodes running while the clients of other machines leave.
	lingerTime     = time.Second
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
	// SharedSockets saves CPU time of the generators, and needs servers on loopback. It is off because it also makes
	// the servers' sends cheaper than those to the sockets of a packaged peer's viewers. Set it for a run that would
	// otherwise be inconclusive (journal/decisions/load-generator.md).
	SharedSockets bool
	// ExactClients runs every viewer as a real client runs. Otherwise impair.Batcher runs most, with participant.Config.CoalescesFrames.
	ExactClients bool
	// FullClients gives every viewer a player, as ExactClients does too. That takes more CPU time and memory. Set it to measure the rows
	// of delay, drift and joins on all viewers instead of a sample (journal/decisions/light-viewers.md).
	FullClients bool
	// PrioritizeGenerators makes the servers wait in a burst that fills the CPUs, which cut the late timers to a sixth.
	// It is off because it needs privileges and worsens the servers' results. Set it for a run that would otherwise
	// be inconclusive (journal/decisions/load-generator.md).
	PrioritizeGenerators bool
	Progress             io.Writer
	Share
}

// DescribeReceivers names the kind of the clients' sockets.
func (o *Options) DescribeReceivers() string {
	description := "with GRO"
	if o.DisableGRO {
		description = "without GRO"
	}
	if o.SharedSockets {
		description += ", on shared sockets"
	}
	if !o.ExactClients {
		description += ", batched"
	}
	return description
}

type coordinator struct {
	*Options
	plan     *scenario.Plan
	layout   *layout
	exchange *exchange
	cluster  *config.Cluster
	gateways *gatewayClient
	// owned is nil on a running cluster.
	owned      *ownedCluster
	generators []*generatorProcess
	processes  ProcessReport
	// routes is indexed like Plan.Classes.
	routes   []link.ClassRoute
	triggers chan trigger
}

// Run runs the scenario once on this machine. A failed check or a void run is no error, and is in the report.
func Run(ctx context.Context, options Options) (*Report, error) {
	summary, err := RunShare(ctx, options)
	if err != nil {
		return nil, err
	}
	return MergeSummaries(scenario.Expand(options.Scenario.WithViewerCount(options.ViewerCount)), []*Summary{summary})
}

// RunShare runs this machine's share of the scenario. The failure of any machine ends all shares with an error that names it.
func RunShare(ctx context.Context, options Options) (*Summary, error) {
	plan := scenario.Expand(options.Scenario.WithViewerCount(options.ViewerCount))
	c := &coordinator{Options: &options, plan: plan, processes: ProcessReport{
		Receivers: options.DescribeReceivers(), LocalRelays: options.LocalRelays, ExternalFaults: options.ExternalFaults,
	}}
	if err := c.joinMachines(ctx); err != nil {
		return nil, err
	}
	defer c.exchange.close()
	ctx, stopWatching := c.exchange.watchMachines(ctx, options.ExternalFaults)
	defer stopWatching()
	summary, err := c.runShare(ctx)
	if failure, isFailure := errors.AsType[*machineError](context.Cause(ctx)); isFailure && err != nil {
		return nil, failure
	}
	c.exchange.reportDeparture(err)
	return summary, err
}

func (c *coordinator) runShare(ctx context.Context) (*Summary, error) {
	if c.OutputDirectory != "" {
		if err := os.MkdirAll(c.OutputDirectory, 0o755); err != nil {
			return nil, err
		}
	}
	allowedCPUs, err := getAllowedCPUs()
	if err != nil {
		return nil, err
	}
	c.processes.Machines = []MachineReport{
		{
			Machine:     c.layout.machines[c.MachineIndex],
			Index:       c.MachineIndex,
			ClientCount: len(c.layout.clients[c.MachineIndex]),
			CPUCount:    len(allowedCPUs),
		},
	}
	runOnCluster := c.runOnOwnedCluster
	if c.ClusterPath != "" {
		runOnCluster = c.runOnRunningCluster
	}
	summary := &Summary{MachineCount: len(c.layout.machines)}
	summary.Result, err = runOnCluster(ctx, allowedCPUs)
	if err != nil {
		return nil, err
	}
	machine := c.getMachine()
	machine.MaxLag, machine.LateTimerPercent = c.processes.Health.MaxLag, c.processes.Health.getLateTimerPercent()
	machine.AudioFrameCount, machine.MissedAudioCount = summary.Result.Summary.CountTeacherAudio()
	summary.Result.Traces.SetMachine(c.MachineIndex)
	c.processes.Nodes = c.listNodes()
	summary.Processes = c.processes
	summary.Workload, err = computeDigest(c.plan.Scenario)
	return summary, err
}

func (c *coordinator) getMachine() *MachineReport { return &c.processes.Machines[0] }

func (c *coordinator) isOwnNode(id link.NodeID) bool {
	return c.layout.nodeMachines[id-1] == c.MachineIndex
}

// waitForMachines returns once every machine has reached the step with the given name.
func (c *coordinator) waitForMachines(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if c.MachineIndex != 0 {
		// Otherwise the first machine could fail and exit before this one listens.
		select {
		case <-c.exchange.watchStarted:
		case <-ctx.Done():
		}
	}
	return c.exchange.waitForMachines(ctx, name, len(c.layout.machines))
}

func (c *coordinator) runOnRunningCluster(ctx context.Context, cpus []int) (result *actor.Result, err error) {
	if count := len(c.plan.Faults); count > 0 {
		return nil, fmt.Errorf("the scenario has %d faults, which are injected only into a cluster that the run starts", count)
	}
	c.cluster, err = config.Load(c.ClusterPath)
	if err != nil {
		return nil, err
	}
	c.processes.GeneratorCPUs = cpus
	return c.runLesson(ctx, c.ClusterPath)
}

func (c *coordinator) runOnOwnedCluster(ctx context.Context, cpus []int) (result *actor.Result, err error) {
	if err := c.validateFaults(); err != nil {
		return nil, err
	}
	serverCPUCount := c.plan.Scenario.Cluster.CPUCount
	if c.getMachine().ClientCount == 0 || !slices.Contains(c.layout.nodeMachines, c.MachineIndex) {
		serverCPUCount = 0
	}
	c.processes.ServerCPUs, c.processes.GeneratorCPUs, err = splitCPUs(cpus, serverCPUCount)
	if err != nil {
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
	if err := c.waitForMachines(ctx, "launch"); err != nil {
		return nil, err
	}
	c.owned, err = c.startCluster(ctx, directory)
	if err != nil {
		return nil, err
	}
	c.cluster, c.getMachine().NodeCount = c.owned.Config, len(c.owned.GetOwnNodes())
	getPeakUtilization := WatchUtilization(ctx, c.processes.ServerCPUs)
	result, err = c.runLesson(ctx, c.owned.ConfigPath)
	if err != nil {
		c.exchange.reportDeparture(err) // The nodes take seconds to stop.
	}
	c.processes.PeakUtilization = getPeakUtilization()
	stopErr := c.owned.stop()
	if err != nil {
		return nil, errors.Join(err, stopErr)
	}
	if stopErr != nil {
		c.processes.NodeFailure = stopErr.Error()
	}
	for _, node := range c.owned.GetOwnNodes() {
		c.processes.Servers = append(c.processes.Servers, c.owned.usages[node.ID-1])
	}
	return result, nil
}

// createdClasses is what the first machine created.
type createdClasses struct {
	RunID  string            `json:"run_id"`
	Routes []link.ClassRoute `json:"routes"`
}

func (c *coordinator) runLesson(ctx context.Context, clusterPath string) (*actor.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := time.AfterFunc(setupTimeout, func() { cancel(fmt.Errorf("the run was not ready within %v", setupTimeout)) })
	defer timeout.Stop()
	gateways, err := newGatewayClient(c.plan, c.cluster, strconv.FormatInt(time.Now().UnixMilli(), 36))
	if err != nil {
		return nil, err
	}
	defer gateways.httpClient.CloseIdleConnections()
	classes, err := combineValues(
		ctx,
		c.exchange,
		round{name: "classes", machineCount: len(c.layout.machines)},
		true,
		func([]bool) (createdClasses, error) {
			routes, err := gateways.createClasses(ctx)
			return createdClasses{gateways.runID, routes}, err
		},
	)
	if err != nil {
		return nil, err
	}
	c.routes, c.gateways = classes.Routes, gateways
	if c.owned == nil {
		defer func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
			defer cancel()
			if err := gateways.endClasses(ctx); err != nil {
				c.printProgress("%v", err)
			}
		}()
	}
	defer func() {
		for _, generator := range c.generators {
			generator.stop()
		}
	}()
	start, err := c.startGenerators(ctx, GeneratorOptions{
		Cluster: clusterPath, RunID: classes.RunID, RegionDelays: c.owned != nil && !c.layout.hasRegions(), DisableGRO: c.DisableGRO,
		SharedSockets: c.SharedSockets, ExactClients: c.ExactClients, FullClients: c.FullClients,
	})
	if err != nil {
		return nil, err
	}
	end := start.Add(c.plan.Scenario.Duration)
	timeout.Stop()
	outcomeTimeout := minOutcomeTimeout + c.plan.Scenario.Duration
	defer time.AfterFunc(time.Until(end.Add(outcomeTimeout)), func() {
		cancel(fmt.Errorf("the records were not complete within %v", outcomeTimeout))
	}).Stop()
	group, groupContext := errgroup.WithContext(ctx)
	// After a failure, cancel kills the generators, which ends the reads of their records.
	detachCancel := context.AfterFunc(groupContext, func() {
		if !errors.Is(context.Cause(groupContext), context.Canceled) {
			cancel(nil)
		}
	})
	defer detachCancel()
	records := make([]classRecords, len(c.generators))
	c.triggers = make(chan trigger, len(c.generators)*len(c.plan.Faults))
	for index, generator := range c.generators {
		group.Go(func() (err error) {
			records[index], err = generator.readRecords(c.triggers)
			return err
		})
	}
	group.Go(func() error { return c.superviseCluster(groupContext, start) })
	group.Go(func() error { c.processes.Steady = c.measureSteadyLoad(groupContext, start); return nil })
	group.Go(func() error { c.measureStorms(groupContext, start, &c.processes.Storms); return nil })
	group.Go(func() error { return c.resizeFleet(groupContext, start) })
	for index := 0; c.MachineIndex == 0 && index < len(c.plan.Classes); index++ {
		group.Go(func() error { return gateways.administerClass(groupContext, index, start) })
	}
	group.Go(func() error { c.saveDiagnostics(groupContext, start); return nil })
	group.Go(func() error { c.reportProgress(groupContext, start); return nil })
	cpus := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.processes.ServerCPUs, c.processes.GeneratorCPUs))))
	group.Go(func() error { c.getMachine().measureLoad(groupContext, cpus, start, end); return nil })
	c.getMachine().UpstreamClasses = c.listUpstreamClasses()
	group.Go(func() error { c.getMachine().watchStalls(groupContext, cpus, start, end); return nil })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	result, err := c.collectOutcomes(ctx, records)
	if err == nil {
		err = c.measureClockError(ctx)
	}
	if len(c.layout.machines) > 1 {
		sleepUntil(ctx, end.Add(getDrainDuration(c.plan)+lingerTime))
	}
	return result, errors.Join(err, context.Cause(ctx))
}

// startGenerators returns the time at which the scenario starts.
func (c *coordinator) startGenerators(ctx context.Context, share GeneratorOptions) (time.Time, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return time.Time{}, fmt.Errorf("read the limit of open files: %w", err)
	}
	clients := c.layout.clients[c.MachineIndex]
	var processCount int
	processCount, share.LoopCount = planGenerators(len(clients), len(c.processes.GeneratorCPUs), limit.Max, max(c.GeneratorCount, 1))
	processCount = min(processCount, len(clients))
	for processIndex := range processCount {
		share.Name = fmt.Sprintf("generator-%d", processIndex+1)
		if len(c.layout.machines) > 1 {
			share.Name = fmt.Sprintf("generator-%d.%d", c.MachineIndex, processIndex+1)
		}
		if c.Profile {
			share.CPUProfile = filepath.Join(c.OutputDirectory, share.Name+".pprof")
		}
		var assigned []assignedClient
		for position := processIndex; position < len(clients); position += processCount {
			assigned = append(assigned, clients[position])
		}
		generator, err := startGenerator(ctx, c.Options, share)
		if err != nil {
			return time.Time{}, err
		}
		c.generators = append(c.generators, generator)
		if err := generator.writeMessage(coordinatorMessage{Clients: assigned}); err != nil {
			return time.Time{}, err
		}
	}
	for _, generator := range c.generators {
		if _, err := generator.readMessage(); err != nil {
			return time.Time{}, err
		}
	}
	start, err := c.agreeOnStart(ctx, startDelay+setupTimePerClient*time.Duration(len(clients)/max(processCount, 1)))
	if err != nil {
		return start, err
	}
	c.printProgress("running %d clients in %d processes of %d audience loops, from %s", len(clients), processCount, share.LoopCount,
		c.processes.Start.Format(time.RFC3339Nano))
	return start, c.sendToGenerators(coordinatorMessage{Start: start, ClockError: c.processes.ClockError})
}

func (c *coordinator) sendToGenerators(message coordinatorMessage) error {
	for _, generator := range c.generators {
		if err := generator.writeMessage(message); err != nil {
			return err
		}
	}
	return nil
}

// superviseCluster injects the faults and measures the servers and the proxies until the scenario ends.
func (c *coordinator) superviseCluster(ctx context.Context, start time.Time) error {
	if c.owned == nil || !sleepUntil(ctx, start) {
		return nil
	}
	// An idle processor makes the runtime wake a second thread for each message of the proxies, which adds a third to their cost.
	const minProcessorCount, nodesPerProcessor = 2, 64
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(minProcessorCount + len(c.owned.GetOwnNodes())/nodesPerProcessor))
	defer c.owned.watchControl(ctx)()
	ctx, cancel := context.WithDeadline(ctx, start.Add(c.plan.Scenario.Duration))
	defer cancel()
	c.owned.addAllUsage(-1)
	initialUsage := readOwnUsage()
	var err error
	c.processes.Faults, err = c.runFaults(ctx, start)
	if err != nil {
		return err
	}
	c.owned.addAllUsage(1)
	c.processes.Coordinators = []Usage{readOwnUsageSince(initialUsage, fmt.Sprint("coordinator-", c.MachineIndex))}
	c.processes.Health.MaxProxyLag = c.owned.proxy.GetMaxLateness()
	c.processes.Health.MaxLag = c.processes.Health.MaxProxyLag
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
	nodes := c.cluster.Nodes
	if c.owned != nil {
		nodes = c.owned.GetOwnNodes()
	}
	var profiling sync.WaitGroup
	defer profiling.Wait()
	if c.Profile {
		path := fmt.Sprintf("/debug/pprof/profile?seconds=%d", max(1, int(duration.Seconds()/2)))
		profiling.Go(func() { saveDebugPages(ctx, nodes, path, c.OutputDirectory, ".pprof", c.printProgress) })
	}
	if sleepUntil(ctx, start.Add(duration-time.Second)) {
		saveDebugPages(ctx, nodes, "/metrics", c.OutputDirectory, ".metrics", c.printProgress)
	}
}

func (c *coordinator) reportProgress(ctx context.Context, start time.Time) {
	var previousBytes uint64
	duration := c.plan.Scenario.Duration
	// The offset reads the generators' progress of each full second after it has arrived.
	for elapsed := printInterval; len(c.generators) > 0 && elapsed < duration; elapsed += printInterval {
		if !sleepUntil(ctx, start.Add(elapsed+progressInterval/4)) {
			return
		}
		var total generatorProgress
		for _, generator := range c.generators {
			progress := generator.progress.Load()
			total.JoinedCount += progress.JoinedCount
			total.ReceivedBytes += progress.ReceivedBytes
		}
		c.printProgress("%v of %v: %d of %d clients joined, receiving %.0f Mbit/s", elapsed, duration,
			total.JoinedCount, c.getMachine().ClientCount, float64(total.ReceivedBytes-previousBytes)*8/1e6/printInterval.Seconds())
		previousBytes = total.ReceivedBytes
	}
}

func (c *coordinator) printProgress(format string, arguments ...any) {
	fmt.Fprintf(c.Progress, format+"\n", arguments...)
}
