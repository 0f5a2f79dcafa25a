package floorbench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/replica"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/netem/impair"
	"zuhra.academy/classroom/internal/harness/scrape"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/mesh"
)

const (
	floorNodeCount                     = 3
	workersPerRelay, studentsPerWorker = 8, 2000
)

// cluster has real floor nodes, cores and a gateway, and workers in this process that have the relays' identities. Each floor node
// has a region of its own.
type cluster struct {
	*localcluster.Cluster
	random     *rand.Rand
	workers    []*worker
	classCount int
	// delayedAddresses holds the address at which other regions reach each node.
	delayedAddresses map[link.NodeID]netip.AddrPort
}

// clusterOptions describes one run's cluster.
type clusterOptions struct {
	*Options
	roundTrip time.Duration
	// floorCPUCount is the number of CPUs of each floor node, if Options has FloorCPUs.
	floorCPUCount, shardCount int
}

func getRegion(index int) string { return fmt.Sprint("region-", index%floorNodeCount+1) }

func (o *clusterOptions) listNodes() (nodes []localcluster.NodeSpec) {
	for index := range floorNodeCount {
		floorNode := localcluster.NodeSpec{Role: config.RoleFloor, Region: getRegion(index)}
		if len(o.FloorCPUs) > 0 {
			floorNode.CPUs = o.FloorCPUs[index*o.floorCPUCount:][:o.floorCPUCount]
		}
		nodes = append(nodes, floorNode, localcluster.NodeSpec{Role: config.RoleCore, Region: getRegion(index)})
	}
	for index := range max((o.StudentCount-1)/(workersPerRelay*studentsPerWorker)+1, floorNodeCount) {
		nodes = append(nodes, localcluster.NodeSpec{Role: config.RoleRelay, Region: getRegion(index)})
	}
	return append(nodes, localcluster.NodeSpec{Role: config.RoleGateway, Region: getRegion(0)})
}

// runCluster calls measure on a new cluster.
func runCluster(ctx context.Context, options clusterOptions, measure func(*cluster) error) (err error) {
	directory, err := os.MkdirTemp("", "classroom-floor-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	proxy, err := impair.NewProxy()
	if err != nil {
		return err
	}
	defer proxy.Close()
	c := &cluster{random: rand.New(rand.NewPCG(options.Seed, 0)), delayedAddresses: make(map[link.NodeID]netip.AddrPort)}
	c.Cluster, err = localcluster.Create(localcluster.Options{
		Directory: directory, Binary: options.Binary, Nodes: options.listNodes(), ShardCount: options.shardCount,
		RewriteConfig: func(self link.NodeID, own *config.Cluster) error {
			for index := range own.Nodes {
				own.Nodes[index].ControlAddress = c.getPeerAddress(self, &own.Nodes[index])
			}
			return nil
		},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Stop()) }()
	for i := 0; options.roundTrip > 0 && i < len(c.Config.Nodes); i++ {
		node, path := &c.Config.Nodes[i], proxy.NewPath(netem.Params{Delay: options.roundTrip / 2}, options.Seed)
		c.delayedAddresses[node.ID], err = proxy.ForwardTCP(impair.Forwarding{Target: node.ControlAddress, Forward: path, Reverse: path})
		if err != nil {
			return err
		}
	}
	if err := c.Start(ctx); err != nil {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, relay := range c.Config.GetNodes(config.RoleRelay) {
		if err := c.replaceRelay(ctx, relay, &running); err != nil {
			return fmt.Errorf("replace %s: %w", relay.Name, err)
		}
	}
	return measure(c)
}

func (c *cluster) getPeerAddress(self link.NodeID, peer *config.Node) netip.AddrPort {
	if delayed := c.delayedAddresses[peer.ID]; delayed.IsValid() && peer.Region != c.Config.Nodes[self-1].Region {
		return delayed
	}
	return peer.ControlAddress
}

// replaceRelay kills the process of relay, and runs workers with its address and certificate until ctx ends.
func (c *cluster) replaceRelay(ctx context.Context, relay *config.Node, running *sync.WaitGroup) error {
	secrets, err := c.Config.LoadSecrets(relay)
	if err = errors.Join(err, c.KillNode(relay.ID)); err != nil {
		return err
	}
	peers := make(map[link.NodeID]netip.AddrPort)
	for _, node := range c.Config.GetNodes(config.RoleFloor) {
		peers[node.ID] = c.getPeerAddress(relay.ID, node)
	}
	network, err := mesh.Listen(mesh.Config{
		ListenAddress: relay.ControlAddress, Peers: peers, Authority: secrets.Authority, Certificate: secrets.Certificate,
		Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	settings := floorclient.Config{Shards: c.Config.Floor.Shards, Sign: secrets.Tickets.SignMessage, IsRelay: true}
	for port := range uint8(workersPerRelay) {
		w := &worker{inbox: make(chan func(timeline.Instant), inboxSize)}
		w.client, c.workers = floorclient.New(settings, network.GetPort(port), w), append(c.workers, w)
		network.HandlePort(port, func(from link.Address, _ uint8, message []byte) bool {
			select {
			case w.inbox <- func(now timeline.Instant) { w.client.HandleMessage(now, from, message) }:
				return true
			default:
				return false
			}
		})
		phase := time.Duration(c.random.Int64N(int64(wakeInterval)))
		running.Go(func() {
			time.Sleep(phase)
			w.runLoop(ctx)
		})
	}
	network.Start(func(link.Address, uint8, []byte) bool { return true })
	for id := range peers {
		network.Connect(id)
	}
	running.Go(func() {
		<-ctx.Done()
		network.Close()
	})
	return nil
}

// readGroups returns the groups of the first floor node that runs.
func (c *cluster) readGroups(ctx context.Context) ([]replica.GroupStatus, error) {
	for _, node := range c.Config.GetNodes(config.RoleFloor) {
		if c.GetPID(node.ID) != 0 {
			var status struct{ Floor []replica.GroupStatus }
			page, err := scrape.FetchDebugPage(ctx, node, "/status")
			if err == nil {
				err = json.Unmarshal(page, &status)
			}
			return status.Floor, err
		}
	}
	return nil, errors.New("no floor node runs")
}

// readFloorUsage returns the highest CPU time and the highest peak of memory among the floor nodes that run.
func (c *cluster) readFloorUsage() (cpuSeconds float64, peakBytes uint64, err error) {
	for _, id := range c.Config.GetNodeIDs(config.RoleFloor) {
		if c.GetPID(id) == 0 {
			continue
		}
		process, err := procfs.NewProc(c.GetPID(id))
		if err != nil {
			return 0, 0, err
		}
		stat, statErr := process.Stat()
		status, err := process.NewStatus()
		if err = errors.Join(statErr, err); err != nil {
			return 0, 0, err
		}
		cpuSeconds, peakBytes = max(cpuSeconds, stat.CPUTime()), max(peakBytes, status.VmHWM)
	}
	return cpuSeconds, peakBytes, nil
}
