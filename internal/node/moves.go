package node

import (
	"context"
	"time"

	"zuhra.academy/classroom/internal/membership"
	"zuhra.academy/classroom/internal/relay"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// EvacuationTimeout bounds the time in which an enrolled relay moves its viewers by the gateways' plans, before its drain.
	EvacuationTimeout = 20 * time.Second
	// planTimeout ends an evacuation for which no gateway names a target.
	planTimeout = 3 * membership.SyncInterval
)

// applyMovePlans gives each worker of a relay an equal part of every plan.
func (p *process) applyMovePlans(ctx context.Context, media *mediaServer[relay.Stats]) error {
	for workerIndex := 0; ; {
		select {
		case <-ctx.Done():
			return nil
		case targets := <-p.sync.movePlans:
			p.sync.plannedAt.Store(new(time.Now()))
			parts := make([][]wire.Endpoint, len(media.machines))
			for _, target := range targets {
				if endpoint := p.getEndpoint(target); endpoint.Address != "" {
					workerIndex = (workerIndex + 1) % len(parts)
					parts[workerIndex] = append(parts[workerIndex], endpoint)
				}
			}
			for index, part := range parts {
				if worker := media.machines[index].(*relay.Worker); len(part) > 0 {
					// If the worker's queue is full, the next plan makes up for it.
					media.server.GetEndpoint(index).Post(func(now timeline.Instant) { worker.MoveViewers(now, part) })
				}
			}
		}
	}
}

// evacuateViewers precedes the drain of an enrolled relay. A drain sends viewers to their standbys, but when a fleet stops, those are
// leaving too. So the relay first reports that it drains only to the gateways, whose plans then name the relays that stay.
func (p *process) evacuateViewers(ctx context.Context, media *mediaServer[relay.Stats]) {
	ctx, cancel := context.WithTimeout(ctx, EvacuationTimeout)
	defer cancel()
	startedAt := time.Now()
	p.sync.plannedAt.Store(&startedAt)
	for ; time.Since(*p.sync.plannedAt.Load()) < planTimeout; time.Sleep(drainPollInterval) {
		// Viewers who were sent here before the gateways learned of the drain are still arriving.
		workers, err := media.getMachineStats(ctx)
		if err != nil || ctx.Err() != nil || relay.GetLoad(workers).ViewerCount == 0 && time.Since(startedAt) > propagationDelay {
			return
		}
	}
}
