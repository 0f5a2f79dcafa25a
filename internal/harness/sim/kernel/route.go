package kernel

import (
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
)

const (
	// LocalDelay is the one-way delay between two processes of a region, unless SetRegionParams
	// replaces it.
	LocalDelay = 200 * time.Microsecond
	// inProcessDelay is the time to wake another worker of the same process.
	inProcessDelay = 20 * time.Microsecond

	// meshRetransmissionTimeout and maxMeshTransmissionCount model TCP under a lossy route.
	meshRetransmissionTimeout = 200 * time.Millisecond
	maxMeshTransmissionCount  = 10
)

// route is the one-way backbone path from one process to another.
type route struct {
	// path is set between two nodes. A client's route adds only delay to its access link.
	path      *netem.Path
	delay     time.Duration
	isBlocked bool
	// lastMessageArrival keeps mesh messages in order.
	lastMessageArrival time.Duration
}

// SetRegionParams describes the backbone between two regions, in each direction. Clients get only its
// Delay. It must be called before their processes exchange traffic.
func (k *Kernel) SetRegionParams(first, second int, params netem.Params) {
	k.regionParams[[2]int{first, second}] = params
	k.regionParams[[2]int{second, first}] = params
}

// GetNodePath returns the path from one node to another, to change its parameters or read its counters.
func (k *Kernel) GetNodePath(from, to link.NodeID) *netem.Path {
	return k.getRoute(k.nodes[from], k.nodes[to]).path
}

// SetBlocked starts or ends a silent one-way partition, for datagrams and messages. A two-way
// partition is two calls.
func (k *Kernel) SetBlocked(from, to *Process, isBlocked bool) {
	k.getRoute(from, to).isBlocked = isBlocked
}

func (k *Kernel) getRoute(from, to *Process) *route {
	key := [2]*Process{from, to}
	if existing := k.routes[key]; existing != nil {
		return existing
	}
	params, isSet := k.regionParams[[2]int{from.region, to.region}]
	if from == to {
		params = netem.Params{Delay: inProcessDelay}
	} else if !isSet {
		params = netem.Params{Delay: LocalDelay}
	}
	created := &route{delay: params.Delay, lastMessageArrival: k.now}
	if from.node != 0 && to.node != 0 {
		created.path = netem.NewPath(params, mixBits(k.seed, uint64(from.node)<<16|uint64(to.node)))
	}
	k.routes[key] = created
	return created
}

// hostMesh is the link.Mesh view of a Host.
type hostMesh Host

// Send delivers message in order, unless the receiver is down or partitioned from the sender.
func (m *hostMesh) Send(to link.Address, message []byte) {
	k, receiver := m.kernel, m.kernel.nodes[to.Node]
	if receiver == nil || m.isStopped {
		return
	}
	host := receiver.findHost(to.Port)
	if host == nil || host.messageHandler == nil {
		return
	}
	meshRoute := k.getRoute(m.process, receiver)
	if meshRoute.isBlocked {
		k.stats.PartitionDrops++
		return
	}
	for attempt := range maxMeshTransmissionCount {
		if arrival, isDelivered := meshRoute.path.Probe(k.now + time.Duration(attempt)*meshRetransmissionTimeout); isDelivered {
			meshRoute.lastMessageArrival = max(meshRoute.lastMessageArrival, arrival)
			e := k.addEvent(meshRoute.lastMessageArrival, eventMessage)
			e.host, e.from, e.message = host, link.Address{Node: m.process.node, Port: m.port}, message
			return
		}
	}
}
