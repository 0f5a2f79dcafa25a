package config

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"zuhra.academy/classroom/internal/link"
)

// maxReplicaCount is the size of a Raft group in a cluster that has enough floor nodes.
const maxReplicaCount = 5

// recorderCount recorders keep a recording through the loss of one.
const recorderCount = 2

// machinesPerCore follows from the planned evening: 300 machines carry 40 classes, each on three core nodes of five classes.
const machinesPerCore = 12.5

// Machine is a host in the input of LayOutNodes.
type Machine struct {
	Name, Region string
	Address      netip.Addr
	// PublicAddress, if set, is where clients reach the machine's ports through NAT.
	PublicAddress netip.Addr
}

// LayOutNodes returns the nodes of a cluster on machines: a relay on each machine, a gateway in each region,
// cores for the classes that those relays carry, two recorders, and three floor nodes, or five given five machines. Nodes of one
// role are spread over regions, then machines. Each machine's ports count up from firstPort.
func LayOutNodes(machines []Machine, firstPort uint16, relayWorkerCount int) []Node {
	return LayOutNodesWithFloorCount(machines, firstPort, relayWorkerCount, 0)
}

// LayOutNodesWithFloorCount is LayOutNodes with floorNodeCount floor nodes, unless that is 0.
func LayOutNodesWithFloorCount(machines []Machine, firstPort uint16, relayWorkerCount, floorNodeCount int) []Node {
	machines = interleaveRegions(machines, func(m Machine) string { return m.Region })
	regions := make(map[string]bool)
	for _, machine := range machines {
		regions[machine.Region] = true
	}
	floorCount := 3
	// Five replicas must not give a region the majority that three would avoid.
	if len(machines) >= maxReplicaCount && (len(regions) != 3 || machines[3].Region != machines[4].Region) {
		floorCount = maxReplicaCount
	}
	portCounts := make(map[netip.Addr]uint16)
	var nodes []Node
	addNodes := func(role Role, count int) {
		for index := range count {
			machine := machines[index%len(machines)]
			node := Node{ID: link.NodeID(len(nodes) + 1), Name: fmt.Sprintf("%s-%d", role, index+1), Role: role}
			node.assignMachine(machine, relayWorkerCount, func() netip.AddrPort {
				host := machine.Address
				if host.IsLoopback() {
					// All loopback addresses are one host, and share its debug addresses.
					host = netip.IPv6Loopback()
				}
				portCounts[host]++
				return netip.AddrPortFrom(machine.Address, firstPort+portCounts[host]-1)
			})
			nodes = append(nodes, node)
		}
	}
	addNodes(RoleGateway, len(regions))
	addNodes(RoleFloor, cmp.Or(floorNodeCount, floorCount))
	addNodes(RoleCore, getCoreCount(len(machines), len(regions)))
	addNodes(RoleRelay, len(machines))
	addNodes(RoleRecorder, recorderCount)
	return nodes
}

// LayOutEnrolledNode returns a node without an ID on machine. A relay gets a worker for each of cpuCount CPU cores.
func LayOutEnrolledNode(role Role, machine Machine, firstPort uint16, cpuCount int) Node {
	node, port := Node{Role: role}, firstPort-1
	node.assignMachine(machine, min(cpuCount, maxWorkerCount), func() netip.AddrPort {
		port++
		return netip.AddrPortFrom(machine.Address, port)
	})
	return node
}

// getCoreCount gives every region the same number of cores, and the cluster at least two.
func getCoreCount(machineCount, regionCount int) int {
	return max(2, regionCount*int(math.Ceil(float64(machineCount)/machinesPerCore/float64(regionCount))))
}

func (n *Node) assignMachine(machine Machine, relayWorkerCount int, allocateAddress func() netip.AddrPort) {
	n.Region, n.Machine = machine.Region, machine.Name
	if n.Role == RoleRelay {
		n.WorkerCount = relayWorkerCount
	}
	n.AssignAddresses(allocateAddress)
	if machine.PublicAddress.IsValid() && n.WebRTCAddress.IsValid() {
		n.WebRTCAddress = netip.AddrPortFrom(machine.PublicAddress, n.WebRTCAddress.Port())
		if machine.PublicAddress.Is6() == machine.Address.Is6() {
			n.WebRTCListenAddress = netip.AddrPortFrom(machine.Address, n.WebRTCAddress.Port())
		} else if !machine.PublicAddress.IsLoopback() {
			n.HTTPListenAddress = netip.AddrPortFrom(netip.IPv6Unspecified(), n.HTTPAddress.Port())
		}
	}
	if machine.PublicAddress.IsValid() && n.MediaAddress.IsValid() {
		n.PublicMediaAddress = netip.AddrPortFrom(machine.PublicAddress, n.MediaAddress.Port())
		if machine.PublicAddress.Is6() != machine.Address.Is6() {
			// NAT keeps the family, so the machine itself has both addresses.
			n.MediaListenAddress = netip.AddrPortFrom(netip.IPv6Unspecified(), n.MediaAddress.Port())
		}
	}
}

// AssignAddresses sets the addresses that the node's role needs, and a debug address on loopback.
func (n *Node) AssignAddresses(allocateAddress func() netip.AddrPort) {
	switch n.Role {
	case RoleGateway:
		n.HTTPAddress, n.WebRTCAddress = allocateAddress(), allocateAddress()
	case RoleCore, RoleRelay:
		n.MediaAddress = allocateAddress()
	}
	n.ControlAddress = allocateAddress()
	n.DebugAddress = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), allocateAddress().Port())
}

// LayOutFloor returns shardCount shards and the directory group, each on up to five of the floor
// nodes in as many regions as possible. Among equals, a group takes the nodes with the fewest groups.
// Groups have three replicas if only that keeps a majority after the loss of any region.
func LayOutFloor(nodes []Node, shardCount int) Floor {
	floorNodes := interleaveRegions((&Cluster{Nodes: nodes}).GetNodes(RoleFloor), func(n *Node) string { return n.Region })
	groupCounts, replicaCount := make(map[link.NodeID]int), chooseReplicaCount(floorNodes)
	getGroup := func(start int) (replicas []link.NodeID) {
		start %= max(len(floorNodes), 1)
		candidates, regionCounts := slices.Concat(floorNodes[start:], floorNodes[:start]), make(map[string]int)
		remaining := slices.Clone(candidates)
		for range replicaCount {
			best := slices.MinFunc(remaining, func(a, b *Node) int {
				return cmp.Or(regionCounts[a.Region]-regionCounts[b.Region], groupCounts[a.ID]-groupCounts[b.ID])
			})
			remaining = slices.DeleteFunc(remaining, func(n *Node) bool { return n == best })
			regionCounts[best.Region]++
			groupCounts[best.ID]++
		}
		for _, candidate := range candidates {
			if !slices.Contains(remaining, candidate) {
				replicas = append(replicas, candidate.ID)
			}
		}
		return replicas
	}
	groups := Floor{Directory: getGroup(shardCount)}
	for shard := range shardCount {
		groups.Shards = append(groups.Shards, getGroup(shard))
	}
	return groups
}

// chooseReplicaCount takes the result of interleaveRegions, whose first nodes have the regions of every group.
func chooseReplicaCount(floorNodes []*Node) int {
	count, regionCounts := min(maxReplicaCount, len(floorNodes)), make(map[string]int)
	for _, node := range floorNodes[:count] {
		regionCounts[node.Region]++
	}
	for _, regionCount := range regionCounts {
		if len(regionCounts) >= 3 && count-regionCount <= count/2 {
			return 3
		}
	}
	return count
}

// interleaveRegions returns the first element of each region, then the second of each, and so on.
func interleaveRegions[T comparable](elements []T, getRegion func(T) string) []T {
	ranks, counts := make(map[T]int), make(map[string]int)
	for _, element := range elements {
		ranks[element] = counts[getRegion(element)]
		counts[getRegion(element)]++
	}
	return slices.SortedStableFunc(slices.Values(elements), func(a, b T) int { return cmp.Compare(ranks[a], ranks[b]) })
}
