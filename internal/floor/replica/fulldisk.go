package replica

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fullDiskRetryInterval is the period at which a write to a full disk is tried again.
const fullDiskRetryInterval = 100 * time.Millisecond

// retryingFS turns a full disk into a slow one: an operation that needs space blocks until there is some.
// Pebble would end the process instead. A failed fsync is not repeated, because the kernel may have
// discarded the pages.
type retryingFS struct {
	vfs.FS
	logger       *slog.Logger
	waitingCount atomic.Int32
}

func retryWhileFull[T any](files *retryingFS, operation func() (T, error)) (T, error) {
	for attempt := 0; ; attempt++ {
		result, err := operation()
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			if attempt > 0 {
				files.waitingCount.Add(-1)
			}
			return result, err
		}
		if attempt == 0 {
			files.waitingCount.Add(1)
			files.logger.Error("disk is full; waiting for space", slog.Any("error", err))
		}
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
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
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

// Write continues a partial write where it stopped.
func (f retryingFile) Write(data []byte) (int, error) {
	writtenSize := 0
	return retryWhileFull(f.files, func() (int, error) {
		size, err := f.File.Write(data[writtenSize:])
		writtenSize += size
		return writtenSize, err
	})
}
