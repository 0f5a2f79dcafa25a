package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// DrainTimeout bounds the wait for children to move. One that has nowhere to go never does.
	DrainTimeout      = 8 * time.Second
	drainPollInterval = 100 * time.Millisecond
	// drainLinger lets the last repairs and answers reach children that have moved.
	drainLinger = 300 * time.Millisecond
	// lastReportTimeout bounds the wait for the commit of the visits that end with the process.
	lastReportTimeout = time.Second
)

// ErrSkipDrain stops a node without a drain if it is the cause of the cancellation of Run's context.
var ErrSkipDrain = errors.New("stop without a drain")

// startDrain asks the children of every worker to move, and reports whether all of them have, and their visits are committed.
func (m *mediaServer[Stats]) startDrain(ctx context.Context) (isDrained bool, err error) {
	results := make([]bool, len(m.machines))
	isDrained = true
	for index, machine := range m.machines {
		if err := m.server.GetEndpoint(index).Call(ctx, func(now timeline.Instant) {
			machine.StartDrain(now)
			results[index] = machine.IsDrained() && !machine.HasUnreportedVisits()
		}); err != nil {
			return false, err
		}
		isDrained = isDrained && results[index]
	}
	return isDrained, nil
}

func (m *mediaServer[Stats]) endVisits(ctx context.Context) (hasUnreported bool, err error) {
	results := make([]bool, len(m.machines))
	for index, machine := range m.machines {
		if err := m.server.GetEndpoint(index).Call(ctx, func(now timeline.Instant) {
			results[index] = machine.EndVisits(now)
		}); err != nil {
			return false, err
		}
	}
	return slices.Contains(results, true), nil
}

// reportLastVisits ends the visits that a drain has left open, such as those of offline students, and waits for their commit.
func (p *process) reportLastVisits(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lastReportTimeout)
	defer cancel()
	for p.endVisits != nil && ctx.Err() == nil {
		if hasUnreported, err := p.endVisits(ctx); err != nil || !hasUnreported {
			return
		}
		time.Sleep(drainPollInterval)
	}
}

// waitUntilDrained returns when a core or relay has no active child and no unreported visit, or after DrainTimeout.
func (p *process) waitUntilDrained(ctx context.Context) {
	defer p.reportLastVisits(ctx)
	if p.startDrain == nil {
		return
	}
	p.queries.isDraining.Store(true)
	if p.prepareDrain != nil {
		p.prepareDrain(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, DrainTimeout)
	defer cancel()
	for startedAt, pollCount := time.Now(), 0; ; pollCount++ {
		isDrained, err := p.startDrain(ctx)
		if err != nil || ctx.Err() != nil {
			p.logger.Warn("the node stops with active children or unreported visits", "duration", time.Since(startedAt))
			return
		}
		if isDrained {
			if pollCount > 0 {
				p.logger.Info("node drained", "duration", time.Since(startedAt))
				time.Sleep(drainLinger)
			}
			return
		}
		time.Sleep(drainPollInterval)
	}
}
