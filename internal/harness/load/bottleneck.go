package load

import (
	"fmt"
	"net/netip"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/netem/impair"
)

// prepareBottlenecks sets g.egresses. A bottleneck is a queue in the generator's memory, so one process must run all clients.
func (g *generator) prepareBottlenecks(population *actor.Population) error {
	if len(g.plan.Scenario.Bottlenecks) > 0 && len(g.clients) < len(g.plan.Clients) {
		return fmt.Errorf("a scenario with bottlenecks needs a single generator process, but %s runs %d of the %d clients",
			g.options.Name, len(g.clients), len(g.plan.Clients))
	}
	g.egresses = map[netip.AddrPort]*netem.Bottleneck{}
	for _, node := range g.cluster.Nodes {
		if egress, includesNodes := population.GetEgress(node.ID); includesNodes {
			return fmt.Errorf("the bottleneck of %s has includes_nodes, which only the simulator supports", node.Name)
		} else if egress != nil {
			g.egresses[node.GetPublicMediaAddress()] = egress
		}
	}
	return nil
}

// applyEgresses makes the packets that access receives pass the cap of the node that sent them.
func (g *generator) applyEgresses(access *impair.Access, clientLink *netem.Link) {
	if len(g.egresses) > 0 {
		access.GetDown = func(remote netip.AddrPort) impair.Direction {
			return netem.Route{Egress: g.egresses[remote], Path: &clientLink.Down}
		}
	}
}
