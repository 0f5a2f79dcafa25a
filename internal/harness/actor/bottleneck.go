package actor

import (
	"slices"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

// maxOfferedLoad is T27's limit on the bytes offered to a bottleneck, relative to those that it can pass.
const maxOfferedLoad = 1.1

// sharedQueues holds both directions of one of the scenario's bottlenecks.
type sharedQueues struct{ down, up *netem.Bottleneck }

// BottleneckLoad holds the IP bytes that the servers offered to a bottleneck while T27 applied, and those that it could pass.
type BottleneckLoad struct {
	OfferedBytes  uint64 `json:"offered_bytes"`
	CapacityBytes uint64 `json:"capacity_bytes"`
}

func newSharedQueues(plan *scenario.Plan) []sharedQueues {
	queues := make([]sharedQueues, len(plan.Scenario.Bottlenecks))
	for index := range queues {
		queues[index].down, queues[index].up = plan.Scenario.Bottlenecks[index].NewQueues(plan)
	}
	return queues
}

// GetEgress returns the cap on what the node id sends to clients, or nil, and whether it covers other nodes too. The driver applies it
// with a netem.Route.
func (p *Population) GetEgress(id link.NodeID) (egress *netem.Bottleneck, includesNodes bool) {
	for index := range p.plan.Scenario.Bottlenecks {
		if p.plan.HasNode(id) && p.plan.Scenario.Bottlenecks[index].Node == p.plan.Nodes[id-1].Name {
			return p.queues[index].down, p.plan.Scenario.Bottlenecks[index].IncludesNodes
		}
	}
	return nil, false
}

// applyBottlenecks puts the actor's link behind its shared line, and tells the recorder when T27 applies.
func (a *Actor) applyBottlenecks() {
	p := a.group.population
	if index := p.plan.FindSharedLine(a.client); index >= 0 {
		a.link.Down.SetBottleneck(p.queues[index].down)
		a.link.Up.SetBottleneck(p.queues[index].up)
	}
	for index := range p.plan.Scenario.Bottlenecks {
		if b := &p.plan.Scenario.Bottlenecks[index]; b.IsBefore(a.client) {
			start, end := b.GetCheckedInterval(p.plan.Scenario)
			a.recorder.AddBottleneck(toTrueTime(start), toTrueTime(end))
			a.hasBottleneck = true
		}
	}
}

func (p *Population) getBottleneckLoads() []BottleneckLoad {
	loads := make([]BottleneckLoad, len(p.queues))
	for index, queues := range p.queues {
		loads[index].OfferedBytes, loads[index].CapacityBytes = queues.down.GetLoad()
	}
	return loads
}

func (c *Counters) addBottleneckLoads(loads []BottleneckLoad) {
	for index, load := range loads {
		if index == len(c.Bottlenecks) {
			c.Bottlenecks = append(c.Bottlenecks, BottleneckLoad{})
		}
		c.Bottlenecks[index].OfferedBytes += load.OfferedBytes
		c.Bottlenecks[index].CapacityBytes += load.CapacityBytes
	}
}

// checkBottlenecks returns a row of the offered load for each bottleneck that has a cap.
func (c *Counters) checkBottlenecks(s *scenario.Scenario) (checks []check.Check) {
	for index, load := range c.Bottlenecks {
		if load.CapacityBytes == 0 {
			continue
		}
		row := check.NewBoundCheck(check.Check{
			Target: check.BottleneckTarget, Metric: "offered_load", Scope: s.Bottlenecks[index].Name, Comparison: "<=", Unit: "x",
			Value: float64(load.OfferedBytes) / float64(load.CapacityBytes), Limit: maxOfferedLoad, SampleCount: load.CapacityBytes,
		})
		row.Enforced = slices.ContainsFunc(s.Checks.Enforce, func(rule check.Rule) bool { return rule.Target == check.BottleneckTarget })
		checks = append(checks, row)
	}
	return checks
}
