package replica

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// fullDiskRetryInterval is the period at which a write to a full disk is tried again.
const fullDiskRetryInterval = 100 * time.Millisecond

// MemoryDisk is a Disk in virtual time. It outlives its Node: a restart is NewNode on the same disk,
// and loses the write that was in progress, as a power loss does. SetSyncLatency and SetFull may be called
// at any time, and the other faults while the node is down.
type MemoryDisk struct {
	syncLatency       time.Duration
	isFull, isCorrupt bool
	pairs             map[string][]byte
	// unsynced becomes durable at syncedAt.
	unsynced []Mutation
	syncedAt timeline.Instant
	// undo reverts the last durable write. A nil value stands for an absent key.
	undo map[string][]byte
}

// NewMemoryDisk returns an empty disk on which each write takes syncLatency.
func NewMemoryDisk(syncLatency time.Duration) *MemoryDisk {
	return &MemoryDisk{syncLatency: syncLatency, pairs: make(map[string][]byte), undo: make(map[string][]byte)}
}

// SetSyncLatency changes the duration of later writes.
func (d *MemoryDisk) SetSyncLatency(syncLatency time.Duration) { d.syncLatency = syncLatency }

// SetFull stops or resumes the completion of writes.
func (d *MemoryDisk) SetFull(isFull bool) { d.isFull = isFull }

// CompleteWrite keeps the write in progress, as a kill of the process without a power loss does.
func (d *MemoryDisk) CompleteWrite() {
	if d.unsynced == nil || d.isFull {
		return
	}
	clear(d.undo)
	for _, mutation := range d.unsynced {
		if mutation.End == nil {
			d.replaceValue(string(mutation.Key), mutation.Value)
			continue
		}
		for key := range d.pairs {
			if key >= string(mutation.Key) && key < string(mutation.End) {
				d.replaceValue(key, nil)
			}
		}
	}
	d.unsynced = nil
}

func (d *MemoryDisk) replaceValue(key string, value []byte) {
	if _, isRecorded := d.undo[key]; !isRecorded {
		d.undo[key] = d.pairs[key]
	}
	d.pairs[key] = value
	if value == nil {
		delete(d.pairs, key)
	}
}

// TearTail loses the last durable write, as a damaged last record of a write-ahead log does.
func (d *MemoryDisk) TearTail() {
	for key, value := range d.undo {
		d.replaceValue(key, value)
	}
	d.unsynced = nil
}

// Corrupt makes the content unreadable.
func (d *MemoryDisk) Corrupt() { d.isCorrupt = true }

// Wipe empties the disk.
func (d *MemoryDisk) Wipe() { d.RestoreCopy(NewMemoryDisk(0)) }

// TakeCopy returns a disk with the durable content of this one.
func (d *MemoryDisk) TakeCopy() *MemoryDisk {
	copied := NewMemoryDisk(d.syncLatency)
	copied.RestoreCopy(d)
	return copied
}

// RestoreCopy replaces the content with that of source.
func (d *MemoryDisk) RestoreCopy(source *MemoryDisk) {
	d.pairs, d.isCorrupt, d.unsynced = maps.Clone(source.pairs), source.isCorrupt, nil
	clear(d.undo)
}

// Load implements Disk.
func (d *MemoryDisk) Load(visit func(key, value []byte) error) error {
	d.unsynced = nil
	return d.Scan(nil, []byte{keyFile}, visit)
}

// Scan implements Disk.
func (d *MemoryDisk) Scan(start, end []byte, visit func(key, value []byte) error) error {
	if d.isCorrupt {
		return fmt.Errorf("%w: checksum mismatch", ErrDamaged)
	}
	keys := slices.DeleteFunc(
		slices.Collect(maps.Keys(d.pairs)),
		func(key string) bool { return key < string(start) || key >= string(end) },
	)
	slices.Sort(keys)
	for _, key := range keys {
		if err := visit([]byte(key), d.pairs[key]); err != nil {
			return err
		}
	}
	return nil
}

// Replace implements Disk.
func (d *MemoryDisk) Replace(mutations []Mutation) error {
	d.Wipe()
	for _, mutation := range mutations {
		d.pairs[string(mutation.Key)] = mutation.Value
	}
	return nil
}

// StartWrite implements Disk.
func (d *MemoryDisk) StartWrite(now timeline.Instant, mutations []Mutation) {
	d.unsynced, d.syncedAt = mutations, now.Add(d.syncLatency)
}

// PollWrite implements Disk.
func (d *MemoryDisk) PollWrite(now timeline.Instant) (bool, timeline.Instant) {
	if d.isFull && d.unsynced != nil && now >= d.syncedAt {
		d.syncedAt = now.Add(fullDiskRetryInterval)
	}
	if now < d.syncedAt {
		return false, d.syncedAt
	}
	d.CompleteWrite()
	return true, timeline.Never
}
