package gateway

import (
	"os"
	"runtime"
	"slices"
	"testing"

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
