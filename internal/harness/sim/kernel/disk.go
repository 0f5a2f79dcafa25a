package kernel

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// fullDiskRetryInterval is the period at which a write to a full disk is tried again.
const fullDiskRetryInterval = 100 * time.Millisecond

// Disk is a link.Disk in virtual time. It outlives its process: a restart calls Load,
// which loses the write that was in progress, as a power loss does. SetSyncLatency and SetFull may be called
// at any time, and the other faults while the node is down.
type Disk struct {
	syncLatency       time.Duration
	isFull, isCorrupt bool
	// Pairs is the durable content.
	Pairs map[string][]byte
	// Unsynced becomes durable at SyncedAt.
	Unsynced []link.Mutation
	SyncedAt timeline.Instant
	// Witness is the memory of the disk's machine. No fault of the disk changes it.
	Witness Witness
	// undo reverts the last durable write. A nil value stands for an absent key.
	undo map[string][]byte
}

// NewDisk returns an empty disk on which each write takes syncLatency.
func NewDisk(syncLatency time.Duration) *Disk {
	return &Disk{syncLatency: syncLatency, Pairs: make(map[string][]byte), undo: make(map[string][]byte)}
}

// SetSyncLatency changes the duration of later writes.
func (d *Disk) SetSyncLatency(syncLatency time.Duration) { d.syncLatency = syncLatency }

// SetFull stops or resumes the completion of writes.
func (d *Disk) SetFull(isFull bool) { d.isFull = isFull }

// CompleteWrite keeps the write in progress, as a kill of the process without a power loss does.
func (d *Disk) CompleteWrite() {
	if d.Unsynced == nil || d.isFull {
		return
	}
	clear(d.undo)
	for _, mutation := range d.Unsynced {
		if mutation.End == nil {
			d.replaceValue(string(mutation.Key), mutation.Value)
			continue
		}
		for key := range d.Pairs {
			if key >= string(mutation.Key) && key < string(mutation.End) {
				d.replaceValue(key, nil)
			}
		}
	}
	d.Unsynced = nil
}

func (d *Disk) replaceValue(key string, value []byte) {
	if _, isRecorded := d.undo[key]; !isRecorded {
		d.undo[key] = d.Pairs[key]
	}
	d.Pairs[key] = value
	if value == nil {
		delete(d.Pairs, key)
	}
}

// TearTail loses the last durable write, as a damaged last record of a write-ahead log does.
func (d *Disk) TearTail() {
	for key, value := range d.undo {
		d.replaceValue(key, value)
	}
	d.Unsynced = nil
}

// Corrupt makes the content unreadable.
func (d *Disk) Corrupt() { d.isCorrupt = true }

// Wipe empties the disk.
func (d *Disk) Wipe() { d.RestoreCopy(NewDisk(0)) }

// TakeCopy returns a disk with the durable content of this one.
func (d *Disk) TakeCopy() *Disk {
	copied := NewDisk(d.syncLatency)
	copied.RestoreCopy(d)
	return copied
}

// RestoreCopy replaces the content with that of source.
func (d *Disk) RestoreCopy(source *Disk) {
	d.Pairs, d.isCorrupt, d.Unsynced = maps.Clone(source.Pairs), source.isCorrupt, nil
	clear(d.undo)
}

// Load implements link.Disk.
func (d *Disk) Load(end []byte, visit func(key, value []byte) error) error {
	d.Unsynced = nil
	return d.Scan(nil, end, visit)
}

// Scan implements link.Disk.
func (d *Disk) Scan(start, end []byte, visit func(key, value []byte) error) error {
	if d.isCorrupt {
		return fmt.Errorf("%w: checksum mismatch", link.ErrDamagedStore)
	}
	keys := slices.DeleteFunc(
		slices.Collect(maps.Keys(d.Pairs)),
		func(key string) bool { return key < string(start) || key >= string(end) },
	)
	slices.Sort(keys)
	for _, key := range keys {
		if err := visit([]byte(key), d.Pairs[key]); err != nil {
			return err
		}
	}
	return nil
}

// Replace implements link.Disk.
func (d *Disk) Replace(mutations []link.Mutation) error {
	d.Wipe()
	for _, mutation := range mutations {
		d.Pairs[string(mutation.Key)] = mutation.Value
	}
	return nil
}

// StartWrite implements link.Disk.
func (d *Disk) StartWrite(now timeline.Instant, mutations []link.Mutation) {
	d.Unsynced, d.SyncedAt = mutations, now.Add(d.syncLatency)
}

// PollWrite implements link.Disk.
func (d *Disk) PollWrite(now timeline.Instant) (bool, timeline.Instant) {
	if d.isFull && d.Unsynced != nil && now >= d.SyncedAt {
		d.SyncedAt = now.Add(fullDiskRetryInterval)
	}
	if now < d.SyncedAt {
		return false, d.SyncedAt
	}
	d.CompleteWrite()
	return true, timeline.Never
}

// Witness is a replica.Witness. Its zero value is that of a machine after a reboot.
type Witness struct{ record []byte }

// Load returns what was last saved, or nil.
func (w *Witness) Load() []byte { return w.record }

// Save keeps record.
func (w *Witness) Save(record []byte) { w.record = record }
