package load

import (
	"context"
	"errors"
	"os/exec"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/netem/impair"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

// ownedCluster is the cluster that a run started, with proxies that delay the traffic between regions.
type ownedCluster struct {
	*localcluster.Cluster
	plan  *scenario.Plan
	proxy *impair.Proxy
	// forwardedNodes caches the addresses at which one node reaches another, and paths the path between them.
	forwardedNodes map[[2]link.NodeID]config.Node
	paths          map[[2]link.NodeID]*impair.SharedPath
	// usages is indexed like plan.Nodes.
	usages []Usage

	// What faults leave for stop to clean up.
	killedNodes []link.NodeID
	drains      sync.WaitGroup
	tracers     map[link.NodeID]*exec.Cmd
	mounts      []string
	cgroups     map[link.NodeID]cgroup
}

// absenceDelay exceeds the silence after which gateways assign no viewer to a relay.
const absenceDelay = 2 * time.Second

// getNodeSpecs confines the nodes to cpus, unless that is empty.
func getNodeSpecs(plan *scenario.Plan, cpus []int) (specs []localcluster.NodeSpec) {
	assignedCount := 0
	for _, node := range plan.Nodes {
		spec := localcluster.NodeSpec{Role: config.Role(node.Role), Name: node.Name, Region: node.Region, Machine: node.Machine, CPUs: cpus}
		if count := min(plan.Scenario.Cluster.NodeCPUs[node.Role], len(cpus)); count > 0 {
			first := assignedCount % len(cpus)
			spec.CPUs, assignedCount = slices.Concat(cpus, cpus)[first:first+count], assignedCount+count
		}
		if node.Role == scenario.RoleRelay {
			spec.WorkerCount = plan.Scenario.Cluster.WorkersPerRelay
		}
		specs = append(specs, spec)
	}
	return specs
}

// startCluster starts this machine's nodes.
func (c *coordinator) startCluster(ctx context.Context, directory string) (*ownedCluster, error) {
	proxy, err := impair.NewProxy()
	if err != nil {
		return nil, err
	}
	owned := &ownedCluster{
		plan: c.plan, proxy: proxy, forwardedNodes: make(map[[2]link.NodeID]config.Node),
		paths: make(map[[2]link.NodeID]*impair.SharedPath), tracers: make(map[link.NodeID]*exec.Cmd),
	}
	options := localcluster.Options{
		Directory: directory, Binary: c.ServerBinary, Nodes: getNodeSpecs(c.plan, c.processes.ServerCPUs),
		ShardCount: c.plan.Scenario.Cluster.ShardCount, Prepared: c.cluster,
	}
	for index := range options.Nodes {
		options.Nodes[index].IsRemote = !c.isOwnNode(c.plan.Nodes[index].ID)
	}
	if !c.layout.hasRegions() {
		options.RewriteConfig = owned.routeThroughProxy
	} else {
		options.Address, err = resolveHost(ctx, c.getMachine().Host)
	}
	if err == nil {
		owned.Cluster, err = localcluster.Create(options)
	}
	if err != nil {
		return nil, errors.Join(err, proxy.Close())
	}
	c.printProgress("starting %d nodes in %s", len(owned.GetOwnNodes()), directory)
	return owned, owned.startNodes(ctx, func() error { return c.waitForMachines(ctx, "nodes") })
}

// startNodes stops the cluster if it fails.
func (c *ownedCluster) startNodes(ctx context.Context, waitForOthers func() error) (err error) {
	for _, node := range c.Config.Nodes {
		c.usages = append(c.usages, Usage{Name: node.Name})
	}
	if err = c.prepareDisks(); err == nil {
		err = c.Start(ctx)
	}
	if err == nil {
		err = c.applyCPUQuotas()
	}
	if err == nil {
		err = waitForOthers()
	}
	if err == nil {
		err = c.stopAddedNodes(ctx)
	}
	if err != nil {
		return errors.Join(err, c.stop())
	}
	return nil
}

// stopAddedNodes leaves the cluster as if the nodes that a fault adds had never run.
func (c *ownedCluster) stopAddedNodes(ctx context.Context) error {
	deadline := time.Now()
	for _, node := range c.GetOwnNodes() {
		if c.plan.Nodes[node.ID-1].AddedBy != 0 {
			if err := c.KillNode(node.ID); err != nil {
				return err
			}
			deadline = time.Now().Add(absenceDelay)
		}
	}
	sleepUntil(ctx, deadline)
	return nil
}

// getPath returns the path of the traffic from one node to another.
func (c *ownedCluster) getPath(from, to link.NodeID) *impair.SharedPath {
	key := [2]link.NodeID{from, to}
	if c.paths[key] == nil {
		delay := c.plan.GetRoundTrip(c.plan.Nodes[from-1].Region, c.plan.Nodes[to-1].Region) / 2
		c.paths[key] = c.proxy.NewPath(netem.Params{Delay: delay}, c.plan.Scenario.Seed<<32^uint64(from)<<16^uint64(to))
	}
	return c.paths[key]
}

// routeThroughProxy makes node self reach the nodes of other regions through the proxy. If the plan has a
// fault of paths, each pair of nodes has forwarders of its own, also within a region.
func (c *ownedCluster) routeThroughProxy(self link.NodeID, nodeConfig *config.Cluster) error {
	region := c.plan.Nodes[self-1].Region
	hasPathFault := hasRealFault(c.plan, isPathFault)
	from := self
	if !hasPathFault {
		from = c.plan.Nodes[slices.IndexFunc(c.plan.Nodes, func(node scenario.Node) bool { return node.Region == region })].ID
	}
	for index := range nodeConfig.Nodes {
		peer := &nodeConfig.Nodes[index]
		if peer.ID == self || !hasPathFault && c.plan.GetRoundTrip(region, peer.Region) == 0 {
			continue
		}
		key := [2]link.NodeID{from, peer.ID}
		if forwarded, exists := c.forwardedNodes[key]; exists {
			*peer = forwarded
			continue
		}
		forwarding := impair.Forwarding{Target: peer.ControlAddress, Forward: c.getPath(from, peer.ID), Reverse: c.getPath(peer.ID, from)}
		var err error
		peer.ControlAddress, err = c.proxy.ForwardTCP(forwarding)
		if err != nil {
			return err
		}
		forwarding.Target = peer.MediaAddress
		if forwarding.Target.IsValid() {
			peer.MediaAddress, err = c.proxy.ForwardUDP(forwarding)
			if err != nil {
				return err
			}
		}
		c.forwardedNodes[key] = *peer
	}
	return nil
}

// addUsage adds the CPU time of a node's current process, multiplied by sign, to the node's total.
// A node that has exited adds nothing, and stop reports it.
func (c *ownedCluster) addUsage(id link.NodeID, sign float64) {
	if usage, err := readUsage(c.GetPID(id)); err == nil {
		total := &c.usages[id-1]
		usage.QueuedSeconds = readQueuedSeconds(c.GetPID(id))
		total.addTimes(usage, sign)
		total.PeakMemoryBytes = max(total.PeakMemoryBytes, usage.PeakMemoryBytes)
	}
}

// addAllUsage with a sign of -1 at the start and 1 at the end leaves the usage in between.
func (c *ownedCluster) addAllUsage(sign float64) {
	for _, node := range c.GetOwnNodes() {
		c.addUsage(node.ID, sign)
	}
}

// stop also returns the failures of nodes that exited during the run.
func (c *ownedCluster) stop() error {
	c.drains.Wait()
	var failures []error
	for _, id := range c.killedNodes {
		failures = append(failures, c.KillNode(id))
	}
	for id := range c.tracers {
		c.stopTracer(id)
	}
	return errors.Join(append(failures, c.Stop(), c.proxy.Close(), c.unmountDisks(), c.removeCgroups())...)
}
