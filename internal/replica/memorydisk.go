package replica

import (
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// MemoryDisk is a Disk in virtual time. It outlives its Node: a restart is NewNode on the same disk,
// and loses the write that was in progress, as a power loss does.
type MemoryDisk struct {
	syncLatency time.Duration
	pairs       map[string][]byte
	// unsynced becomes durable at syncedAt.
	unsynced []Mutation
	syncedAt timeline.Instant
}

// NewMemoryDisk returns an empty disk on which each write takes syncLatency.
func NewMemoryDisk(syncLatency time.Duration) *MemoryDisk {
	return &MemoryDisk{syncLatency: syncLatency, pairs: make(map[string][]byte)}
}

// SetSyncLatency changes the duration of later writes.
func (d *MemoryDisk) SetSyncLatency(syncLatency time.Duration) { d.syncLatency = syncLatency }

// Load implements Disk.
func (d *MemoryDisk) Load(visit func(key, value []byte) error) error {
	d.unsynced = nil
	for _, key := range slices.Sorted(maps.Keys(d.pairs)) {
		if err := visit([]byte(key), d.pairs[key]); err != nil {
			return err
		}
	}
	return nil
}

// StartWrite implements Disk.
func (d *MemoryDisk) StartWrite(now timeline.Instant, mutations []Mutation) {
	d.unsynced, d.syncedAt = mutations, now.Add(d.syncLatency)
}

// PollWrite implements Disk.
func (d *MemoryDisk) PollWrite(now timeline.Instant) (bool, timeline.Instant) {
	if now < d.syncedAt {
		return false, d.syncedAt
	}
	for _, mutation := range d.unsynced {
		if mutation.End == nil {
			d.pairs[string(mutation.Key)] = mutation.Value
			continue
		}
		maps.DeleteFunc(d.pairs, func(key string, _ []byte) bool { return key >= string(mutation.Key) && key < string(mutation.End) })
	}
	d.unsynced = nil
	return true, timeline.Never
}
