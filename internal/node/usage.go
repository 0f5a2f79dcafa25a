package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/timeline"
)

// usageInterval is the period at which a node counts its viewers, and a gateway stores the sums. It is shorter than the time for
// which a relay keeps a class after its last viewer.
const usageInterval = 5 * time.Second

// usageLedger sums the usage that a process has yet to pass on. It is safe for concurrent use, and the zero value is empty.
type usageLedger struct {
	mutex  sync.Mutex
	totals map[class.ID]directory.Usage
}

func (l *usageLedger) addUsage(amounts ...directory.Usage) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.totals == nil {
		l.totals = map[class.ID]directory.Usage{}
	}
	for _, amount := range amounts {
		amount.AddUsage(l.totals[amount.Class])
		l.totals[amount.Class] = amount
	}
}

// takeUsage empties the ledger. An amount is passed on only once, so a failure can lose some but never counts any twice.
func (l *usageLedger) takeUsage() []directory.Usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer clear(l.totals)
	return slices.Collect(maps.Values(l.totals))
}

// meterUsage adds each class's bytes and viewers at the worker with workerIndex to ledger, until ctx is canceled.
func (m *mediaServer[Stats]) meterUsage(ctx context.Context, workerIndex int, ledger *usageLedger) error {
	sampledAt, previousBytes := time.Now(), map[class.ID]uint64{}
	return repeatUntilDone(ctx, func() time.Duration {
		var report status.Report
		inspect := func(now timeline.Instant) { report = m.machines[workerIndex].Inspect(now, status.Query{}) }
		if m.server.GetEndpoint(workerIndex).Call(ctx, inspect) != nil {
			return usageInterval
		}
		elapsed, sentBytes := time.Since(sampledAt), map[class.ID]uint64{}
		for _, branch := range status.MergeBranches(nil, report.Branches) {
			sentBytes[branch.Class] = branch.SentBytes
			// A lower counter belongs to a class that the worker has left and joined again.
			if previous := previousBytes[branch.Class]; previous <= branch.SentBytes {
				branch.SentBytes -= previous
			}
			if branch.SentBytes > 0 {
				viewerMilliseconds := uint64(branch.ViewerCount) * uint64(elapsed.Milliseconds())
				ledger.addUsage(directory.Usage{Class: branch.Class, SentBytes: branch.SentBytes, ViewerMilliseconds: viewerMilliseconds})
			}
		}
		sampledAt, previousBytes = sampledAt.Add(elapsed), sentBytes
		return usageInterval
	})
}

func (d *directoryDriver) updateUsage(ctx context.Context, added []directory.Usage, id class.ID) (directory.Usage, error) {
	return callDirectory(ctx, d, func(now timeline.Instant, done func(directory.Usage, error)) {
		d.client.UpdateUsage(now, added, id, done)
	})
}

func (d *directoryDriver) readUsage(ctx context.Context, id class.ID) (directory.Usage, error) {
	return d.updateUsage(ctx, nil, id)
}

// storeUsage commits what the nodes have reported to this gateway, and passes it to recordUsage, until ctx is canceled.
func (p *process) storeUsage(ctx context.Context, driver *directoryDriver, recordUsage func([]directory.Usage)) error {
	return repeatUntilDone(ctx, func() time.Duration {
		if added := p.usage.takeUsage(); len(added) > 0 {
			recordUsage(added)
			if _, err := driver.updateUsage(ctx, added, 0); err != nil {
				p.logger.Warn("the last seconds of the classes' usage may not have been stored", "error", err)
			}
		}
		return usageInterval
	})
}
