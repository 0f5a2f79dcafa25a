package gateway

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
)

const (
	// stampTimeout lets the last of three cores start the class clock and claim an epoch.
	stampTimeout      = 4 * time.Second
	stampPollInterval = 50 * time.Millisecond
)

// stampReads keeps one read of each class in flight, because a read is a log entry. It is safe for concurrent use.
type stampReads struct {
	group singleflight.Group
	count atomic.Uint64
}

// stampRead is the result of the read that raised stampReads.count to sequence.
type stampRead struct {
	floor.LifecycleReport
	sequence uint64
}

func (g *Gateway) readStamps(ctx context.Context, running api.Class) (stampRead, error) {
	results := g.stampReads.group.DoChan(fmt.Sprint(running.ID), func() (any, error) {
		sequence := g.stampReads.count.Add(1)
		report, err := g.readLifecycle(context.WithoutCancel(ctx), running)
		return stampRead{report, sequence}, err
	})
	select {
	case result := <-results:
		read, _ := result.Val.(stampRead)
		return read, result.Err
	case <-ctx.Done():
		return stampRead{}, ctx.Err()
	}
}

// waitForStamps returns once the committed events of running have final stamps, without which no node enforces them, or
// after stampTimeout. The events are durable either way.
func (g *Gateway) waitForStamps(ctx context.Context, running api.Class) {
	ctx, cancel := context.WithTimeout(ctx, stampTimeout)
	defer cancel()
	var index class.EventIndex
	// The reads through staleSequence may precede the caller's commit.
	staleSequence := g.stampReads.count.Load()
	for delay := time.Millisecond; ctx.Err() == nil; delay = min(2*delay, stampPollInterval) {
		report, err := g.readStamps(ctx, running)
		if report.sequence <= staleSequence {
			continue
		}
		if index = cmp.Or(index, report.Index); err == nil && (report.FinalIndex >= index || report.HasEnded) {
			return
		}
		time.Sleep(delay)
	}
}
