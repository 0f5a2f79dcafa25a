package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/durable"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

const (
	// purgeDelay lets one purge cover the classes of one erasure.
	purgeDelay = 2 * time.Second
	// purgeFlagFormat takes the fields of a purgedChange.
	purgeFlagFormat = "PURGE-%d-%d-%d"
)

// remnantPurger removes erased and deleted data from Pebble's files. Pebble keeps an overwritten value until a compaction covers its
// key, and the content of a write-ahead log until it has reused that much of the file.
type remnantPurger struct {
	// cancel is nil until the first purge.
	cancel  context.CancelFunc
	running sync.WaitGroup

	mutex sync.Mutex
	// awaitingSnapshot holds the changes that the log of their group may still precede.
	awaitingSnapshot, due []purgedChange
}

// purgedChange is an erasure or a deletion in the entry at index. The owner 0 stands for the directory's part, and for no class.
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

// getFlagName returns the name of the empty file that lets the next process finish the purge of c.
func (c purgedChange) getFlagName() string {
	return fmt.Sprintf(purgeFlagFormat, c.group, c.owner, c.index)
}

// preparePurges precedes the commit of mutations, and returns the changes that are due after it. Its calls and those of startPurges
// must not overlap each other or stopPurges.
func (d *pebbleDisk) preparePurges(mutations []link.Mutation) (due []purgedChange, err error) {
	// A received snapshot does not repeat an audit record that precedes a crash, so the flag of a change precedes its record.
	var flagged, superseded []purgedChange
	for index := range mutations {
		mutation := &mutations[index]
		if change, isPurged := parsePurgedChange(mutation); isPurged {
			flagged, superseded = append(flagged, change), append(superseded, d.purger.awaitSnapshot(change)...)
		} else if mutation.End != nil && mutation.Key[0] == keyEntry {
			due = append(due, d.purger.takeCoveredChanges(mutation)...)
		}
	}
	flagged = append(flagged, due...)
	for _, change := range flagged {
		flag, err := d.files.Create(filepath.Join(d.getStorePath(), change.getFlagName()), vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		if err := flag.Close(); err != nil {
			return nil, err
		}
	}
	if len(flagged) == 0 {
		return nil, nil
	}
	return due, cmp.Or(durable.SyncDirectory(d.files, d.getStorePath()), d.removeFlags(superseded))
}

// removeFlags keeps the flags of the changes that await a snapshot.
func (d *pebbleDisk) removeFlags(changes []purgedChange) (err error) {
	d.purger.mutex.Lock()
	changes = slices.DeleteFunc(slices.Clone(changes), func(c purgedChange) bool { return slices.Contains(d.purger.awaitingSnapshot, c) })
	d.purger.mutex.Unlock()
	for _, c := range changes {
		err = errors.Join(err, d.logFiles.removeIfPresent(filepath.Join(d.getStorePath(), c.getFlagName())))
	}
	return err
}

// awaitSnapshot returns the awaiting changes whose purges that of change includes.
func (p *remnantPurger) awaitSnapshot(change purgedChange) (superseded []purgedChange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The late requests of a deleted class's people would otherwise cause a purge each.
	p.awaitingSnapshot = append(slices.DeleteFunc(p.awaitingSnapshot, func(c purgedChange) bool {
		isSuperseded := c.group == change.group && c.owner == change.owner && c.index <= change.index
		if isSuperseded {
			superseded = append(superseded, c)
		}
		return isSuperseded
	}), change)
	return superseded
}

// takeCoveredChanges returns the changes whose entries deletion removes with the prefix of a log, which is the last write of a snapshot.
func (p *remnantPurger) takeCoveredChanges(deletion *link.Mutation) (covered []purgedChange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.awaitingSnapshot = slices.DeleteFunc(p.awaitingSnapshot, func(c purgedChange) bool {
		isCovered := bytes.Equal(deletion.Key, newEntryKey(c.group, 0)) && bytes.Compare(deletion.End, newEntryKey(c.group, c.index)) > 0
		if isCovered {
			covered = append(covered, c)
		}
		return isCovered
	})
	return covered
}

// resumePurges starts those that an earlier process has not finished. It cannot tell whether their snapshots are complete, so the next
// snapshot repeats them.
func (d *pebbleDisk) resumePurges() error {
	names, err := d.files.List(d.getStorePath())
	for _, name := range names {
		var c purgedChange
		if _, parseErr := fmt.Sscanf(name, purgeFlagFormat, &c.group, &c.owner, &c.index); parseErr == nil {
			d.purger.awaitSnapshot(c)
			d.startPurges([]purgedChange{c})
		}
	}
	return err
}

func (d *pebbleDisk) startPurges(changes []purgedChange) {
	if len(changes) == 0 {
		return
	}
	p := &d.purger
	p.addChanges(changes)
	if p.cancel == nil {
		var ctx context.Context
		ctx, p.cancel = context.WithCancel(context.Background())
		p.running.Go(func() { d.runPurges(ctx) })
	}
}

func (p *remnantPurger) addChanges(changes []purgedChange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.due = append(p.due, changes...)
}

func (p *remnantPurger) takeChanges() (changes []purgedChange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	changes, p.due = p.due, nil
	return changes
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
		changes := d.purger.takeChanges()
		if len(changes) == 0 {
			continue
		}
		if err := d.purgeChanges(ctx, changes); err != nil && ctx.Err() == nil {
			d.logger.Warn("cannot remove erased data from the store's files, and will try again", slog.Any("error", err))
			d.purger.addChanges(changes)
		}
	}
}

// stopPurges must precede the closing of the database.
func (p *remnantPurger) stopPurges() {
	if p.cancel != nil {
		p.cancel()
		p.running.Wait()
	}
	p.cancel = nil
	p.takeChanges()
}

func (d *pebbleDisk) purgeChanges(ctx context.Context, changes []purgedChange) error {
	if err := removeOldLogs(ctx, d.database, d.logFiles, d.getStorePath()); err != nil {
		return err
	}
	for _, c := range changes {
		for _, purged := range []link.Mutation{
			{Key: newEntryKey(c.group, 0), End: newEntryKey(c.group, c.index+1)},
			{Key: newPartKey(c.group, floor.PartID(c.owner)), End: newPartEndKey(c.group, floor.PartID(c.owner))},
			{Key: newFileKey(c.group, c.owner, 0), End: newFileKey(c.group, c.owner, floor.FirstAuditFile)},
		} {
			if err := cmp.Or(d.database.Compact(ctx, purged.Key, purged.End, false), ctx.Err()); err != nil {
				return err
			}
		}
		if err := d.removeFlags([]purgedChange{c}); err != nil {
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
