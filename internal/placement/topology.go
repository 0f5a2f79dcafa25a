// Package placement decides where things run: the shard and cores of a class, the parents of a relay
// and the relays of a viewer. It is deterministic and does no I/O, so nodes agree on a class's tree
// without exchanging a message.
package placement

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// hubCount is the number of relays in each region that subscribe to a class's cores.
const hubCount = 2

// fallbackEdgeCount is the number of edges in each region that any relay of the class may take as its parent.
const fallbackEdgeCount = 2

// Node is a core or a relay.
type Node struct {
	ID              link.NodeID
	Region, Machine string
	// WorkerCount is a relay's capacity relative to the others. 0 counts as 1.
	WorkerCount int
	// IsEnrolled is set for a node that is in no cluster file, and may leave at any time.
	IsEnrolled bool
	// ChangeDigest is that of a relay's last Load. Only Balancer.GetLayout sets it.
	ChangeDigest ChangeDigest
}

// Topology is the layout of a cluster. It has at least one core and one shard. Enrolled nodes are in the order of their enrolment.
type Topology struct {
	Cores, Relays []Node
	ShardCount    int
	// LeaderRegions holds the region of each shard's preferred leader. It may be empty.
	LeaderRegions []string
	// UnavailableShards lists those without a quorum, which PlaceClass avoids.
	UnavailableShards []uint8
}

// PlaceClass returns the shard and the cores of a new class, given the running classes. The primary
// core is in teacherRegion if that region has one. The second core is in another region, else on
// another machine, else any other. The spare is as independent of both as the cluster allows.
func (t *Topology) PlaceClass(teacherRegion string, running []link.ClassRoute) (shard uint8, cores link.Cores) {
	shardLoads := make([]int, t.ShardCount)
	for _, unavailable := range t.UnavailableShards {
		// It is still chosen if every shard is unavailable.
		shardLoads[unavailable] = 2*len(running) + 1
	}
	// coreLoads counts each core's classes by its index in their routes.
	var coreLoads [link.MaxCoreCount]map[link.NodeID]int
	for index := range coreLoads {
		coreLoads[index] = map[link.NodeID]int{}
	}
	for _, route := range running {
		if int(route.Shard) < t.ShardCount {
			shardLoads[route.Shard]++
		}
		for index, core := range route.Cores {
			coreLoads[index][core]++
		}
	}

	chooseCore := func(candidates []*Node, position int) *Node {
		same, other := coreLoads[position], coreLoads[1-min(position, 1)]
		return slices.MinFunc(candidates, func(a, b *Node) int {
			return cmp.Or(cmp.Compare(same[a.ID], same[b.ID]), cmp.Compare(other[a.ID], other[b.ID]), cmp.Compare(a.ID, b.ID))
		})
	}
	all := getPointers(t.Cores)
	primary := chooseCore(preferNodes(all, func(n *Node) bool { return n.Region == teacherRegion }), 0)
	shard, cores[0] = t.chooseShard(shardLoads, primary.Region), primary.ID
	if others := getIndependentNodes(all, primary); len(others) > 0 {
		second := chooseCore(others, 1)
		cores[1] = second.ID
		if others = getIndependentNodes(all, primary, second); len(others) > 0 {
			cores[2] = chooseCore(others, 2).ID
		}
	}
	return shard, cores
}

// chooseShard prefers a leader in region, which saves each event two round trips between regions, while that
// shard has at most half as many classes more than the emptiest.
func (t *Topology) chooseShard(loads []int, region string) uint8 {
	minLoad := slices.Min(loads)
	best, isLocal := slices.Index(loads, minLoad), false
	for shard, leaderRegion := range t.LeaderRegions {
		if leaderRegion == region && loads[shard] <= minLoad*3/2 && (!isLocal || loads[shard] < loads[best]) {
			best, isLocal = shard, true
		}
	}
	return uint8(best)
}

// ReplaceCores returns cores with a live core in the position of each of lost, as long as one is left. It is
// as independent of the others as the cluster allows, and hosts the fewest of the running classes. Without a spare,
// a lost core that has left the cluster becomes 0, unless the class has no live one.
func (t *Topology) ReplaceCores(cores link.Cores, lost []link.NodeID, isLive func(link.NodeID) bool, running []link.ClassRoute) link.Cores {
	classCounts := map[link.NodeID]int{}
	for _, route := range running {
		for _, core := range route.Cores {
			classCounts[core]++
		}
	}
	live := filterNodes(getPointers(t.Cores), func(n *Node) bool { return isLive(n.ID) })
	for _, core := range lost {
		kept := filterNodes(live, func(n *Node) bool { return slices.Contains(cores[:], n.ID) })
		if others := getIndependentNodes(live, kept...); len(others) > 0 {
			best := slices.MinFunc(others, func(a, b *Node) int { return cmp.Compare(classCounts[a.ID], classCounts[b.ID]) })
			cores[slices.Index(cores[:], core)] = best.ID
		} else if len(kept) > 0 && !slices.ContainsFunc(t.Cores, func(n Node) bool { return n.ID == core }) {
			cores[slices.Index(cores[:], core)] = 0
		}
	}
	return cores
}

// GetParents returns the candidate parents of relay for a class, in order of preference: an edge's two
// hubs, the cores, the hubs of other regions, then every region's first edges. The last two kinds
// are paths around a partition. They are few, so a class whose cores are all lost spreads to few relays.
func (t *Topology) GetParents(relay link.NodeID, route link.ClassRoute) []link.NodeID {
	parents := route.Cores.GetNodes()
	index := slices.IndexFunc(t.Relays, func(n Node) bool { return n.ID == relay })
	if index < 0 {
		return parents
	}
	region := t.Relays[index].Region
	hubs, edges := t.splitRegion(route.ID, region)
	if rank := slices.IndexFunc(edges, func(n *Node) bool { return n.ID == relay }); rank >= 0 {
		// Viewers fill the edges in rank order, so alternating by rank balances the hubs' video.
		parents = append([]link.NodeID{hubs[rank%hubCount].ID, hubs[(rank+1)%hubCount].ID}, parents...)
	}
	// A region without one of the class's cores comes first: it is the likeliest to reach both sides.
	regions := slices.DeleteFunc(t.GetRegions(), func(other string) bool { return other == region })
	getCoreRank := func(region string) int {
		return slices.IndexFunc(route.Cores[:2], func(core link.NodeID) bool {
			return slices.ContainsFunc(t.Cores, func(n Node) bool { return n.ID == core && n.Region == region })
		})
	}
	slices.SortStableFunc(regions, func(a, b string) int { return cmp.Compare(getCoreRank(a), getCoreRank(b)) })
	var otherHubs [hubCount][]link.NodeID
	lastResorts := slices.Concat(hubs, edges[:min(len(edges), fallbackEdgeCount)])
	for _, other := range regions {
		hubs, edges := t.splitRegion(route.ID, other)
		for offset := range hubs {
			otherHubs[offset] = append(otherHubs[offset], hubs[(index+offset)%len(hubs)].ID)
		}
		lastResorts = append(lastResorts, edges[:min(len(edges), fallbackEdgeCount)]...)
	}
	parents = append(parents, slices.Concat(otherHubs[:]...)...)
	for _, node := range lastResorts {
		if node.ID != relay && !slices.Contains(parents, node.ID) {
			parents = append(parents, node.ID)
		}
	}
	return parents
}

// GetRegions returns the sorted regions that have a relay.
func (t *Topology) GetRegions() []string {
	var regions []string
	for _, relay := range t.Relays {
		if !slices.Contains(regions, relay.Region) {
			regions = append(regions, relay.Region)
		}
	}
	slices.Sort(regions)
	return regions
}

// splitRegion ranks a region's relays for a class by rendezvous hashing. The hubs are the first relay of selectStablePool
// and the next one on another machine. A region with at most hubCount relays has no edges.
func (t *Topology) splitRegion(id class.ID, region string) (hubs, edges []*Node) {
	compareRanks := func(a, b *Node) int {
		return cmp.Compare(hashPair(uint64(id), uint64(a.ID)), hashPair(uint64(id), uint64(b.ID)))
	}
	edges = filterNodes(getPointers(t.Relays), func(n *Node) bool { return n.Region == region })
	hubs = selectStablePool(edges)
	slices.SortFunc(hubs, compareRanks)
	if len(hubs) > hubCount {
		hubs = []*Node{hubs[0], hubs[max(1, slices.IndexFunc(hubs, func(n *Node) bool { return n.Machine != hubs[0].Machine }))]}
	}
	edges = slices.DeleteFunc(edges, func(n *Node) bool { return slices.Contains(hubs, n) })
	slices.SortFunc(edges, compareRanks)
	return hubs, edges
}

// selectStablePool returns the fixed ones of a region's relays, and as many of the oldest enrolled ones as complete hubCount. An
// enrolment therefore replaces no hub.
func selectStablePool(relays []*Node) []*Node {
	pool := filterNodes(relays, func(n *Node) bool { return !n.IsEnrolled })
	for _, relay := range relays {
		if relay.IsEnrolled && len(pool) < hubCount {
			pool = append(pool, relay)
		}
	}
	return pool
}

// getIndependentNodes returns the nodes that are least likely to fail together with any of references,
// in their original order.
func getIndependentNodes(nodes []*Node, references ...*Node) []*Node {
	nodes = filterNodes(nodes, func(n *Node) bool { return !slices.Contains(references, n) })
	for _, reference := range references {
		nodes = preferNodes(nodes, func(n *Node) bool { return n.Region != reference.Region })
	}
	for _, reference := range references {
		nodes = preferNodes(nodes, func(n *Node) bool { return n.Machine != reference.Machine })
	}
	return nodes
}

// preferNodes returns the nodes that match, or all nodes if none does.
func preferNodes(nodes []*Node, matches func(*Node) bool) []*Node {
	if preferred := filterNodes(nodes, matches); len(preferred) > 0 {
		return preferred
	}
	return nodes
}

func filterNodes(nodes []*Node, matches func(*Node) bool) []*Node {
	result := make([]*Node, 0, len(nodes))
	for _, node := range nodes {
		if matches(node) {
			result = append(result, node)
		}
	}
	return result
}

func getPointers(nodes []Node) []*Node {
	pointers := make([]*Node, len(nodes))
	for index := range nodes {
		pointers[index] = &nodes[index]
	}
	return pointers
}

// hashPair is the same in every process and version. For a fixed first it is a bijection of second,
// so rankings have no ties.
func hashPair(first, second uint64) uint64 { return mixBits(mixBits(first) + second) }

// mixBits is the SplitMix64 finalizer.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// ListCores returns the IDs of all cores.
func (t *Topology) ListCores() (ids []link.NodeID) {
	for index := range t.Cores {
		ids = append(ids, t.Cores[index].ID)
	}
	return ids
}
