package sim

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/core"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/replica"
	"zuhra.academy/classroom/internal/harness/mockkeys"
	"zuhra.academy/classroom/internal/harness/mockstamps"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/relay"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// diskSyncLatency is the fsync time of a cloud SSD.
	diskSyncLatency = 2 * time.Millisecond
	// startUnixSeconds is the true wall-clock time at the scenario's time 0.
	startUnixSeconds = 1_800_000_000
	// randomStream differs from the streams of the scenario package.
	randomStream = 1 << 32
)

// node is one server process. The fields of other roles stay zero.
type node struct {
	scenario.Node
	process *kernel.Process
	// wallClockOffset is the sum of the backward clock steps, and forwardStepSum that of the others.
	wallClockOffset, forwardStepSum time.Duration
	isDraining                      bool
	// cpuShare is the share of its CPU time that slow_cpu faults leave the node, or 0 before the first of them.
	cpuShare float64
	// diskCopies is keyed by the index of the fault that restores the copy.
	diskCopies map[int]*kernel.Disk

	disk        *kernel.Disk
	replica     *replica.Node
	core        *core.Core
	workers     []*relay.Worker
	workerHosts []*kernel.Host
	gateway     *gateway
	recordings  *recorderDisk
	// storedMutes, storedClocks and storedFrames are the disk of a core.
	storedFrames []core.StoredFrame
	storedMutes  []core.StoredMutes
	storedClocks []core.StoredClock
	stampStores  mockstamps.Stores
	lastProcess  floorclient.ProcessRecord
}

// cluster builds the nodes of a plan, as cmd/classroom builds them from a configuration.
type cluster struct {
	kernel   *kernel.Kernel
	plan     *scenario.Plan
	random   *rand.Rand
	topology *placement.Topology
	domains  map[link.NodeID]link.Domain
	floor    floorclient.Config
	gateways []link.NodeID
	// observeRecords, if set, gets each list of classes that a gateway reads.
	observeRecords func([]directory.ClassRecord)
	// nodes is indexed by ID - 1.
	nodes []*node
}

func startCluster(k *kernel.Kernel, plan *scenario.Plan) (*cluster, error) {
	c := &cluster{kernel: k, plan: plan, random: rand.New(rand.NewPCG(plan.Scenario.Seed, randomStream))}
	for from, roundTrips := range plan.RoundTrips {
		for to, roundTrip := range roundTrips[:from] {
			k.SetRegionParams(from, to, netem.Params{Delay: roundTrip / 2})
		}
	}
	var configuration config.Cluster
	for _, state := range plan.Nodes {
		configuration.Nodes = append(configuration.Nodes, config.Node{
			ID: state.ID, Role: config.Role(state.Role), Region: state.Region, Machine: state.Machine,
			WorkerCount: plan.Scenario.Cluster.WorkersPerRelay,
		})
		process := k.AddNode(state.ID, slices.Index(plan.Scenario.Cluster.Regions, state.Region), c.drawClock())
		c.nodes = append(c.nodes, &node{Node: state, process: process})
	}
	configuration.Floor = config.LayOutFloor(configuration.Nodes, plan.Scenario.Cluster.ShardCount)
	c.topology, c.gateways = configuration.GetTopology(), configuration.GetNodeIDs(config.RoleGateway)
	c.domains = c.topology.GetDomains()
	c.floor = floorclient.Config{Shards: configuration.Floor.Shards, Directory: configuration.Floor.Directory}
	c.floor.HasNoAudience = func(id link.NodeID) bool {
		return int(id-1) < len(c.nodes) && c.nodes[id-1].Role == scenario.RoleRecorder
	}
	// Simulated connections are not encrypted either, so a checksum stands in for a signature.
	c.floor.Sign = func(message []byte) []uint64 { return []uint64{uint64(crc32.ChecksumIEEE(message))} }
	for _, n := range c.nodes {
		if n.AddedBy != 0 {
			continue
		}
		if err := c.startNode(n); err != nil {
			return nil, err
		}
	}
	c.reportLoads()
	return c, nil
}

// drawClock gives nodes the clock errors of the scenario's clients.
func (c *cluster) drawClock() kernel.Clock {
	clocks := c.plan.Scenario.Clocks
	return kernel.Clock{
		Offset:   scenario.DurationRange{Min: -clocks.MaxOffset, Max: clocks.MaxOffset}.Draw(c.random),
		DriftPPM: (2*c.random.Float64() - 1) * clocks.MaxDriftPPM,
	}
}

// convertToUnixTime makes a node's wall clock as wrong as its monotonic clock.
func (n *node) convertToUnixTime(now timeline.Instant) time.Time {
	return time.Unix(startUnixSeconds, 0).Add(now.Sub(kernel.Origin) + n.wallClockOffset)
}

// startNode starts or restarts the machines of n. Only the disk survives a restart.
func (c *cluster) startNode(n *node) error {
	defer c.applyCPUCost(n)
	switch n.Role {
	case scenario.RoleFloor:
		return c.startFloor(n)
	case scenario.RoleCore:
		host := n.process.AddHost(0)
		floorConfig := c.floor
		floorConfig.PreviousProcess, n.lastProcess = n.lastProcess, floorclient.ProcessRecord{}
		floorConfig.SaveProcessRecord = func(record floorclient.ProcessRecord) { n.lastProcess = record }
		n.core = core.New(core.Config{
			CoreKeys: mockkeys.NewCoreKeys(), StoredMutes: n.storedMutes, OpenStampStore: n.stampStores.OpenStore,
			SaveMutes:    func(mutes []core.StoredMutes) { n.storedMutes = mutes },
			StoredClocks: n.storedClocks, SaveClocks: func(clocks []core.StoredClock) { n.storedClocks = clocks },
			StoreFrame: func(frame core.StoredFrame) { n.storedFrames = append(n.storedFrames, frame) },
			Self:       n.ID, Floor: floorConfig, GetUnixTime: n.convertToUnixTime, GetGateways: func() []link.NodeID { return c.gateways },
		}, host.GetNetwork(), host.GetMesh())
		host.Start(n.core)
		host.Call(func(now timeline.Instant) { n.core.RestoreFrames(now, n.storedFrames, true) })
	case scenario.RoleRelay:
		c.startRelay(n)
	case scenario.RoleRecorder:
		c.startRecorder(n)
	case scenario.RoleGateway:
		n.gateway = c.startGateway(n.process.AddHost(0))
	}
	return nil
}

func (c *cluster) startFloor(n *node) error {
	if n.disk == nil {
		n.disk = kernel.NewDisk(diskSyncLatency)
	}
	host := n.process.AddHost(0)
	var err error
	replicaConfig := replica.Config{Self: n.ID, Shards: c.floor.Shards, Directory: c.floor.Directory, Witness: &n.disk.Witness}
	replicaConfig.ObserveConditions = c.newFloorWallClock(n)
	n.replica, err = replica.NewNode(replicaConfig, n.disk, host.GetMesh(), rand.New(rand.NewPCG(c.random.Uint64(), uint64(n.ID))))
	if err != nil {
		return fmt.Errorf("start floor node %d: %w", n.ID, err)
	}
	host.Start(n.replica)
	return nil
}

func (c *cluster) startRelay(n *node) {
	n.workers = make([]*relay.Worker, c.plan.Scenario.Cluster.WorkersPerRelay)
	n.workerHosts = nil
	for index := range n.workers {
		host := n.process.AddHost(uint8(index))
		n.workerHosts = append(n.workerHosts, host)
		n.workers[index] = relay.NewWorker(relay.Config{
			CoreKeys: mockkeys.NewCoreKeys(),
			Self:     link.Address{Node: n.ID, Port: uint8(index)}, WorkerCount: len(n.workers), Floor: c.floor,
			GetParents: func(route link.ClassRoute) []link.NodeID { return c.topology.GetParents(n.ID, route) },
			ListCores:  func() []link.NodeID { return c.topology.ListCores() },
		}, host.GetNetwork(), host.GetMesh())
		host.Start(n.workers[index])
	}
}

func (n *node) isResponsive() bool { return n.process.IsRunning() && !n.process.IsPaused() }

func (n *node) getViewerCount() int {
	viewerCount := 0
	for _, worker := range n.workers {
		viewerCount += worker.GetStats().ViewerCount
	}
	return viewerCount
}
