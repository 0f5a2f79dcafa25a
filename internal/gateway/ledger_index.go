package gateway

import (
	"slices"
	"sync"

	"zuhra.academy/classroom/internal/class"
)

// ledgerIndex holds the entries of an erasureLedger by Route.ID. It is safe for concurrent use, and the zero value is empty.
type ledgerIndex struct {
	mutex   sync.Mutex
	classes map[class.ID]*indexedClass
}

type indexedClass struct {
	entries         []ledgerEntry
	indexByFileName map[string]int
	// isShared says that listEntries has returned the array of entries, so a replacement must copy it first.
	isShared bool
}

// listEntries returns a slice that no later call modifies. The caller must not modify it either.
func (x *ledgerIndex) listEntries(id class.ID) []ledgerEntry {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	indexed := x.classes[id]
	if indexed == nil {
		return nil
	}
	indexed.isShared = true
	return slices.Clip(indexed.entries)
}

// setEntry adds entry, or replaces the one with its file name. It takes amortized constant time, except for the first replacement
// after listEntries.
func (x *ledgerIndex) setEntry(entry ledgerEntry) {
	fileName := entry.getFileName()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.classes == nil {
		x.classes = map[class.ID]*indexedClass{}
	}
	indexed := x.classes[entry.Route.ID]
	if indexed == nil {
		indexed = &indexedClass{indexByFileName: map[string]int{}}
		x.classes[entry.Route.ID] = indexed
	}
	index, isFound := indexed.indexByFileName[fileName]
	if !isFound {
		indexed.indexByFileName[fileName] = len(indexed.entries)
		indexed.entries = append(indexed.entries, entry)
		return
	}
	if indexed.isShared {
		indexed.entries, indexed.isShared = slices.Clone(indexed.entries), false
	}
	indexed.entries[index] = entry
}
