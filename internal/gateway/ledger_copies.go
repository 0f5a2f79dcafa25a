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
	// ledgerCopyInterval bounds the time for which a gateway that was down, or has a new disk, lacks an entry.
	ledgerCopyInterval = time.Minute
	// ledgerBatchLength keeps the synced writes of one query well within queryTimeout.
	ledgerBatchLength = 16
)

// AnswerLedgerQuery stores the entries in query, and sets the report's LedgerDigest unless that fails.
func (g *Gateway) AnswerLedgerQuery(query status.Query, report *status.Report) {
	if query.Ledger == nil {
		return
	}
	var entries []ledgerEntry
	err := floor.DecodeBody(query.Ledger.Entries, &entries)
	if err == nil {
		err = g.erasures.addCopies(entries)
	}
	if err == nil {
		report.LedgerDigest, err = g.erasures.computeDigest()
	}
	if err != nil {
		g.config.Logger.Warn("cannot store another gateway's erasures", slog.Any("error", err))
	}
}

// sendLedgerEntries returns the digest of the ledger of node, or "" if that has not stored entries.
func (g *Gateway) sendLedgerEntries(ctx context.Context, node link.NodeID, entries []ledgerEntry) (digest string) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	report, err := g.config.QueryNode(ctx, node, status.Query{Ledger: &status.LedgerQuery{Entries: floor.EncodeBody(entries)}})
	if err != nil {
		return ""
	}
	return report.LedgerDigest
}

// copyLedgerEntries sends entries to each other gateway for which needsEntries is true, until that gateway fails.
func (g *Gateway) copyLedgerEntries(ctx context.Context, entries []ledgerEntry, needsEntries func(link.NodeID) bool) {
	var copies sync.WaitGroup
	for _, node := range g.layout.Load().cluster.GetNodeIDs(config.RoleGateway) {
		copies.Go(func() {
			if len(entries) == 0 || node == g.config.Self.ID || !needsEntries(node) {
				return
			}
			for batch := range slices.Chunk(entries, ledgerBatchLength) {
				if g.sendLedgerEntries(ctx, node, batch) == "" {
					return
				}
			}
		})
	}
	copies.Wait()
}

// copyNewLedgerEntries precedes the reply to an erasure. copyLedger repeats what fails.
func (g *Gateway) copyNewLedgerEntries(ctx context.Context) {
	g.copyLedgerEntries(context.WithoutCancel(ctx), g.erasures.takeNewEntries(), func(link.NodeID) bool { return true })
}

// copyLedger runs until ctx is canceled.
func (g *Gateway) copyLedger(ctx context.Context) {
	for ticks := time.Tick(ledgerCopyInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		// repeatErasures logs the errors of a read.
		entries, _ := g.erasures.readEntries()
		ownDigest, _ := g.erasures.computeDigest()
		g.copyLedgerEntries(ctx, entries, func(node link.NodeID) bool {
			digest := g.sendLedgerEntries(ctx, node, nil)
			return digest != "" && digest != ownDigest
		})
	}
}
