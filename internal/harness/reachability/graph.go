// Package reachability is the oracle of T19. It computes from a scenario's faults alone, never from what the
// product did, whether a path from the teacher to a viewer was alive. Its times are those of the scenario.
package reachability

import (
	"math"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

const (
	// maxHopCount is the number of links between nodes that a path may have.
	maxHopCount = 3
	// killDuration is the time for which a kill counts as a fault in force.
	killDuration = 10 * time.Second
	// Never is the end of an outage that lasts.
	Never = time.Duration(math.MaxInt64)
)

// Outage is what one fault removes from the paths, from Start until End. A path needs both directions of each
// link, so an outage has no direction. One that removes nothing is still a disturbance.
type Outage struct {
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	Nodes []link.NodeID `json:"nodes"`
	// Nodes forward nothing if IsDown. They lose their links to Peers, and with CutsClients those to the clients
	// of ClientRegions, by default all.
	IsDown        bool          `json:"is_down"`
	Peers         []link.NodeID `json:"peers"`
	CutsClients   bool          `json:"cuts_clients"`
	ClientRegions []string      `json:"client_regions"`
	// StepsClock is set for a forward step, which the class clock follows.
	StepsClock bool `json:"steps_clock"`
	// ForcedExit is when draining nodes exit although children depend on them, which is a kill. It is 0 for other faults.
	ForcedExit time.Duration `json:"forced_exit"`
}

func (o *Outage) cutsClientsOf(region string) bool {
	return o.CutsClients && (len(o.ClientRegions) == 0 || slices.Contains(o.ClientRegions, region))
}

// endpoints are the ends of a path. The regions are indexes in Cluster.Regions.
type endpoints struct {
	cores                       link.Cores
	teacherRegion, viewerRegion int
}

// coreChange gives a class's cores from the time at.
type coreChange struct {
	at    time.Duration
	cores link.Cores
}

// query stands for all intervals that start and end between the same elements of Graph.changeTimes.
type query struct {
	endpoints
	firstIndex, lastIndex int
}

// Graph is the history of the links between a plan's nodes. It is not safe for concurrent use.
type Graph struct {
	plan    *scenario.Plan
	outages []Outage
	// changeTimes holds the starts and ends of the outages, and disturbances the times of all changes for the worse.
	changeTimes, disturbances []time.Duration
	// faults also covers floor nodes and gateways. All lists are sorted.
	faults intervals
	// coreChanges and teachers are indexed like Plan.Classes. The latter has an element for each session.
	coreChanges [][]coreChange
	teachers    [][]*Viewer
	fleet       []scenario.FleetStep
	// reachable caches findReachableNodes.
	reachable map[query][]bool
}

// NewGraph returns a graph in which only the nodes that a fault will add are down.
func NewGraph(plan *scenario.Plan) *Graph {
	g := &Graph{
		plan: plan, reachable: map[query][]bool{},
		coreChanges: make([][]coreChange, len(plan.Classes)), teachers: make([][]*Viewer, len(plan.Classes)),
	}
	for _, node := range plan.Nodes {
		if node.AddedBy != 0 {
			g.outages = append(g.outages, Outage{End: Never, Nodes: []link.NodeID{node.ID}, IsDown: true})
		}
	}
	return g
}

func insertTime(times []time.Duration, at time.Duration) []time.Duration {
	index, _ := slices.BinarySearch(times, at)
	return slices.Insert(times, index, at)
}

// countTimesUntil returns the number of sorted times that are at most at.
func countTimesUntil(times []time.Duration, at time.Duration) int {
	count, _ := slices.BinarySearch(times, at+1)
	return count
}

// AddOutage records a fault at its start. One that hits neither a core nor a relay has no effect on any path.
func (g *Graph) AddOutage(outage Outage) {
	hitsRole := func(roles ...scenario.NodeRole) bool {
		return slices.ContainsFunc(outage.Nodes, func(id link.NodeID) bool { return slices.Contains(roles, g.plan.Nodes[id-1].Role) })
	}
	end := outage.End
	if end == Never {
		end = outage.Start + killDuration
	}
	g.faults.addInterval(outage.Start, end)
	if !hitsRole(scenario.RoleCore, scenario.RoleRelay) {
		return
	}
	g.outages = append(g.outages, outage)
	g.changeTimes = insertTime(insertTime(g.changeTimes, outage.Start), outage.End)
	g.disturbances = insertTime(g.disturbances, outage.Start)
	if outage.ForcedExit != 0 {
		g.disturbances = insertTime(g.disturbances, outage.ForcedExit)
	}
	clear(g.reachable)
}

// AddNodes records that a fault has started nodes for the first time.
func (g *Graph) AddNodes(at time.Duration, nodes []link.NodeID) {
	for index := range g.outages {
		if o := &g.outages[index]; o.Start == 0 && o.End == Never && slices.Contains(nodes, o.Nodes[0]) {
			o.End = at
		}
	}
	g.changeTimes = insertTime(g.changeTimes, at)
	clear(g.reachable)
}

// ChangeCores records that the directory has given a class other cores. Calls are in order of time.
func (g *Graph) ChangeCores(at time.Duration, classIndex int, cores link.Cores) {
	g.coreChanges[classIndex] = append(g.coreChanges[classIndex], coreChange{at, cores})
}

// getLastingCores returns the cores that the class had from start to end, with 0 in the other positions.
// joinCores are those before any change.
func (g *Graph) getLastingCores(classIndex int, joinCores link.Cores, start, end time.Duration) link.Cores {
	lasting := joinCores
	for _, change := range g.coreChanges[classIndex] {
		if change.at <= start {
			lasting = change.cores
		} else if change.at <= end {
			for position, core := range lasting {
				if !slices.Contains(change.cores[:], core) {
					lasting[position] = 0
				}
			}
		}
	}
	return lasting
}

func containsTimeBetween(times []time.Duration, start, end time.Duration) bool {
	return countTimesUntil(times, start-1) != countTimesUntil(times, end)
}

// intervals holds the starts and the ends of intervals, each sorted by itself.
type intervals struct{ starts, ends []time.Duration }

func (i *intervals) addInterval(start, end time.Duration) {
	i.starts, i.ends = insertTime(i.starts, start), insertTime(i.ends, end)
}

func (i *intervals) overlapsInterval(start, end time.Duration) bool {
	return countTimesUntil(i.starts, end) > countTimesUntil(i.ends, start)
}

// getReachableNodes reports, by ID, which nodes could pass the teacher's audio to a client from start to end.
func (g *Graph) getReachableNodes(ends endpoints, start, end time.Duration) []bool {
	key := query{ends, countTimesUntil(g.changeTimes, start), countTimesUntil(g.changeTimes, end)}
	reachable, isCached := g.reachable[key]
	if !isCached {
		reachable = g.findReachableNodes(ends, slices.DeleteFunc(slices.Clone(g.outages), func(o Outage) bool {
			return o.End <= start || o.Start > end
		}))
		g.reachable[key] = reachable
	}
	return reachable
}

// findReachableNodes is a breadth-first search over the class's cores and all relays, without any of outages.
func (g *Graph) findReachableNodes(ends endpoints, outages []Outage) []bool {
	cores, regions, isVisited := ends.cores, g.plan.Scenario.Cluster.Regions, make([]bool, len(g.plan.Nodes)+1)
	isDown := g.markNodes(outages, func(o *Outage) bool { return o.IsDown })
	isCutFromTeacher := g.markNodes(outages, func(o *Outage) bool { return o.cutsClientsOf(regions[ends.teacherRegion]) })
	var frontier []link.NodeID
	for _, core := range cores {
		if core != 0 && !isDown[core] && !isCutFromTeacher[core] {
			frontier, isVisited[core] = append(frontier, core), true
		}
	}
	for range maxHopCount {
		previous := frontier
		frontier = nil
		for _, node := range g.plan.Nodes {
			canForward := !isDown[node.ID] && (node.Role == scenario.RoleRelay || slices.Contains(cores[:], node.ID))
			isLinked := func(from link.NodeID) bool { return !isLinkCut(outages, from, node.ID) }
			if canForward && !isVisited[node.ID] && slices.ContainsFunc(previous, isLinked) {
				frontier, isVisited[node.ID] = append(frontier, node.ID), true
			}
		}
	}
	for id, isCut := range g.markNodes(outages, func(o *Outage) bool { return o.cutsClientsOf(regions[ends.viewerRegion]) }) {
		isVisited[id] = isVisited[id] && !isCut
	}
	return isVisited
}

// markNodes reports, by ID, which nodes are in an outage that matches.
func (g *Graph) markNodes(outages []Outage, matches func(*Outage) bool) []bool {
	isMarked := make([]bool, len(g.plan.Nodes)+1)
	for index := range outages {
		for _, id := range outages[index].Nodes {
			isMarked[id] = isMarked[id] || matches(&outages[index])
		}
	}
	return isMarked
}

func isLinkCut(outages []Outage, a, b link.NodeID) bool {
	return slices.ContainsFunc(outages, func(o Outage) bool {
		return slices.Contains(o.Nodes, a) && slices.Contains(o.Peers, b) || slices.Contains(o.Nodes, b) && slices.Contains(o.Peers, a)
	})
}
