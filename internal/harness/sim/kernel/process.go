package kernel

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
)

// maxBacklogDatagrams is the socket buffer of a paused process.
const maxBacklogDatagrams = 4096

// Process is a node or a client: the unit that has a clock, a region and failures.
type Process struct {
	kernel *Kernel
	index  int
	region int
	clock  Clock
	// node is 0 for a client.
	node link.NodeID
	// accessLink is nil for a node, and for a client without impairment.
	accessLink *netem.Link
	// egress, if set, caps what a node sends to clients, and nodeEgress what it sends to other nodes.
	egress, nodeEgress *netem.Bottleneck
	identity           link.Identity
	hosts              []*Host

	// outboundLoss and inboundLoss are shares of a node's traffic with every client.
	// regionCuts drops all of it for the clients of a region.
	outboundLoss, inboundLoss float64
	lossRandom                *rand.Rand
	regionCuts                map[int]directions

	isPaused bool
	// backlog holds the events that became due during the pause.
	backlog              []*event
	backlogDatagramCount int
}

// directions selects traffic as seen from a node.
type directions struct{ isOutbound, isInbound bool }

// AddNode adds a server process to a region, which is any integer. It is down until a host starts.
func (k *Kernel) AddNode(id link.NodeID, region int, clock Clock) *Process {
	if id == 0 || k.nodes[id] != nil {
		panic(fmt.Sprintf("kernel: node ID %d is 0 or already in use", id))
	}
	process := k.AddClient(region, clock, nil, link.Identity{Role: link.RoleNode, Node: id})
	process.node = id
	k.nodes[id] = process
	return process
}

// AddClient adds a client process whose connections all cross accessLink, which may be nil, and
// present identity to their acceptors.
func (k *Kernel) AddClient(region int, clock Clock, accessLink *netem.Link, identity link.Identity) *Process {
	k.processCount++
	return &Process{kernel: k, index: k.processCount, region: region, clock: clock, accessLink: accessLink, identity: identity}
}

// GetNode returns the process of a node, or nil.
func (k *Kernel) GetNode(id link.NodeID) *Process { return k.nodes[id] }

// SetEgress caps what a node sends to clients, and with includesNodes also its datagrams to other nodes. nil means no cap.
func (p *Process) SetEgress(egress *netem.Bottleneck, includesNodes bool) {
	p.egress, p.nodeEgress = egress, nil
	if includesNodes {
		p.nodeEgress = egress
	}
}

// IsRunning reports whether the process has a host, paused or not.
func (p *Process) IsRunning() bool { return len(p.hosts) > 0 }

// IsPaused reports whether the process is between Pause and Resume.
func (p *Process) IsPaused() bool { return p.isPaused }

// AddHost adds the host of one machine at a port. After Kill, adding hosts restarts the process.
func (p *Process) AddHost(port uint8) *Host {
	if p.findHost(port) != nil {
		panic(fmt.Sprintf("kernel: port %d of node %d is already in use", port, p.node))
	}
	host := &Host{kernel: p.kernel, process: p, port: port, deadline: never, timerAt: never}
	p.hosts = append(p.hosts, host)
	return host
}

func (p *Process) findHost(port uint8) *Host {
	if index := slices.IndexFunc(p.hosts, func(host *Host) bool { return host.port == port }); index >= 0 {
		return p.hosts[index]
	}
	return nil
}

// GetHosts returns the running hosts.
func (p *Process) GetHosts() []*Host { return p.hosts }

// SetClientLoss drops a share of the packets between a node and all clients, in each direction. A share of 1 is a silent partition.
func (p *Process) SetClientLoss(outboundLoss, inboundLoss float64) {
	p.outboundLoss, p.inboundLoss, p.lossRandom = outboundLoss, inboundLoss, rand.New(rand.NewPCG(p.kernel.seed, uint64(p.node)))
}

func (p *Process) drawLoss(share float64) bool {
	return share > 0 && p.lossRandom.Float64() < share
}

// SetRegionCut starts or ends a silent partition between a node and the clients of one region.
func (p *Process) SetRegionCut(region int, isOutboundCut, isInboundCut bool) {
	if p.regionCuts == nil {
		p.regionCuts = map[int]directions{}
	}
	p.regionCuts[region] = directions{isOutboundCut, isInboundCut}
}

func isClientCut(from, to *Process) bool {
	return to.node == 0 && (from.drawLoss(from.outboundLoss) || from.regionCuts[to.region].isOutbound) ||
		from.node == 0 && (to.drawLoss(to.inboundLoss) || to.regionCuts[from.region].isInbound)
}

// StepClock moves the process's monotonic clock forward by step.
func (p *Process) StepClock(step time.Duration) {
	p.clock.Offset += step
	for _, host := range p.hosts {
		host.requestAdvance()
	}
}

// Exit closes every connection, which notifies the peers, and stops every host.
func (p *Process) Exit() {
	for _, host := range p.hosts {
		for id := range host.endpoints {
			host.GetNetwork().Close(link.ConnID(id + 1))
		}
	}
	p.Kill()
}

// Kill stops every host silently: peers get no notice, and packets in flight from it still arrive.
func (p *Process) Kill() {
	for _, host := range p.hosts {
		host.isStopped = true
		host.timer, host.machine, host.messageHandler, host.endpoints = nil, nil, nil, nil
	}
	p.hosts = nil
	p.Resume()
}

// Pause stops all calls into the process's machines, like SIGSTOP. Its clock keeps running.
func (p *Process) Pause() { p.isPaused = true }

// Resume ends a pause and delivers what became due during it.
func (p *Process) Resume() {
	for _, e := range p.backlog {
		p.kernel.queue.add(p.kernel.now, e)
	}
	p.isPaused, p.backlog, p.backlogDatagramCount = false, nil, 0
	for _, host := range p.hosts {
		host.requestAdvance()
	}
}

// deferEvent keeps e until Resume, and reports false if it dropped e instead.
func (p *Process) deferEvent(e *event) bool {
	if e.kind == eventDatagram {
		if p.backlogDatagramCount == maxBacklogDatagrams {
			p.kernel.stats.BacklogDrops++
			return false
		}
		p.backlogDatagramCount++
	}
	p.backlog = append(p.backlog, e)
	return true
}
