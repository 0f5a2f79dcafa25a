package node

import (
	"context"
	"hash/crc32"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/gateway"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/relay"
	"zuhra.academy/classroom/internal/stream/congestion"
)

// utilizationWeight averages a relay's utilization over about two seconds, one keyframe interval.
const utilizationWeight = 0.125

// propagationDelay lets a change of the membership pass from the directory to every gateway, and from those to every node.
const propagationDelay = 5 * membership.SyncInterval / 2

// repeatUntilDone calls action at once, and again after the interval that it returns, until ctx is canceled.
func repeatUntilDone(ctx context.Context, action func() time.Duration) error {
	for {
		select {
		case <-time.After(action()):
		case <-ctx.Done():
			return nil
		}
	}
}

func (p *process) getEgressLimit() congestion.Rate {
	return congestion.Rate(p.self.EgressMbps) * 1000 * congestion.Kbps
}

// reportLoad sends the relay's load to its gateways. The counts come from the workers' event loops, so
// a relay with a stuck worker stops reporting and gets no new viewers.
func (p *process) reportLoad(ctx context.Context, media *mediaServer[relay.Stats]) error {
	var (
		busyMicroseconds, sentBytes uint64
		timeShare, egressShare      float64
	)
	if p.enrolled != nil {
		// Reports attract viewers, whom the relay cannot serve until its parents have learned of it.
		sleepUnlessCanceled(ctx, time.Until(p.enrolled.enrolledAt.Add(propagationDelay)))
	}
	port, sampledAt := p.mesh.GetPort(0), time.Now()
	return repeatUntilDone(ctx, func() time.Duration {
		workers, err := media.getMachineStats(ctx)
		if err != nil {
			return placement.ReportInterval
		}
		busyTotal, sentTotal := media.server.GetStats().BusyMicroseconds, uint64(0)
		for index := range workers {
			sentTotal += workers[index].SentBytes
		}
		seconds := max(time.Since(sampledAt), placement.ReportInterval).Seconds()
		timeShare += (float64(busyTotal-busyMicroseconds)/1e6/seconds/float64(len(workers)) - timeShare) * utilizationWeight
		if limit := p.getEgressLimit(); limit > 0 {
			egressShare += (float64(sentTotal-sentBytes)/seconds/float64(limit) - egressShare) * utilizationWeight
		}
		busyMicroseconds, sentBytes, sampledAt = busyTotal, sentTotal, time.Now()
		report := placement.Report{Relay: p.self.ID, Load: relay.GetLoad(workers)}
		report.Utilization, report.IsDraining = max(timeShare, egressShare), p.queries.isDraining.Load()
		current := p.settings.Load()
		for _, target := range selectReportTargets(current.gateways, p.self) {
			port.Send(link.Address{Node: target, Port: loadReportPort}, placement.AppendReports(nil, report))
		}
		if report.ViewerCount+report.StandbyCount == 0 {
			return placement.IdleReportInterval
		}
		for _, floor := range current.floors {
			p.mesh.KeepConnected(floor.ID)
		}
		return placement.ReportInterval
	})
}

// selectReportTargets returns two gateways of the relay's region, and one outside it, which passes on the
// load when those are down. More gateways thus cost a relay nothing, and each hears fewer relays.
func selectReportTargets(gateways []*config.Node, relay *config.Node) (targets []link.NodeID) {
	for side, count := range []int{2, 1} {
		candidates := slices.DeleteFunc(slices.Clone(gateways), func(n *config.Node) bool {
			return (n.Region == relay.Region) != (side == 0)
		})
		// A region's IDs can share a factor with the number of candidates.
		start := int(crc32.ChecksumIEEE([]byte(relay.Name)) >> 1)
		for offset := range min(count, len(candidates)) {
			targets = append(targets, candidates[(start+offset)%len(candidates)].ID)
		}
	}
	return targets
}

// sendLoadSummaries tells the other gateways what this one hears from relays.
func (p *process) sendLoadSummaries(ctx context.Context, server *gateway.Gateway) error {
	port := p.mesh.GetPort(loadReportPort)
	return repeatUntilDone(ctx, func() time.Duration {
		summary := placement.AppendReports(nil, server.Fleet.TakeLoadSummary()...)
		for _, other := range p.settings.Load().gateways {
			if other.ID != p.self.ID && len(summary) > 0 {
				port.Send(link.Address{Node: other.ID, Port: loadReportPort}, slices.Clone(summary))
			}
		}
		return placement.ReportInterval
	})
}
