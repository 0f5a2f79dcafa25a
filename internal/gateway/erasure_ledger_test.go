package gateway

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

func newDeletedClassEntry(id class.ID, epoch link.LogEpoch) ledgerEntry {
	return ledgerEntry{Route: link.ClassRoute{ID: allClassesID, LogEpoch: epoch}, Kind: erasureFromDeletedClasses, Classes: []class.ID{id}}
}

// The allocated bytes stand for the CPU time, which depends on the machine.
func TestLedgerLoadsInLinearTime(t *testing.T) {
	const entryCount, maxBytesPerEntry = 1000, 16 << 10
	ledger := erasureLedger{directory: t.TempDir()}
	for id := range class.ID(entryCount) {
		entry := newDeletedClassEntry(id, 0)
		requireValue(0, os.WriteFile(ledger.getPath(entry), floor.EncodeBody(&entry), 0o600))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	loadedCount := len(ledger.listClassEntries(allClassesID))
	runtime.ReadMemStats(&after)
	if bytesPerEntry := (after.TotalAlloc - before.TotalAlloc) / entryCount; loadedCount != entryCount || bytesPerEntry > maxBytesPerEntry {
		t.Errorf("loaded %d entries of %d bytes, expected %d with at most %d", loadedCount, bytesPerEntry, entryCount, maxBytesPerEntry)
	}
}

// readStudentFile applies the entries that were unconfirmed before its read.
func TestLedgerWriteModifiesNoListedEntries(t *testing.T) {
	ledger := erasureLedger{directory: t.TempDir()}
	steps := []struct {
		written        ledgerEntry
		expectedEpochs []link.LogEpoch
	}{
		{newDeletedClassEntry(1, 0), []link.LogEpoch{0}},
		{newDeletedClassEntry(1, 1), []link.LogEpoch{1}},
		{newDeletedClassEntry(2, 2), []link.LogEpoch{1, 2}},
		{newDeletedClassEntry(1, 3), []link.LogEpoch{2, 3}},
		{newDeletedClassEntry(2, 4), []link.LogEpoch{3, 4}},
	}
	var lists [][]ledgerEntry
	for _, step := range steps {
		requireValue(0, ledger.writeEntry(step.written))
		lists = append(lists, ledger.listClassEntries(allClassesID))
	}
	for index, step := range steps {
		var epochs []link.LogEpoch
		for _, entry := range lists[index] {
			epochs = append(epochs, entry.Route.LogEpoch)
		}
		if slices.Sort(epochs); !slices.Equal(epochs, step.expectedEpochs) {
			t.Errorf("the list after write %d has the log epochs %v, expected %v", index, epochs, step.expectedEpochs)
		}
	}
}

// logCounter is a slog.Handler that counts the records.
type logCounter struct {
	slog.Handler
	count atomic.Int32
}

func (c *logCounter) Enabled(context.Context, slog.Level) bool { return true }

func (c *logCounter) Handle(context.Context, slog.Record) error {
	c.count.Add(1)
	return nil
}

func TestPendingRepetitionWaitsForItsRetryInterval(t *testing.T) {
	const retryCount = 6
	stored := newClassWithVoice()
	stored.hasRow = true
	runLedgerTest(t, stored, func(t *testing.T, c *ledgerCluster) {
		g, warnings := c.gateways[0], &logCounter{Handler: slog.DiscardHandler}
		g.config.Logger = slog.New(warnings)
		requireValue(c.requestErasure(t, (*Gateway).eraseStudent))
		c.stores.accessClass(1, func(restored *erasedClass) {
			restored.isCommitted, restored.acceptsReports, restored.isInEvents = false, true, true
			restored.record.Route.StartUnixSeconds = getOriginOfCutoff()
		})
		c.logEpoch.Add(1)
		go g.repeatErasures(t.Context())
		// The first attempt adds entries, which start a second.
		time.Sleep(time.Second)
		warnings.count.Store(0)
		time.Sleep(retryCount * (erasureRetryInterval + epochCheckInterval))
		if count := warnings.count.Load(); count != retryCount {
			t.Errorf("%d attempts have failed, expected %d", count, retryCount)
		}
		if count := len(g.erasures.takeNewEntries()); count > 2 {
			t.Errorf("%d entries wait for a copy, expected at most one for the voice and one for the name", count)
		}
	})
}

// A gateway probes the directory only during a call, so that log epoch is current only part of the time.
func TestRepeaterReadsTheLedgerAgainOnlyForAGroupThatItHasSkipped(t *testing.T) {
	runLedgerTest(t, newClassWithVoice(), func(t *testing.T, c *ledgerCluster) {
		var isDirectoryCurrent atomic.Bool
		g, warnings := &Gateway{config: c.gateways[0].config}, &logCounter{Handler: slog.DiscardHandler}
		g.layout.Store(c.gateways[0].layout.Load())
		g.config.Logger, g.erasures.directory = slog.New(warnings), t.TempDir()
		g.config.GetLogEpoch = func(shard uint8) (link.LogEpoch, bool) {
			return 0, shard != uint8(floor.DirectoryGroup) || isDirectoryCurrent.Load()
		}
		// Each read of the ledger logs this file.
		requireValue(0, os.WriteFile(g.erasures.getPath(ledgerEntry{}), nil, 0o600))
		go g.repeatErasures(t.Context())
		time.Sleep(epochCheckInterval / 2)
		for index, step := range []struct {
			isDirectoryCurrent, hasNewCopies bool
			expectedReadCount                int32
		}{{true, false, 1}, {false, false, 0}, {true, false, 0}, {false, true, 1}, {true, false, 1}} {
			isDirectoryCurrent.Store(step.isDirectoryCurrent)
			g.erasures.hasNewCopies.Store(step.hasNewCopies)
			time.Sleep(time.Second)
			if count := warnings.count.Swap(0); count != step.expectedReadCount {
				t.Errorf("step %d has %d reads of the ledger, expected %d", index, count, step.expectedReadCount)
			}
		}
	})
}
