package replica

import (
	"context"
	"errors"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	ballastFileSize = 1 << 20
	// Half of maxBallastSize holds a compaction of level 0 into the base level. That shrinks with a small disk, as does the ballast.
	maxBallastSize, diskSizePerBallastSize = 384 << 20, 10
	ballastInterval                        = time.Second
)

// ballast is disk space that the store holds in empty files, because Pebble must write before a deletion frees anything. A write
// that finds the disk full releases one file at a time: half of them to keep the node serving until somebody deletes a class, and
// the rest for that deletion. It is safe for concurrent use.
type ballast struct {
	files     vfs.FS
	directory string
	maxSize   int64
	// isReclaiming is set while a deletion waits for its compaction.
	isReclaiming atomic.Bool

	mutex sync.Mutex
	// The files have the numbers below fileCount, and only a deletion releases the first reservedCount.
	fileCount, reservedCount int
}

func openBallast(files vfs.FS, dataDirectory string) *ballast {
	b := &ballast{files: files, directory: filepath.Join(dataDirectory, "ballast")}
	if usage, err := files.GetDiskUsage(dataDirectory); err == nil {
		b.maxSize = int64(min(usage.TotalBytes/diskSizePerBallastSize, maxBallastSize))
	}
	// Without a list, growth overwrites whatever exists.
	names, _ := files.List(b.directory)
	b.fileCount, b.reservedCount = len(names), len(names)/2
	for number := range b.fileCount {
		// A copy of the data directory has the files without their space. adjustSize replaces a ballast that lacks a file.
		_ = b.allocateFile(b.getPath(number))
	}
	return b
}

func (b *ballast) getPath(number int) string { return filepath.Join(b.directory, strconv.Itoa(number)) }

// releaseFile reports whether a write that has found the disk full should try again at once.
func (b *ballast) releaseFile() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	canRelease := b.fileCount > b.reservedCount || b.fileCount > 0 && b.isReclaiming.Load()
	if canRelease {
		b.removeLastFile()
	}
	return canRelease
}

func (b *ballast) removeLastFile() {
	b.fileCount--
	// An operator may have removed it.
	_ = b.files.Remove(b.getPath(b.fileCount))
}

// run keeps the ballast in proportion to the store at storePath, until ctx ends.
func (b *ballast) run(ctx context.Context, storePath string) {
	for ticks := time.Tick(ballastInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			b.adjustSize(storePath)
		}
	}
}

// resetIfAltered starts from no files if an operator has removed some.
func (b *ballast) resetIfAltered() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A directory that is absent has no names.
	if names, _ := b.files.List(b.directory); len(names) != b.fileCount && b.files.RemoveAll(b.directory) == nil {
		b.fileCount, b.reservedCount = 0, 0
	}
}

func (b *ballast) adjustSize(storePath string) {
	b.resetIfAltered()
	for targetCount, hasMoved := b.getTargetCount(storePath), true; hasMoved; {
		hasMoved = b.moveTowardCount(targetCount)
	}
}

// getTargetCount returns at most twice the store's size, because no compaction writes more than the store holds.
func (b *ballast) getTargetCount(storePath string) int {
	names, err := b.files.List(storePath)
	if err != nil {
		return 0
	}
	var size int64
	for index := 0; index < len(names) && size < b.maxSize; index++ {
		if info, err := b.files.Stat(filepath.Join(storePath, names[index])); err == nil {
			size += 2 * info.Size()
		}
	}
	return int(min(size, b.maxSize) / ballastFileSize)
}

// moveTowardCount adds or removes one file, and reports whether it did. It adds none while space is scarce.
func (b *ballast) moveTowardCount(targetCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.fileCount > targetCount {
		b.removeLastFile()
		b.reservedCount = b.fileCount / 2
		return true
	}
	usage, err := b.files.GetDiskUsage(filepath.Dir(b.directory))
	if b.fileCount == targetCount || b.isReclaiming.Load() || err != nil || usage.AvailBytes < uint64(targetCount)*ballastFileSize {
		return false
	}
	b.fileCount++
	if b.allocateFile(b.getPath(b.fileCount-1)) != nil {
		b.removeLastFile()
		return false
	}
	b.reservedCount = max(b.reservedCount, b.fileCount/2)
	return true
}

func (b *ballast) allocateFile(path string) error {
	if err := b.files.MkdirAll(b.directory, 0o700); err != nil {
		return err
	}
	file, err := b.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, ballastFileSize), file.Close())
}
