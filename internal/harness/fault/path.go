package fault

import (
	"slices"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/scenario"
)

// pathFault is a partition or an impairment in force.
type pathFault struct{ occurrence }

func (p *pathFault) isOutbound() bool { return p.Direction != scenario.DirectionInbound }
func (p *pathFault) isInbound() bool  { return p.Direction != scenario.DirectionOutbound }

func (p *pathFault) coversPath(from, to *node) bool {
	return p.isOutbound() && slices.Contains(p.targets, from) && slices.Contains(p.peers, to) ||
		p.isInbound() && slices.Contains(p.peers, from) && slices.Contains(p.targets, to)
}

func (in *Injector) startPathFault(o occurrence) error {
	p := &pathFault{o}
	in.pathFaults = append(in.pathFaults, p)
	in.cluster.Schedule(in.cluster.GetTime()+o.Duration.Min, func() error {
		in.pathFaults = slices.DeleteFunc(in.pathFaults, func(other *pathFault) bool { return other == p })
		in.endOccurrence(o)
		return in.updatePaths(p)
	})
	return in.updatePaths(p)
}

// updatePaths recomputes the paths that changed touches from all faults in force, because they may overlap.
func (in *Injector) updatePaths(changed *pathFault) error {
	for _, target := range changed.targets {
		for _, peer := range changed.peers {
			in.cluster.SetPath(target.ID, peer.ID, in.computeParams(target, peer))
			in.cluster.SetPath(peer.ID, target.ID, in.computeParams(peer, target))
		}
		if changed.cutsClients() {
			if err := in.updateClientCut(target); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *occurrence) cutsClients() bool {
	return o.Cut == scenario.CutClients || o.Cut == scenario.CutAll
}

// getClientLoss returns the share of the packets between the fault's targets and clients that it drops.
func (o *occurrence) getClientLoss() float64 {
	if o.Action == scenario.ActionPartition {
		return 1
	}
	return *o.Link.LossRate
}

func (in *Injector) updateClientCut(n *node) error {
	findLosses := func(matches func(*pathFault) bool) (outboundLoss, inboundLoss float64) {
		for _, p := range in.pathFaults {
			if !p.cutsClients() || !slices.Contains(p.targets, n) || !matches(p) {
				continue
			}
			if p.isOutbound() {
				outboundLoss = max(outboundLoss, p.getClientLoss())
			}
			if p.isInbound() {
				inboundLoss = max(inboundLoss, p.getClientLoss())
			}
		}
		return outboundLoss, inboundLoss
	}
	if cutter, canCut := in.cluster.(RegionCutter); canCut {
		for index, region := range in.plan.Scenario.Cluster.Regions {
			outboundLoss, inboundLoss := findLosses(func(p *pathFault) bool { return slices.Contains(p.ClientRegions, region) })
			cutter.SetRegionCut(n.ID, index, outboundLoss > 0, inboundLoss > 0)
		}
	}
	outboundLoss, inboundLoss := findLosses(func(p *pathFault) bool { return len(p.ClientRegions) == 0 })
	return in.cluster.SetClientLoss(n.ID, outboundLoss, inboundLoss)
}

func (in *Injector) computeParams(from, to *node) netem.Params {
	params := netem.Params{Delay: in.layout.LocalDelay}
	if from.Region != to.Region {
		params.Delay = in.plan.GetRoundTrip(from.Region, to.Region) / 2
	}
	for _, p := range in.pathFaults {
		if p.coversPath(from, to) {
			p.Link.ApplyTo(&params)
			params.Outage = params.Outage || p.Action == scenario.ActionPartition
		}
	}
	return params
}
