package gateway

import (
	"cmp"
	"context"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
)

const (
	// stampTimeout lets the last of three cores start the class clock and claim an epoch.
	stampTimeout      = 4 * time.Second
	stampPollInterval = 50 * time.Millisecond
)

// waitForStamps returns once the committed events of running have final stamps, without which no node enforces them, or
// after stampTimeout. The events are durable either way.
func (g *Gateway) waitForStamps(ctx context.Context, running api.Class) {
	ctx, cancel := context.WithTimeout(ctx, stampTimeout)
	defer cancel()
	var index class.EventIndex
	for delay := time.Millisecond; ctx.Err() == nil; delay = min(2*delay, stampPollInterval) {
		report, err := g.readLifecycle(ctx, running)
		if index = cmp.Or(index, report.Index); err == nil && (report.FinalIndex >= index || report.HasEnded) {
			return
		}
		time.Sleep(delay)
	}
}
