package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"zuhra.academy/classroom/internal/durable"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// pebbleMemTableSize holds several storms. Pebble preallocates and recycles several write-ahead logs of
// this size: at 32 MiB they took 250 MB, and a busy class needed most of an hour to fill them.
const pebbleMemTableSize = 4 << 20

// With Pebble's defaults, uploads and large parts stall the writes of all groups, and compactions write each slide twelve times.
// journal/decisions/bulk-data.md has the measurements.
const (
	pebbleMaxMemTableCount = 32
	pebbleCompactionDepth  = 32
	pebbleMaxLevel0Depth   = 1000
)

// pebbleDiskSizePerDepth reduces the depth on a disk below 4 GiB, so that the output of a compaction fits into the reserve.
const pebbleDiskSizePerDepth = 128 << 20

// errNewerStore marks a store that is intact for a later release.
var errNewerStore = errors.New("a newer release has written the store")

// batchOverhead bounds the framing of one mutation in a Pebble batch, and that of the batch with its write count.
const batchOverhead = 64

// pebbleDisk is a Disk on Pebble. Each write and its fsync run on a goroutine of their own.
type pebbleDisk struct {
	directory string
	files     *retryingFS
	logger    *slog.Logger
	lock      io.Closer
	// damage is set if the store could not be opened, or lacks writes. database may then be nil.
	database *pebble.DB
	damage   error

	writeCount uint64
	writer     sync.WaitGroup
	// completions carries the result of each write to the driver, which then sets isDurable.
	completions chan error
	isDurable   bool
	corruptions chan error
	// failures carries the first error of a read or of Pebble's background work that is neither damage nor a full disk.
	failures  chan error
	reclaimer spaceReclaimer
	purger    remnantPurger
	// logFiles wraps files for Pebble.
	logFiles *logReuseFS
}

func openPebbleDisk(directory string, files vfs.FS, logger *slog.Logger) (*pebbleDisk, error) {
	d := &pebbleDisk{directory: filepath.Clean(directory), logger: logger, completions: make(chan error, 1)}
	d.files, d.failures = &retryingFS{FS: files, logger: logger, damagedStores: damagedStores{directory: d.directory}}, make(chan error, 1)
	// Pebble syncs no further than the nearest ancestor of its store that already exists.
	err := durable.CreateDirectory(d.files, d.directory)
	if err == nil {
		// This lock outlasts Pebble's own, which a damaged store does not hold.
		d.lock, err = d.files.Lock(filepath.Join(d.directory, "NODE-LOCK"))
	}
	if err != nil {
		return nil, fmt.Errorf("lock floor data directory %s: %w", directory, err)
	}
	d.files.ballast = openBallast(files, d.directory)
	d.reclaimer.ballast, d.logFiles = d.files.ballast, &logReuseFS{FS: d.files}
	d.damage = markDamage(d.openDatabase())
	if d.damage != nil && !errors.Is(d.damage, link.ErrDamagedStore) {
		return nil, errors.Join(fmt.Errorf("open floor data directory %s: %w", directory, d.damage), d.closeDatabase())
	}
	return d, nil
}

// completeWrite takes a value of completions.
func (d *pebbleDisk) completeWrite(err error) error {
	if err != nil {
		return fmt.Errorf("write floor data: %w", err)
	}
	d.isDurable = true
	return nil
}

func (d *pebbleDisk) getStorePath() string { return filepath.Join(d.directory, "store") }

func (d *pebbleDisk) getDamageFlagPath() string { return filepath.Join(d.getStorePath(), "DAMAGED") }

// recordCorruption stops the server, and makes the next start replace the store. A start does not read the files of
// classes, so it would not find their damage by itself.
func (d *pebbleDisk) recordCorruption(info pebble.DataCorruptionInfo) {
	d.logger.Error("store is damaged", slog.String("path", info.Path), slog.Any("error", info.Details))
	flag, err := d.files.FS.Create(d.getDamageFlagPath(), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = flag.Close()
	}
	select {
	case d.corruptions <- errors.Join(fmt.Errorf("%w: %s: %w", link.ErrDamagedStore, info.Path, info.Details), err):
	default:
	}
}

// recordFailure ends WatchDisk, and leaves the store as it is. Pebble itself repeats a failed flush or compaction forever.
func (d *pebbleDisk) recordFailure(err error) {
	if err == nil || isOutOfSpace(err) {
		return
	}
	select {
	case d.failures <- err:
	default:
	}
}

// WatchDisk returns the first I/O error of a read, a flush or a compaction, or nil when ctx ends. After an error the caller must
// end Run, so that the other replicas serve. A restart on the same store is safe.
func (s *Server) WatchDisk(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case err := <-s.disk.failures:
		return fmt.Errorf("access floor data: %w", err)
	}
}

// checkPebbleFormat precedes pebble.Open, whose error for an unknown format cannot be told from damage.
func (d *pebbleDisk) checkPebbleFormat() error {
	marker, err := atomicfs.ReadMarker(d.files, d.getStorePath(), "format-version")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if version, err := strconv.ParseUint(marker, 10, 64); err == nil && version > uint64(pebble.FormatNewest) {
		return fmt.Errorf("%w: Pebble format %d exceeds %d", errNewerStore, version, uint64(pebble.FormatNewest))
	}
	return nil
}

func (d *pebbleDisk) getCompactionDepth() int {
	usage, err := d.files.GetDiskUsage(d.directory)
	if err != nil {
		return pebbleCompactionDepth
	}
	return int(min(max(usage.TotalBytes/pebbleDiskSizePerDepth, 2), pebbleCompactionDepth))
}

func (d *pebbleDisk) openDatabase() (err error) {
	if err := d.checkPebbleFormat(); err != nil {
		return err
	}
	if _, err := d.files.Stat(d.getDamageFlagPath()); err == nil {
		return errors.New("an earlier run has found a damaged file")
	}
	d.corruptions = make(chan error, 1)
	depth := d.getCompactionDepth()
	d.database, err = pebble.Open(d.getStorePath(), &pebble.Options{
		// A fixed format keeps an upgrade of Pebble from changing the files.
		FormatMajorVersion:          pebble.FormatVirtualSSTables,
		MemTableSize:                pebbleMemTableSize,
		MemTableStopWritesThreshold: pebbleMaxMemTableCount,
		L0CompactionThreshold:       depth,
		LBaseMaxBytes:               int64(depth) * pebbleMemTableSize / 2,
		CompactionConcurrencyRange:  d.files.getCompactionConcurrency,
		L0StopWritesThreshold:       pebbleMaxLevel0Depth,
		FS:                          d.logFiles,
		Merger:                      sumMerger,
		Logger:                      libraryLogger{d.logger},
		EventListener:               &pebble.EventListener{DataCorruption: d.recordCorruption, BackgroundError: d.recordFailure},
	})
	if err != nil {
		return err
	}
	if err := d.loadWriteCount(); err != nil {
		return err
	}
	return d.resumePurges()
}

// markDamage wraps link.ErrDamagedStore around every error that comes from the store's content. An error of the
// operating system, such as a missing permission, says nothing about the content.
func markDamage(err error) error {
	errno, isSystem := errors.AsType[syscall.Errno](err)
	if err == nil || (isSystem && errno != syscall.ENOENT) || errors.Is(err, errNewerStore) {
		return err
	}
	return fmt.Errorf("%w: %w", link.ErrDamagedStore, err)
}

func (d *pebbleDisk) Load(end []byte, visit func(key, value []byte) error) error {
	return d.Scan(nil, end, visit)
}

// Scan sees a consistent state.
func (d *pebbleDisk) Scan(start, end []byte, visit func(key, value []byte) error) error {
	if d.damage != nil {
		return d.damage
	}
	iterator, err := d.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		d.recordFailure(err)
		return markDamage(err)
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		// The iterator keeps a read error for Close.
		if value, readErr := iterator.ValueAndErr(); readErr == nil {
			err = visit(iterator.Key(), value)
		}
	}
	readErr := iterator.Close()
	d.recordFailure(readErr)
	return errors.Join(err, markDamage(readErr))
}

// Replace keeps the damaged store beside the new one, for the operator to inspect or delete.
func (d *pebbleDisk) Replace(mutations []link.Mutation) error {
	d.purger.stopPurges()
	if d.database != nil {
		if err := d.database.Close(); err != nil {
			d.logger.Warn("cannot close the damaged store", slog.Any("error", err))
		}
		d.database = nil
	}
	damagedPath := filepath.Join(d.directory, fmt.Sprint(damagedStorePrefix, time.Now().UnixMicro()))
	if err := d.files.Rename(d.getStorePath(), damagedPath); err != nil {
		return err
	}
	d.damage = d.openDatabase()
	if d.damage != nil {
		return d.damage
	}
	return d.commitMutations(mutations)
}

func (d *pebbleDisk) StartWrite(_ timeline.Instant, mutations []link.Mutation) {
	d.isDurable = false
	d.writer.Go(func() {
		// A short sync keeps its processor, so the messages to the followers must leave first.
		runtime.Gosched()
		d.completions <- d.commitMutations(mutations)
	})
}

func (d *pebbleDisk) commitMutations(mutations []link.Mutation) error {
	// A batch that grows by doubling would take four times the size of a large part.
	size := batchOverhead
	for _, mutation := range mutations {
		size += len(mutation.Key) + len(mutation.Value) + len(mutation.End) + batchOverhead
	}
	batch := d.database.NewBatchWithSize(size)
	purges, err := d.preparePurges(mutations)
	err = errors.Join(err, d.countWrite(batch))
	for _, mutation := range mutations {
		if mutation.End == nil {
			err = errors.Join(err, batch.Set(mutation.Key, mutation.Value, nil))
		} else {
			err = errors.Join(err, batch.DeleteRange(mutation.Key, mutation.End, nil))
		}
	}
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	if err == nil {
		d.reclaimer.addDeletions(d.database, mutations)
		d.startPurges(purges)
	}
	return errors.Join(err, batch.Close())
}

func (d *pebbleDisk) PollWrite(timeline.Instant) (bool, timeline.Instant) {
	return d.isDurable, timeline.Never
}

// closeDatabase abandons a store that waits for space, because Pebble cannot cancel a write.
func (d *pebbleDisk) closeDatabase() error {
	if d.files.waitingCount.Load() > 0 {
		return fmt.Errorf("close %s: %w", d.directory, syscall.ENOSPC)
	}
	d.writer.Wait()
	d.reclaimer.stopCompactions()
	d.purger.stopPurges()
	if d.database == nil {
		return d.lock.Close()
	}
	return errors.Join(d.database.Close(), d.lock.Close())
}
