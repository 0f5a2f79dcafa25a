package gateway

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

// This file copies the erasureLedger to every other gateway, so that an erasure survives a restore as long as any gateway's disk does.

const (
	// ledgerCopyInterval bounds the time for which a gateway with a new disk lacks an entry.
	ledgerCopyInterval = time.Minute
	// ledgerRetryInterval applies to a gateway that has not answered.
	ledgerRetryInterval = time.Second
	// ledgerBatchLength keeps the synced writes of one query well within queryTimeout.
	ledgerBatchLength = 16
)

// AnswerLedgerQuery stores the entries in query. It sets the report's LedgerDigest only if query has no entries, because a digest
// takes time in proportion to the whole ledger.
func (g *Gateway) AnswerLedgerQuery(query status.Query, report *status.Report) {
	if query.Ledger == nil {
		return
	}
	var entries []ledgerEntry
	err := floor.DecodeBody(query.Ledger.Entries, &entries)
	if err == nil {
		err = g.erasures.addCopies(entries)
	}
	if err == nil && len(entries) == 0 {
		report.LedgerDigest, err = g.erasures.computeDigest()
	}
	if err != nil {
		g.config.Logger.Warn("cannot store another gateway's erasures", slog.Any("error", err))
	}
}

// sendLedgerEntries fails only if node does not answer. Without entries, it returns the digest of the ledger of node, or "" if node
// cannot list it.
func (g *Gateway) sendLedgerEntries(ctx context.Context, node link.NodeID, entries []ledgerEntry) (digest string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	report, err := g.config.QueryNode(ctx, node, status.Query{Ledger: &status.LedgerQuery{Entries: floor.EncodeBody(entries)}})
	if err != nil {
		g.unreachedGateways.Store(node, nil)
		return "", err
	}
	return report.LedgerDigest, nil
}

// copyLedgerEntries sends the result of selectEntries to each other gateway, until that gateway does not answer: one that cannot store a
// batch still adds it to its in-memory index. It calls selectEntries concurrently.
func (g *Gateway) copyLedgerEntries(ctx context.Context, selectEntries func(link.NodeID) []ledgerEntry) {
	var copies sync.WaitGroup
	for _, node := range g.layout.Load().cluster.GetNodeIDs(config.RoleGateway) {
		if node == g.config.Self.ID {
			continue
		}
		copies.Go(func() {
			for batch := range slices.Chunk(selectEntries(node), ledgerBatchLength) {
				if _, err := g.sendLedgerEntries(ctx, node, batch); err != nil {
					return
				}
			}
		})
	}
	copies.Wait()
}

// copyNewLedgerEntries precedes the reply to an erasure. copyLedger repeats what fails.
func (g *Gateway) copyNewLedgerEntries(ctx context.Context) {
	if entries := g.erasures.takeNewEntries(); len(entries) > 0 {
		g.copyLedgerEntries(context.WithoutCancel(ctx), func(link.NodeID) []ledgerEntry { return entries })
	}
}

// copyLedger runs until ctx is canceled.
func (g *Gateway) copyLedger(ctx context.Context) {
	var comparedAt time.Time
	for ticks := time.Tick(ledgerRetryInterval); ; {
		includesAll := false
		if time.Since(comparedAt) >= ledgerCopyInterval {
			// repeatErasures logs the errors of a read.
			names, _ := g.erasures.listFiles()
			includesAll, comparedAt = len(names) > 0, time.Now()
		}
		g.synchronizeLedgers(ctx, includesAll)
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// synchronizeLedgers sends the ledger to each of unreachedGateways whose digest differs, or to each such gateway if includesAll.
func (g *Gateway) synchronizeLedgers(ctx context.Context, includesAll bool) {
	readEntries := sync.OnceValues(g.erasures.readEntries)
	g.copyLedgerEntries(ctx, func(node link.NodeID) (entries []ledgerEntry) {
		if _, isUnreached := g.unreachedGateways.LoadAndDelete(node); !isUnreached && !includesAll {
			return nil
		}
		if digest, err := g.sendLedgerEntries(ctx, node, nil); err == nil {
			if ownDigest, _ := g.erasures.computeDigest(); digest != ownDigest {
				entries, _ = readEntries()
			}
		}
		return entries
	})
}
