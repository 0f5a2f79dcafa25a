package load

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
)

// The roles of a machine are these two and those of nodes.
const (
	roleTeachers = "teachers"
	roleViewers  = "viewers"
)

var machineRoles = []string{
	string(scenario.RoleGateway),
	string(scenario.RoleFloor),
	string(scenario.RoleCore),
	string(scenario.RoleRelay),
	string(scenario.RoleRecorder),
	roleTeachers,
	roleViewers,
}

// Machine is one host of a run.
type Machine struct {
	Host  string   `json:"host"`
	Roles []string `json:"roles"`
	// Region is set if the network itself delays the traffic between regions. Otherwise the machine holds
	// nodes and clients of any region, and the run adds the delays.
	Region string `json:"region,omitempty"`
}

// ParseMachine parses HOST[,ROLE+ROLE...[,REGION]]. Without roles the machine has all.
func ParseMachine(text string) (Machine, error) {
	fields := append(strings.Split(text, ","), "", "")
	if len(fields) > 5 || fields[0] == "" {
		return Machine{}, fmt.Errorf("machine %q: expected HOST[,ROLE+ROLE...[,REGION]]", text)
	}
	machine := Machine{Host: fields[0], Roles: machineRoles, Region: fields[2]}
	if fields[1] != "" {
		machine.Roles = strings.Split(fields[1], "+")
	}
	for _, role := range machine.Roles {
		if !slices.Contains(machineRoles, role) {
			return Machine{}, fmt.Errorf("machine %q: role %q is not one of %v", text, role, machineRoles)
		}
	}
	return machine, nil
}

// assignedClient is an index in Plan.Clients. Relays, if set, replaces the gateway's choice.
type assignedClient struct {
	Index  int           `json:"index"`
	Relays []link.NodeID `json:"relays,omitempty"`
}

// layout assigns the nodes and clients of a plan to machines. Every machine computes the same one.
type layout struct {
	machines []Machine
	// nodeMachines is indexed by node ID - 1, and clients like machines.
	nodeMachines []int
	clients      [][]assignedClient
	// stoppedNodes holds the nodes that a fault has killed or paused. They would not answer a request for their status.
	stoppedNodes map[link.NodeID]bool
}

func (l *layout) hasRegions() bool { return l.machines[0].Region != "" }

// newLayout gives each machine a contiguous range of the nodes and clients that it may hold, so that it has
// few classes. If the machines have regions, it also writes their names to plan.Nodes.
func newLayout(plan *scenario.Plan, machines []Machine, usesLocalRelays bool) (*layout, error) {
	l := &layout{
		machines: machines, nodeMachines: make([]int, len(plan.Nodes)), clients: make([][]assignedClient, len(machines)),
		stoppedNodes: make(map[link.NodeID]bool),
	}
	regions := plan.Scenario.Cluster.Regions
	for _, machine := range machines {
		if (machine.Region != "") != l.hasRegions() || l.hasRegions() && !slices.Contains(regions, machine.Region) {
			return nil, fmt.Errorf("machine %s has the region %q: expected one of %v on every machine, or none on any",
				machine.Host, machine.Region, regions)
		}
	}
	nodes, clients := make(map[slot][]int), make(map[slot][]int)
	for index, node := range plan.Nodes {
		key := l.getSlot(string(node.Role), node.Region)
		nodes[key] = append(nodes[key], index)
	}
	err := l.spreadOverMachines(nodes, func(index, machineIndex int) {
		l.nodeMachines[index] = machineIndex
		plan.Nodes[index].Machine = cmp.Or(l.getFailureDomain(machineIndex), plan.Nodes[index].Machine)
	})
	if err != nil {
		return nil, err
	}
	localViewers := make([][]int, len(regions))
	for index := range plan.Clients {
		client, role := &plan.Clients[index], roleViewers
		if client.Role == link.RoleTeacher {
			role = roleTeachers
		} else if usesLocalRelays {
			localViewers[client.RegionIndex] = append(localViewers[client.RegionIndex], index)
			continue
		}
		key := l.getSlot(role, regions[client.RegionIndex])
		clients[key] = append(clients[key], index)
	}
	err = l.spreadOverMachines(clients, func(index, machineIndex int) {
		l.clients[machineIndex] = append(l.clients[machineIndex], assignedClient{Index: index})
	})
	for regionIndex, viewers := range localViewers {
		if err == nil && len(viewers) > 0 {
			err = l.spreadOverRelays(plan, regions[regionIndex], viewers)
		}
	}
	for _, assigned := range l.clients {
		slices.SortFunc(assigned, func(a, b assignedClient) int { return cmp.Compare(a.Index, b.Index) })
	}
	return l, err
}

func getMachineName(index int) string { return fmt.Sprintf("machine-%d", index) }

// getFailureDomain returns the machine name of the nodes on a machine, or "" if each node counts as a machine of its own.
func (l *layout) getFailureDomain(machineIndex int) string {
	if !l.hasRegions() {
		return ""
	}
	return getMachineName(machineIndex)
}

// slot is what a machine must have to hold a node or client.
type slot struct{ role, region string }

func (l *layout) getSlot(role, region string) slot {
	if !l.hasRegions() {
		region = ""
	}
	return slot{role, region}
}

func (l *layout) listMachines(key slot) (indexes []int) {
	for index, machine := range l.machines {
		if machine.Region == key.region && slices.Contains(machine.Roles, key.role) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (l *layout) spreadOverMachines(elements map[slot][]int, assign func(element, machineIndex int)) error {
	for key, group := range elements {
		candidates := l.listMachines(key)
		if len(candidates) == 0 {
			return fmt.Errorf("no machine has the role %q and the region %q", key.role, key.region)
		}
		for position, element := range group {
			assign(element, candidates[position*len(candidates)/len(group)])
		}
	}
	return nil
}

// spreadOverRelays puts each viewer of region on the machine of its relay. The machine's other relays are its
// standby and further candidates.
func (l *layout) spreadOverRelays(plan *scenario.Plan, region string, viewers []int) error {
	var regionRelays []link.NodeID
	machineRelays := make([][]link.NodeID, len(l.machines))
	for index, node := range plan.Nodes {
		if machineIndex := l.nodeMachines[index]; node.Role == scenario.RoleRelay && node.AddedBy == 0 &&
			slices.Contains(l.machines[machineIndex].Roles, roleViewers) {
			machineRelays[machineIndex] = append(machineRelays[machineIndex], node.ID)
			if node.Region == region {
				regionRelays = append(regionRelays, node.ID)
			}
		}
	}
	if len(regionRelays) == 0 {
		return fmt.Errorf("--local-relays: no machine with the role %q has a relay of the region %q", roleViewers, region)
	}
	for position, viewer := range viewers {
		active := regionRelays[position*len(regionRelays)/len(viewers)]
		machineIndex := l.nodeMachines[active-1]
		others := slices.DeleteFunc(slices.Clone(machineRelays[machineIndex]), func(id link.NodeID) bool { return id == active })
		if len(others) == 0 {
			return fmt.Errorf(
				"--local-relays: machine %s has one relay, expected at least 2 so that its viewers have a standby",
				l.machines[machineIndex].Host,
			)
		}
		first := position % len(others)
		relays := slices.Concat([]link.NodeID{active}, others[first:], others[:first])
		l.clients[machineIndex] = append(l.clients[machineIndex], assignedClient{Index: viewer, Relays: relays})
	}
	return nil
}

// auditsEveryClass reports whether a machine is the first or has a running recorder.
func (l *layout) auditsEveryClass(plan *scenario.Plan, machineIndex int) bool {
	return machineIndex == 0 || slices.ContainsFunc(plan.Nodes, func(node scenario.Node) bool {
		return node.Role == scenario.RoleRecorder && l.nodeMachines[node.ID-1] == machineIndex && !l.stoppedNodes[node.ID]
	})
}

func (l *layout) countAuditingMachines(plan *scenario.Plan) (count int) {
	for machineIndex := range l.machines {
		if l.auditsEveryClass(plan, machineIndex) {
			count++
		}
	}
	return count
}

// countClassMachines returns, for each class, the number of machines that take part in the merge of its
// records: those with one of its clients, and those that audit it.
func (l *layout) countClassMachines(plan *scenario.Plan) []int {
	counts := slices.Repeat([]int{l.countAuditingMachines(plan)}, len(plan.Classes))
	for machineIndex, assigned := range l.clients {
		if l.auditsEveryClass(plan, machineIndex) {
			continue
		}
		previous := -1
		for _, client := range assigned {
			if classIndex := plan.Clients[client.Index].ClassIndex; classIndex != previous {
				counts[classIndex]++
				previous = classIndex
			}
		}
	}
	return counts
}

// replaceRelays makes a client start at relays, in place of those that the gateway chose in their region. Its ticket is valid at any.
// It keeps the gateway's relays in other regions, so that the client takes its standby there, as a real one does.
func replaceRelays(reply *api.Reply, cluster *config.Cluster, relays []link.NodeID) {
	var local []api.Endpoint
	region := cluster.GetNode(relays[0]).Region
	remote := slices.DeleteFunc(reply.Relays, func(relay api.Endpoint) bool { return relay.Region == region })
	var domain link.Domain
	if len(remote) > 0 {
		domain = placement.GetDomain(region)
	}
	for _, id := range relays {
		node := cluster.GetNode(id)
		local = append(local, api.Endpoint{
			Node: id, Region: region, Domain: domain, Address: node.GetPublicMediaAddress(), Fingerprint: node.Fingerprint,
		})
	}
	reply.Relays = slices.Concat(local, remote)
}

func resolveHost(ctx context.Context, host string) (netip.Addr, error) {
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
	if err != nil {
		return netip.Addr{}, fmt.Errorf("resolve machine %s: %w", host, err)
	}
	return addresses[0].Unmap(), nil
}

// assignAddresses moves the nodes of cluster to their machines, on the ports after firstPort.
func (l *layout) assignAddresses(ctx context.Context, plan *scenario.Plan, cluster *config.Cluster, firstPort uint16) error {
	if !slices.EqualFunc(cluster.Nodes, plan.Nodes,
		func(a config.Node, b scenario.Node) bool { return a.Name == b.Name && a.Region == b.Region }) {
		return fmt.Errorf(
			"the prepared cluster has other nodes (%d) than the scenario (%d): prepare it with the same scenario and flags",
			len(cluster.Nodes),
			len(plan.Nodes),
		)
	}
	hosts := make([]netip.Addr, len(l.machines))
	for index, machine := range l.machines {
		var err error
		hosts[index], err = resolveHost(ctx, machine.Host)
		if err != nil {
			return err
		}
	}
	portCounts := make([]uint16, len(l.machines))
	for index := range cluster.Nodes {
		node, machineIndex := &cluster.Nodes[index], l.nodeMachines[index]
		node.Machine = plan.Nodes[index].Machine
		node.AssignAddresses(func() netip.AddrPort {
			portCounts[machineIndex]++
			return netip.AddrPortFrom(hosts[machineIndex], firstPort+portCounts[machineIndex])
		})
		if hosts[machineIndex].IsLoopback() { // Several such machines are one host.
			node.DebugAddress = netip.AddrPortFrom(hosts[machineIndex], node.DebugAddress.Port())
		}
	}
	return nil
}
