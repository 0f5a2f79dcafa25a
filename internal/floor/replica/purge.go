package replica

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

// purgeDelay lets one purge cover the classes of one erasure.
const purgeDelay = 2 * time.Second

// remnantPurger removes erased and deleted data from Pebble's files. Pebble keeps an overwritten value until a compaction covers its
// key, and the content of a write-ahead log until it has reused that much of the file.
type remnantPurger struct {
	// cancel is nil until the first purge.
	cancel  context.CancelFunc
	running sync.WaitGroup
	// awaitingSnapshot holds the changes that the log of their group may still precede.
	awaitingSnapshot []purgedChange

	mutex sync.Mutex
	due   []link.Mutation
}

// purgedChange is an erasure or a deletion in the entry at index.
type purgedChange struct {
	group floor.Group
	owner class.ID
	index uint64
}

// parsePurgedChange recognizes the audit record of an erasure or a deletion, which a snapshot transfer conveys too.
func parsePurgedChange(mutation *link.Mutation) (change purgedChange, isPurged bool) {
	if mutation.End != nil || mutation.Key[0] != keyFile {
		return change, false
	}
	var record floor.AuditRecord
	chunk, err := parseChunk(mutation.Key, mutation.Value)
	if err != nil || chunk.File < floor.FirstAuditFile || floor.DecodeBody(chunk.Data, &record) != nil {
		return change, false
	}
	return purgedChange{floor.Group(mutation.Key[1]), getKeyClass(mutation.Key), chunk.index},
		record.Action == floor.AuditErase || record.Action == floor.AuditDelete
}

// schedulePurges takes the committed mutations of one write. Calls must not overlap each other or stopPurges.
func (d *pebbleDisk) schedulePurges(mutations []link.Mutation) {
	p := &d.purger
	var ranges []link.Mutation
	for index := range mutations {
		mutation := &mutations[index]
		if change, isPurged := parsePurgedChange(mutation); isPurged {
			p.awaitingSnapshot = append(p.awaitingSnapshot, change)
		}
		if mutation.End == nil || mutation.Key[0] != keyEntry {
			continue
		}
		// The deletion of a log's prefix is the last write of a snapshot.
		previousCount := len(ranges)
		p.awaitingSnapshot = slices.DeleteFunc(p.awaitingSnapshot, func(c purgedChange) bool {
			isCovered := slices.Equal(mutation.Key, newEntryKey(c.group, 0)) && slices.Compare(mutation.End, newEntryKey(c.group, c.index)) > 0
			if part := floor.PartID(c.owner); isCovered {
				ranges = append(ranges, link.Mutation{Key: newPartKey(c.group, part), End: newPartEndKey(c.group, part)},
					link.Mutation{Key: newFileKey(c.group, c.owner, 0), End: newFileKey(c.group, c.owner, floor.FirstAuditFile)})
			}
			return isCovered
		})
		if len(ranges) > previousCount {
			ranges = append(ranges, *mutation)
		}
	}
	if len(ranges) == 0 {
		return
	}
	p.addRanges(ranges)
	if p.cancel == nil {
		var ctx context.Context
		ctx, p.cancel = context.WithCancel(context.Background())
		p.running.Go(func() { d.runPurges(ctx) })
	}
}

func (p *remnantPurger) addRanges(ranges []link.Mutation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.due = append(p.due, ranges...)
}

func (p *remnantPurger) takeRanges() (ranges []link.Mutation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	ranges, p.due = p.due, nil
	return ranges
}

func (d *pebbleDisk) runPurges(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(purgeDelay):
		}
		// On a full disk, the reclaimer's compactions come first.
		if d.needsSpaceForDeletions() {
			continue
		}
		ranges := d.purger.takeRanges()
		if len(ranges) == 0 {
			continue
		}
		if err := purgeRanges(ctx, d.database, d.logFiles, d.getStorePath(), ranges); err != nil && ctx.Err() == nil {
			d.logger.Warn("cannot remove erased data from the store's files, and will try again", slog.Any("error", err))
			d.purger.addRanges(ranges)
		}
	}
}

// stopPurges must precede the closing of the database.
func (p *remnantPurger) stopPurges() {
	if p.cancel != nil {
		p.cancel()
		p.running.Wait()
	}
}

func purgeRanges(ctx context.Context, database *pebble.DB, files *logReuseFS, storePath string, ranges []link.Mutation) error {
	if err := removeOldLogs(ctx, database, files, storePath); err != nil {
		return err
	}
	for _, purged := range ranges {
		if err := errors.Join(ctx.Err(), database.Compact(ctx, purged.Key, purged.End, false)); err != nil {
			return err
		}
	}
	return nil
}

// removeOldLogs removes the write-ahead logs that exist at its start, once a flush has made them obsolete.
func removeOldLogs(ctx context.Context, database *pebble.DB, files *logReuseFS, storePath string) error {
	files.setReuseDisabled(true)
	defer files.setReuseDisabled(false)
	logs, err := wal.Scan(wal.Dir{FS: files, Dirname: storePath})
	if err != nil {
		return err
	}
	// This also starts a new log.
	flushed, err := database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-flushed:
	}
	for _, log := range logs {
		for index := range log.NumSegments() {
			_, path := log.SegmentLocation(index)
			err = errors.Join(err, files.removeIfPresent(path))
		}
	}
	return err
}

// logReuseFS lets a purge remove the obsolete write-ahead logs that Pebble keeps for reuse.
type logReuseFS struct {
	vfs.FS
	mutex           sync.Mutex
	isReuseDisabled bool
}

func (f *logReuseFS) setReuseDisabled(isDisabled bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isReuseDisabled = isDisabled
}

func (f *logReuseFS) removeIfPresent(path string) error {
	if err := f.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ReuseForWrite may create a new file instead, as the contract of vfs.FS allows.
func (f *logReuseFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isReuseDisabled {
		if file, err := f.FS.ReuseForWrite(oldName, newName, category); !errors.Is(err, fs.ErrNotExist) {
			return file, err
		}
	}
	if err := f.removeIfPresent(oldName); err != nil {
		return nil, err
	}
	return f.Create(newName, category)
}

func (f *logReuseFS) Unwrap() vfs.FS { return f.FS }
