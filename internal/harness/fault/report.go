package fault

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/reachability"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

const (
	// baselineDuration and siblingDuration are the times before and after a relay's fault over which
	// the other relays are measured.
	baselineDuration = 3 * time.Second
	siblingDuration  = 3 * time.Second
)

// Sibling describes a surviving relay around the fault of another.
type Sibling struct {
	Name          string `json:"name"`
	ViewersBefore int    `json:"viewers_before"`
	AddedViewers  int    `json:"added_viewers"`
	// CoresBefore and CoresAfter are CPU time per second. They are 0 in the simulator.
	CoresBefore float64 `json:"cores_before"`
	CoresAfter  float64 `json:"cores_after"`
}

// String describes the fault in one line, and each sibling in another.
func (r *Record) String() string {
	if r.Skipped != "" {
		return fmt.Sprintf("%s: skipped, because %s", r.Name, r.Skipped)
	}
	lines := []string{r.Name}
	for _, s := range r.Siblings {
		line := fmt.Sprintf("  %s: %d viewers, %+d after %v", s.Name, s.ViewersBefore, s.AddedViewers, siblingDuration)
		if s.CoresBefore+s.CoresAfter > 0 {
			line += fmt.Sprintf("; %.2f cores before, %.2f after", s.CoresBefore, s.CoresAfter)
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}

type reading struct {
	at time.Duration
	NodeStatus
}

func (in *Injector) takeReading(n *node) reading {
	return reading{NodeStatus: in.readStatus(n), at: in.cluster.GetTime()}
}

func (r reading) getCoresSince(earlier reading) float64 {
	if r.at <= earlier.at || r.CPUSeconds < earlier.CPUSeconds {
		return 0
	}
	return (r.CPUSeconds - earlier.CPUSeconds) / (r.at - earlier.at).Seconds()
}

func (n *node) isRunningRelay() bool {
	return n.Role == scenario.RoleRelay && !n.isDown && !n.isStalled
}

func (in *Injector) readBaselines() {
	for _, n := range in.filterNodes((*node).isRunningRelay) {
		n.baselines = append(n.baselines, in.takeReading(n))
	}
}

// measureSiblings reads the other relays before a fault that takes relays out, and again after it.
func (in *Injector) measureSiblings(o *occurrence, record *Record) {
	if !o.interruptsService() || !slices.ContainsFunc(o.targets, (*node).isRunningRelay) {
		return
	}
	// One time for all, because a cluster of real processes reads every node for each time.
	readAt := in.cluster.GetTime() + siblingDuration
	for _, n := range in.filterNodes(func(n *node) bool { return n.isRunningRelay() && !slices.Contains(o.targets, n) }) {
		before := in.takeReading(n)
		n.viewersAtLastFault = before.ViewerCount
		sibling := Sibling{Name: n.Name, ViewersBefore: before.ViewerCount}
		for _, baseline := range n.baselines {
			if before.at-baseline.at >= baselineDuration/2 { // CPU time is counted in ticks of 10 ms.
				sibling.CoresBefore = before.getCoresSince(baseline)
			}
		}
		in.cluster.Schedule(readAt, func() error {
			if n.isRunningRelay() {
				after := in.takeReading(n)
				sibling.AddedViewers, sibling.CoresAfter = after.ViewerCount-before.ViewerCount, after.getCoresSince(before)
				record.Siblings = append(record.Siblings, sibling)
			}
			return nil
		})
	}
}

func (o *occurrence) interruptsService() bool {
	return slices.Contains([]scenario.Action{
		scenario.ActionKill, scenario.ActionPause, scenario.ActionRestart, scenario.ActionDrain, scenario.ActionPartition,
	}, o.Action)
}

// preventsVoting excludes a partition from some peers only, after which a quorum may remain.
func (o *occurrence) preventsVoting() bool {
	if o.Action == scenario.ActionPartition {
		return o.Peers == nil && o.Cut != scenario.CutClients
	}
	return o.interruptsService()
}

// mayKeepQuorum reports whether the fault's own targets may go on serving shard: draining replicas, or a
// majority that is cut off together with a node which takes requests.
func (o *occurrence) mayKeepQuorum(shard []link.NodeID) bool {
	replicaCount, takesRequests := 0, false
	for _, n := range o.targets {
		if slices.Contains(shard, n.ID) {
			replicaCount++
		}
		takesRequests = takesRequests || n.Role == scenario.RoleCore || n.Role == scenario.RoleRelay
	}
	return o.Action == scenario.ActionDrain || o.Action == scenario.ActionPartition && takesRequests && 2*replicaCount > len(shard)
}

// classifyOccurrence says which of T11 to T15 the fault tests in each class.
func (in *Injector) classifyOccurrence(o *occurrence, record *Record) *actor.Fault {
	now := in.cluster.GetTime()
	end := now + o.Duration.Min
	if o.Action == scenario.ActionKill {
		end = reachability.Never
	}
	var ledShards []int
	for _, n := range o.targets {
		if n.Role == scenario.RoleFloor && o.preventsVoting() {
			ledShards = append(ledShards, in.readStatus(n).LedShards...)
			if !slices.ContainsFunc(in.layout.Shards, o.mayKeepQuorum) {
				n.unavailableUntil = max(n.unavailableUntil, end)
			}
		} else if o.Action == scenario.ActionSlowDisk || o.Action == scenario.ActionFullDisk {
			ledShards = append(ledShards, in.readStatus(n).LedShards...)
		}
	}
	fault := &actor.Fault{Name: record.Name, At: now, Nodes: record.Nodes, Classes: make([]actor.ClassFault, len(in.layout.Routes))}
	fault.Outage = describeOutage(o, record.Nodes, now, end)
	fault.AddsNodes, fault.IsSlowdown = o.Action == scenario.ActionAdd, o.IsSlowdown()
	fault.GrayFailure = o.classifyGrayFailure()
	for index, route := range in.layout.Routes {
		switch c := &fault.Classes[index]; o.Check {
		case "":
			*c = in.classifyForQuorum(o, int(route.Shard), ledShards)
			c.Targets = append(c.Targets, in.listMediaTargets(o, route)...)
		case "T12":
			c.QuorumReturnsAt = end
		default:
			c.Targets = []string{o.Check}
		}
	}
	return fault
}

// classifyForQuorum says whether the fault takes the shard's quorum (T12), or else hits its leader (T11).
func (in *Injector) classifyForQuorum(o *occurrence, shard int, ledShards []int) actor.ClassFault {
	now, returnsAt := in.cluster.GetTime(), in.findQuorumTime(shard)
	hitsShard := slices.ContainsFunc(o.targets, func(n *node) bool { return slices.Contains(in.layout.Shards[shard], n.ID) })
	switch {
	case returnsAt > now && hitsShard && o.preventsVoting():
		return actor.ClassFault{QuorumReturnsAt: returnsAt}
	case returnsAt <= now && slices.Contains(ledShards, shard):
		return actor.ClassFault{Targets: []string{"T11"}}
	}
	return actor.ClassFault{}
}

// classifyGrayFailure returns the kind of T29 that the fault tests, or an empty string.
func (o *occurrence) classifyGrayFailure() check.GrayFailure {
	switch isImpairment := o.Action == scenario.ActionImpair; {
	case isImpairment && o.Cut == scenario.CutAll && slices.ContainsFunc(o.targets, (*node).isRunningRelay):
		return check.LossyRelay
	case isImpairment && o.Link.BitsPerSecond != nil:
		return check.NarrowLink
	case o.Action == scenario.ActionStall:
		return check.NodeStalls
	}
	return ""
}

// listMediaTargets returns those of T13 and T15 that the fault tests in the class with route.
func (in *Injector) listMediaTargets(o *occurrence, route link.ClassRoute) (targets []string) {
	if !o.interruptsService() {
		return nil
	}
	if slices.ContainsFunc(o.targets, func(n *node) bool { return n.Role == scenario.RoleRelay }) {
		targets = append(targets, "T13")
	}
	if o.Action == scenario.ActionDrain || slices.ContainsFunc(o.targets, func(n *node) bool {
		return n.Role == scenario.RoleCore || n.Role == scenario.RoleGateway || in.getTier(n, route) == scenario.TierHub
	}) {
		targets = append(targets, "T15")
	}
	return targets
}

// describeOutage returns what o takes from the paths of T19, from start until end.
func describeOutage(o *occurrence, nodes []link.NodeID, start, end time.Duration) reachability.Outage {
	outage := reachability.Outage{Start: start, End: end, Nodes: nodes, IsDown: o.interruptsService() && !o.IsPathFault()}
	outage.StepsClock = o.Step > 0
	if o.Action == scenario.ActionDrain {
		outage.End, outage.ForcedExit = end+DrainTimeout, start+DrainTimeout
	}
	if o.Action == scenario.ActionPartition || !reachability.IsBackboneAlive(&o.Link) {
		for _, peer := range o.peers {
			outage.Peers = append(outage.Peers, peer.ID)
		}
		outage.CutsClients, outage.ClientRegions = o.cutsClients(), o.ClientRegions
	}
	return outage
}

// findQuorumTime returns the time from which a majority of the shard's replicas is available.
func (in *Injector) findQuorumTime(shard int) time.Duration {
	var times []time.Duration
	for _, id := range in.layout.Shards[shard] {
		times = append(times, in.nodes[id-1].unavailableUntil)
	}
	slices.Sort(times)
	return times[len(times)/2]
}
