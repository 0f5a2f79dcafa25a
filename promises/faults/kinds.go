package faults

import (
	"slices"
	"time"

	"zuhra.academy/classroom/promises/cluster"
	"zuhra.academy/classroom/promises/history"
)

// Every Raft group has all five floor nodes as replicas.
const (
	minorityCount = 2
	majorityCount = 3
)

// longStall is the longest stall that T29 names. Those of three nodes on one path can add up to more than a second.
const longStall = 400 * time.Millisecond

type kind struct {
	name   string
	impact history.Impact
	inject func(*injection)
}

var kinds = []kind{
	{"kill-relay", history.Tolerated, func(i *injection) { i.killSilently(i.pickNodes("relay", 1)) }},
	{"kill-core", history.Tolerated, func(i *injection) { i.killSilently(i.pickNodes("core", 1)) }},
	{"replace-core", history.Tolerated, func(i *injection) { i.killSilently(i.pickNodes("core", 1)); i.outlastTimeouts() }},
	{"kill-region", history.Tolerated, killRegion},
	{"pause-relay", history.Tolerated, func(i *injection) { i.pauseNodes(i.pickNodes("relay", 1)) }},
	{"pause-core", history.Tolerated, func(i *injection) { i.pauseNodes(i.pickNodes("core", 1)) }},
	{"pause-minority", history.Tolerated, func(i *injection) { i.pauseNodes(i.pickNodes("floor", minorityCount)) }},
	{"restart-core", history.Tolerated, func(i *injection) { i.restartNodes(i.pickNodes("core", 1)) }},
	{"drain", history.Tolerated, func(i *injection) { i.drainNodes(slices.Concat(i.pickNodes("core", 1), i.pickNodes("relay", 1))) }},
	{"empty-disks", history.Tolerated, eraseDisks},
	{"old-disks", history.Tolerated, revertDisks},
	{"erase-recorder", history.Tolerated, func(i *injection) { restartWithDisks(i, i.pickNodes("recorder", 1), i.cluster.EraseDisk) }},
	{"rotate-ticket-key", history.Tolerated, rotateTicketKey},
	{"isolate-region", history.Tolerated, func(i *injection) { _, inside, outside := i.pickRegion(); i.cutBothWays(inside, outside) }},
	{"cut-outbound", history.Tolerated, func(i *injection) { _, inside, outside := i.pickRegion(); i.cutOneWay(inside, outside) }},
	{"cut-inbound", history.Tolerated, func(i *injection) { _, inside, outside := i.pickRegion(); i.cutOneWay(outside, inside) }},
	{"cut-two-regions", history.Tolerated, cutTwoRegions},
	{"short-partitions", history.Tolerated, cutGatewaysBriefly},
	{"stall-minority-disks", history.Tolerated, func(i *injection) { i.stallDisks(i.pickNodes("floor", minorityCount)) }},
	{"cut-bucket", history.Tolerated, func(i *injection) {
		i.cutBothWays([]cluster.Host{cluster.Bucket}, i.cluster.ListHosts())
		i.outlastTimeouts()
	}},
	{"stall-majority-disks", history.NoQuorum, func(i *injection) { i.stallDisks(i.pickNodes("floor", majorityCount)) }},
	{"kill-majority", history.NoQuorum, func(i *injection) { i.killNodes(i.pickNodes("floor", majorityCount)) }},
	{"pause-majority", history.NoQuorum, func(i *injection) { i.pauseNodes(i.pickNodes("floor", majorityCount)) }},
	{"long-quorum-loss", history.NoQuorum, func(i *injection) {
		i.killSilently(i.pickNodes("floor", majorityCount))
		i.outlastTimeouts()
	}},
	{"restart-only-informed-core", history.AudioOnly, restartOnlyInformedCore},
	{"stale-majority", history.AudioOnly, formStaleMajority},
	{"flap-region", history.AudioOnly, func(i *injection) { _, inside, outside := i.pickRegion(); i.flapLinks(inside, outside) }},
	{"slow-cpus", history.AudioOnly, func(i *injection) { i.stallNodes(i.cluster.Nodes, 12*time.Millisecond, 20*time.Millisecond) }},
	{"stall-nodes", history.AudioOnly, func(i *injection) {
		nodes := slices.Concat(i.pickNodes("relay", 1), i.pickNodes("core", 1), i.pickNodes("floor", majorityCount))
		i.stallNodes(nodes, longStall, time.Second)
	}},
	{"split-teachers", history.AnyPath, splitTeachers},
	{"isolate-all-regions", history.AnyPath, isolateAllRegions},
	{"kill-most-media-nodes", history.AnyPath, killMostMediaNodes},
	{"full-restart", history.Outage, func(i *injection) { i.killNodes(i.cluster.Nodes) }},
	{"flap-students", history.Outage, func(i *injection) { i.flapLinks([]cluster.Host{cluster.LossyClients}, i.cluster.ListHosts()) }},
	{"stall-all-nodes", history.Outage, func(i *injection) { i.stallNodes(i.cluster.Nodes, longStall, time.Second) }},
	{"overlapping", history.Outage, overlapFaults},
}

func killRegion(i *injection) {
	index, _, _ := i.pickRegion()
	i.killSilently(i.cluster.SelectNodes(cluster.Regions[index]))
}

// rotateTicketKey runs all three steps while a core and a floor node are down. Those return with only the new key.
func rotateTicketKey(i *injection) {
	i.killSilently(slices.Concat(i.pickNodes("core", 1), i.pickNodes("floor", 1)))
	for _, step := range []string{"add", "use", "retire"} {
		// Clients need up to 3 s to renew their tickets.
		i.sleepBetween(3*time.Second, 5*time.Second)
		i.addError(i.cluster.RotateTicketKey(step))
	}
}

func cutTwoRegions(i *injection) {
	index, inside, _ := i.pickRegion()
	i.cutBothWays(inside, cluster.ListIDs(i.cluster.SelectNodes(cluster.Regions[(index+1)%len(cluster.Regions)])))
}

// cutGatewaysBriefly cuts the gateways off from each floor node in turn. TCP then delivers a write that has already been repeated.
func cutGatewaysBriefly(i *injection) {
	for _, replica := range cluster.ListIDs(i.pickNodes("floor", minorityCount+majorityCount)) {
		i.cuts = nil
		i.cutBothWays(cluster.ListIDs(i.cluster.SelectNodes("gateway")), []cluster.Host{replica})
		i.sleepBetween(800*time.Millisecond, 2*time.Second)
	}
	i.cluster.SetCuts(nil)
}

func isolateAllRegions(i *injection) {
	for _, region := range cluster.Regions[1:] {
		inside := cluster.ListIDs(i.cluster.SelectNodes(region))
		i.cutBothWays(inside, subtractHosts(cluster.ListIDs(i.cluster.Nodes), inside))
	}
	i.sleepBetween(3*time.Second, 5*time.Second)
}

// killMostMediaNodes leaves at least one core of each class, and two relays.
func killMostMediaNodes(i *injection) {
	i.killSilently(slices.Concat(i.pickNodes("core", 2), i.pickNodes("relay", 4)))
	i.sleepBetween(3*time.Second, 5*time.Second)
}

func eraseDisks(i *injection) {
	restartWithDisks(i, i.pickNodes("floor", minorityCount), i.cluster.EraseDisk)
}

func revertDisks(i *injection) {
	nodes := i.pickNodes("floor", minorityCount)
	restartWithDisks(i, nodes, i.cluster.CopyDisk)
	i.sleepBetween(3*time.Second, 5*time.Second)
	restartWithDisks(i, nodes, i.cluster.RevertDisk)
}

func restartWithDisks(i *injection, nodes []cluster.Node, changeDisk func(cluster.Node) error) {
	i.killNodes(nodes)
	for _, node := range nodes {
		i.addError(changeDisk(node))
	}
	i.addError(i.cluster.StartNodes(nodes))
}

// formStaleMajority lets three replicas acknowledge writes, erases one of them and kills the other two. The three replicas
// that then run all lack those writes, and lose them if the erased one votes.
func formStaleMajority(i *injection) {
	replicas := i.pickNodes("floor", minorityCount+majorityCount)
	behind, erased, current := replicas[:2], replicas[2:3], replicas[3:]
	i.cutBothWays(cluster.ListIDs(behind), cluster.ListIDs(i.cluster.Nodes))
	i.sleepBetween(2*time.Second, 3*time.Second)
	i.killNodes(current)
	restartWithDisks(i, erased, i.cluster.EraseDisk)
	i.cluster.SetCuts(nil)
}

// restartOnlyInformedCore lets one core alone receive events, and restarts it while no core reaches floor control.
func restartOnlyInformedCore(i *injection) {
	informed, replicas := i.pickNodes("core", 1), cluster.ListIDs(i.cluster.SelectNodes("floor"))
	i.cutBothWays(subtractHosts(cluster.ListIDs(i.cluster.SelectNodes("core")), cluster.ListIDs(informed)), replicas)
	i.sleepBetween(2*time.Second, 4*time.Second)
	i.cutBothWays(cluster.ListIDs(informed), replicas)
	i.restartNodes(informed)
}

// splitTeachers isolates a region together with its teachers, so that a second session can start on the other side.
// Students reach both sides.
func splitTeachers(i *injection) {
	index, inside, outside := i.pickRegion()
	for other := range cluster.Regions {
		if other != index {
			outside = append(outside, cluster.FirstTeachers+cluster.Host(other))
		}
	}
	i.cutBothWays(append(inside, cluster.FirstTeachers+cluster.Host(index)), outside)
	i.sleepBetween(3*time.Second, 5*time.Second)
}

func overlapFaults(i *injection) {
	roles := []string{"core", "core", "floor", "floor", "relay", "gateway"}
	cutOutbound := func(nodes []cluster.Node) { i.cutOneWay(cluster.ListIDs(nodes), cluster.ListIDs(i.cluster.Nodes)) }
	cutInbound := func(nodes []cluster.Node) { i.cutOneWay(cluster.ListIDs(i.cluster.Nodes), cluster.ListIDs(nodes)) }
	steps := []func([]cluster.Node){i.killNodes, i.restartNodes, i.pauseNodes, cutOutbound, cutInbound}
	for range 8 {
		steps[i.random.IntN(len(steps))](i.pickNodes(roles[i.random.IntN(len(roles))], 1))
		i.sleepBetween(0, time.Second)
	}
}
