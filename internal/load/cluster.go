package load

import (
	"context"
	"errors"
	"slices"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/localcluster"
	"zuhra.academy/classroom/internal/netem"
	"zuhra.academy/classroom/internal/netem/impair"
	"zuhra.academy/classroom/internal/scenario"
)

// ownedCluster is the cluster that a run started, with proxies that delay the traffic between regions.
type ownedCluster struct {
	*localcluster.Cluster
	plan  *scenario.Plan
	proxy *impair.Proxy
	// forwardedNodes caches the addresses at which the nodes of a region reach a node of another.
	forwardedNodes map[forwardingKey]config.Node
	// usages is indexed like plan.Nodes.
	usages []Usage
}

type forwardingKey struct {
	fromRegion int
	to         link.NodeID
}

func startCluster(ctx context.Context, plan *scenario.Plan, options *Options, directory string, cpus []int) (*ownedCluster, error) {
	proxy, err := impair.NewProxy()
	if err != nil {
		return nil, err
	}
	c := &ownedCluster{plan: plan, proxy: proxy, forwardedNodes: make(map[forwardingKey]config.Node)}
	var specs []localcluster.NodeSpec
	for _, node := range plan.Nodes {
		spec := localcluster.NodeSpec{Role: config.Role(node.Role), Region: node.Region, CPUs: cpus}
		if node.Role == scenario.RoleRelay {
			spec.WorkerCount = plan.Scenario.Cluster.WorkersPerRelay
		}
		specs = append(specs, spec)
	}
	c.Cluster, err = localcluster.Create(localcluster.Options{
		Directory: directory, Binary: options.ServerBinary, Nodes: specs, RewriteConfig: c.routeThroughProxy,
	})
	if err != nil {
		return nil, errors.Join(err, proxy.Close())
	}
	for _, node := range c.Config.Nodes {
		c.usages = append(c.usages, Usage{Name: node.Name})
	}
	if err := c.Start(ctx); err != nil {
		return nil, errors.Join(err, c.stop())
	}
	return c, nil
}

// routeThroughProxy makes node self reach the nodes of other regions through the proxy.
func (c *ownedCluster) routeThroughProxy(self link.NodeID, nodeConfig *config.Cluster) error {
	regions := c.plan.Scenario.Cluster.Regions
	from := slices.Index(regions, nodeConfig.GetNode(self).Region)
	for index := range nodeConfig.Nodes {
		peer := &nodeConfig.Nodes[index]
		delay := c.plan.RoundTrips[from][slices.Index(regions, peer.Region)] / 2
		if delay == 0 {
			continue
		}
		key := forwardingKey{from, peer.ID}
		if forwarded, exists := c.forwardedNodes[key]; exists {
			*peer = forwarded
			continue
		}
		params := netem.Params{Delay: delay}
		forwarding := impair.Forwarding{Target: peer.ControlAddress, Forward: c.proxy.NewPath(params, 0), Reverse: c.proxy.NewPath(params, 0)}
		var err error
		if peer.ControlAddress, err = c.proxy.ForwardTCP(forwarding); err != nil {
			return err
		}
		if forwarding.Target = peer.MediaAddress; forwarding.Target.IsValid() {
			if peer.MediaAddress, err = c.proxy.ForwardUDP(forwarding); err != nil {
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
		total.CPUSeconds += sign * usage.CPUSeconds
		total.PeakMemoryBytes = max(total.PeakMemoryBytes, usage.PeakMemoryBytes)
	}
}

// addAllUsage with a sign of -1 at the start and 1 at the end leaves the usage in between.
func (c *ownedCluster) addAllUsage(sign float64) {
	for _, node := range c.plan.Nodes {
		c.addUsage(node.ID, sign)
	}
}

// stop also returns the failures of nodes that exited during the run.
func (c *ownedCluster) stop() error { return errors.Join(c.Stop(), c.proxy.Close()) }
