package cluster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/promises/history"
)

// Host is one end of a link: a node's ID, or one of the groups below. It is the last byte of each address of that end.
type Host uint8

// Groups of processes that share a host.
const (
	// CleanClients also has the operator's commands, and the receiver of webhooks.
	CleanClients Host = 99
	LossyClients Host = 100
	// FirstTeachers + i is the host of the teachers in Regions[i].
	FirstTeachers Host = 101
	// Members is the host of the enrolled relays.
	Members Host = 110
	// Bucket is the host of the S3 server, which is in the first region.
	Bucket Host = 111
)

const (
	// lossPercent is the independent loss of LossyClients in each direction.
	lossPercent = 20
	lossyDelay  = 40 * time.Millisecond
	// queueLength bounds the packets in flight on one link.
	queueLength   = 1 << 12
	maxPacketSize = 1<<16 - 1
)

// regionDelays holds the one-way delay between each pair of Regions.
var regionDelays = [][]time.Duration{
	{0, 10 * time.Millisecond, 20 * time.Millisecond},
	{10 * time.Millisecond, 0, 30 * time.Millisecond},
	{20 * time.Millisecond, 30 * time.Millisecond, 0},
}

// Cut drops every packet from one host to another.
type Cut struct{ From, To Host }

// network forwards every packet between the namespaces, so that no connection escapes a cut, whichever address it has dialed.
type network struct {
	namespaces map[Host]*namespace
	// regionIndexes lacks CleanClients and LossyClients, which are in no region.
	regionIndexes map[Host]int
	cuts          atomic.Pointer[map[Cut]bool]
	lagMutex      sync.Mutex
	packetLag     history.Lag
}

// FormatAddressPrefix returns the first three bytes of the addresses at which the clients of group reach the nodes. All groups
// share one namespace, so the prefix selects their source address. Nodes reach each other with the prefix of CleanClients.
func FormatAddressPrefix(group Host) string { return fmt.Sprintf("127.1.%d.", group) }

// FormatAddress returns the address at which the nodes reach host.
func FormatAddress(host Host) string { return fmt.Sprint(FormatAddressPrefix(CleanClients), host) }

func listClientGroups() []Host {
	groups := []Host{CleanClients, LossyClients}
	for index := range Regions {
		groups = append(groups, FirstTeachers+Host(index))
	}
	return groups
}

// ListHosts returns every node and every group.
func (c *Cluster) ListHosts() []Host {
	return slices.Concat(listClientGroups(), []Host{Members, Bucket}, ListIDs(c.Nodes))
}

// ListIDs returns the ID of each of nodes.
func ListIDs(nodes []Node) (ids []Host) {
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

// startNetwork puts the clients in this process's namespace, and each other host in a new one. Its goroutines run until the process exits.
func startNetwork(regionIndexes map[Host]int) (*network, error) {
	clients, err := configureClientNamespace()
	if err != nil {
		return nil, err
	}
	n := &network{namespaces: map[Host]*namespace{}, regionIndexes: regionIndexes}
	n.cuts.Store(&map[Cut]bool{})
	sources := []*namespace{clients}
	for _, group := range listClientGroups() {
		n.namespaces[group] = clients
	}
	for host := range regionIndexes {
		if n.namespaces[host] != nil {
			continue
		}
		n.namespaces[host], err = createNamespace(host)
		if err != nil {
			return nil, err
		}
		sources = append(sources, n.namespaces[host])
	}
	for _, source := range sources {
		go n.forwardPackets(source)
	}
	return n, nil
}

func (c *Cluster) mapRegionIndexes() map[Host]int {
	regionIndexes := map[Host]int{Members: slices.Index(Regions, c.memberRegion), Bucket: 0}
	for index := range Regions {
		regionIndexes[FirstTeachers+Host(index)] = index
	}
	for _, node := range c.Nodes {
		regionIndexes[node.ID] = slices.Index(Regions, node.Region)
	}
	return regionIndexes
}

// getDelay returns the one-way delay between two hosts.
func (n *network) getDelay(from, to Host) time.Duration {
	switch {
	case from == LossyClients || to == LossyClients:
		return lossyDelay
	case from == CleanClients || to == CleanClients:
		return 0
	default:
		return regionDelays[n.regionIndexes[from]][n.regionIndexes[to]]
	}
}

type delayedPacket struct {
	due     time.Time
	content []byte
}

func (n *network) forwardPackets(source *namespace) {
	const ipVersion, sourceHostOffset, destinationHostOffset = 4, 15, 19 // In the IPv4 header.
	queues, buffer := map[Cut]chan delayedPacket{}, make([]byte, maxPacketSize)
	for {
		size, err := unix.Read(source.device, buffer)
		if err != nil {
			panic(fmt.Errorf("read the TUN device: %w", err))
		}
		link := Cut{From: Host(buffer[sourceHostOffset]), To: Host(buffer[destinationHostOffset])}
		isLost := (link.From == LossyClients || link.To == LossyClients) && rand.IntN(100) < lossPercent
		destination := n.namespaces[link.To]
		if buffer[0]>>4 != ipVersion || destination == nil || isLost || (*n.cuts.Load())[link] {
			continue
		}
		delay := n.getDelay(link.From, link.To)
		if delay == 0 {
			destination.writePacket(buffer[:size])
			continue
		}
		if queues[link] == nil {
			queues[link] = make(chan delayedPacket, queueLength)
			go n.writeDelayedPackets(destination, queues[link])
		}
		queues[link] <- delayedPacket{time.Now().Add(delay), slices.Clone(buffer[:size])}
	}
}

func (n *network) writeDelayedPackets(destination *namespace, queue <-chan delayedPacket) {
	for packet := range queue {
		time.Sleep(time.Until(packet.due))
		n.lagMutex.Lock()
		n.packetLag.AddSample(time.Since(packet.due))
		n.lagMutex.Unlock()
		destination.writePacket(packet.content)
	}
}

// GetPacketLag returns how late the delayed packets have been so far.
func (n *network) GetPacketLag() history.Lag {
	n.lagMutex.Lock()
	defer n.lagMutex.Unlock()
	return n.packetLag
}

func (n *network) storeCuts(cuts []Cut) {
	isCut := map[Cut]bool{}
	for _, cut := range cuts {
		isCut[cut] = true
	}
	n.cuts.Store(&isCut)
}

// SetCuts atomically replaces the set of cut links.
func (c *Cluster) SetCuts(cuts []Cut) { c.storeCuts(slices.Concat(cuts, c.listMemberCuts(cuts))) }

// listMemberCuts cuts Members from each node as cuts does all other nodes of their region, so that they bridge no partition.
func (c *Cluster) listMemberCuts(cuts []Cut) (added []Cut) {
	region := ListIDs(c.SelectNodes(c.memberRegion))
	for _, peer := range ListIDs(c.Nodes) {
		for _, getCut := range []func(Host) Cut{
			func(host Host) Cut { return Cut{From: host, To: peer} }, func(host Host) Cut { return Cut{From: peer, To: host} },
		} {
			if !slices.ContainsFunc(region, func(host Host) bool { return host != peer && !slices.Contains(cuts, getCut(host)) }) {
				added = append(added, getCut(Members))
			}
		}
	}
	return added
}
