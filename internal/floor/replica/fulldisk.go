package replica

import (
	"errors"
	"io"
	"log/slog"
	"math"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fullDiskRetryInterval is the period at which a write to a full disk is tried again.
const fullDiskRetryInterval = 100 * time.Millisecond

// compactionRetryInterval delays the compaction after one that has found the disk full.
const compactionRetryInterval = 3 * time.Second

// compactionCategory is the category with which Pebble creates the output of compactions, but not of flushes.
const compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

// retryingFS turns a full disk into a slow one: an operation that needs space blocks until there is some.
// Pebble would end the process instead. A failed fsync is not repeated, because the kernel may have
// discarded the pages. A compaction does not wait: it fails, so that Pebble deletes its output and tries again.
type retryingFS struct {
	vfs.FS
	logger        *slog.Logger
	ballast       *ballast
	damagedStores damagedStores
	waitingCount  atomic.Int32
	// hasFailedCompaction is set from a compaction's failure for lack of space until the next attempt.
	hasFailedCompaction atomic.Bool
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// retryWithBallast repeats an operation that lacks space for as long as the ballast yields some.
func retryWithBallast[T any](files *retryingFS, operation func() (T, error)) (T, error) {
	for {
		if result, err := operation(); !isOutOfSpace(err) || !files.ballast.releaseFile() {
			return result, err
		}
	}
}

// newResumableWrite returns an operation that continues a partial write where it stopped.
func newResumableWrite(file vfs.File, data []byte) func() (int, error) {
	writtenSize := 0
	return func() (int, error) {
		size, err := file.Write(data[writtenSize:])
		writtenSize += size
		return writtenSize, err
	}
}

func retryWhileFull[T any](files *retryingFS, operation func() (T, error)) (T, error) {
	for attempt := 0; ; attempt++ {
		result, err := retryWithBallast(files, operation)
		if !isOutOfSpace(err) {
			if attempt > 0 {
				files.waitingCount.Add(-1)
			}
			return result, err
		}
		if attempt == 0 {
			files.waitingCount.Add(1)
			files.logger.Error("disk is full; waiting for space", slog.Any("error", err))
		}
		files.damagedStores.removeIfRedundant(files.FS, files.logger)
		time.Sleep(fullDiskRetryInterval)
	}
}

func (f *retryingFS) retryOperation(operation func() error) error {
	_, err := retryWhileFull(f, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

func (f *retryingFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	file, err := retryWhileFull(f, open)
	if err != nil {
		return nil, err
	}
	return retryingFile{File: file, files: f}, nil
}

func (f *retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	create := func() (vfs.File, error) { return f.FS.Create(name, category) }
	if category != compactionCategory {
		return f.openFile(create)
	}
	if f.hasFailedCompaction.Load() {
		time.Sleep(compactionRetryInterval)
		f.hasFailedCompaction.Store(false)
	}
	file, err := retryWithBallast(f, create)
	if err != nil {
		return nil, f.recordCompactionError(err)
	}
	return compactionFile{File: file, files: f}, nil
}

func (f *retryingFS) recordCompactionError(err error) error {
	if isOutOfSpace(err) && !f.hasFailedCompaction.Swap(true) {
		f.logger.Warn("disk has no space for a compaction", slog.Any("error", err))
	}
	return err
}

// getCompactionConcurrency lets Pebble drop the tables of a deleted range, which needs no space, while a failed compaction
// waits for its next attempt in the only regular slot.
func (f *retryingFS) getCompactionConcurrency() (lower, upper int) {
	if f.hasFailedCompaction.Load() {
		return 1, math.MaxInt
	}
	return 1, 1
}

type compactionFile struct {
	vfs.File
	files *retryingFS
}

func (f compactionFile) Write(data []byte) (int, error) {
	size, err := retryWithBallast(f.files, newResumableWrite(f.File, data))
	return size, f.files.recordCompactionError(err)
}

func (f *retryingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f *retryingFS) Rename(oldName, newName string) error {
	return f.retryOperation(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *retryingFS) MkdirAll(directory string, mode os.FileMode) error {
	return f.retryOperation(func() error { return f.FS.MkdirAll(directory, mode) })
}

func (f *retryingFS) Lock(name string) (io.Closer, error) {
	return retryWhileFull(f, func() (io.Closer, error) { return f.FS.Lock(name) })
}

func (f *retryingFS) Unwrap() vfs.FS { return f.FS }

type retryingFile struct {
	vfs.File
	files *retryingFS
}

func (f retryingFile) Write(data []byte) (int, error) {
	return retryWhileFull(f.files, newResumableWrite(f.File, data))
}
