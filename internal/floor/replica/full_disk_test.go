package replica

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

// measureUsedSize counts a file of the ballast with the space that it has allocated.
func measureUsedSize(directory string) (size int64) {
	// A file can vanish during the walk, and then takes no space.
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, _ error) error {
		if filepath.Base(filepath.Dir(path)) == "ballast" {
			size += ballastFileSize
		} else if info != nil && !info.IsDir() {
			size += info.Size()
		}
		return nil
	})
	return size
}

func TestDeletionFreesADiskWithoutSpaceForATable(t *testing.T) {
	t.Parallel()
	const fileCount = 2
	var capacity atomic.Int64
	directory := t.TempDir()
	disk := openTestDisk(t, directory, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if limit := capacity.Load(); limit != 0 && op.Kind == errorfs.OpFileWrite && measureUsedSize(directory) >= limit {
			return syscall.ENOSPC
		}
		return nil
	})))
	for file := range floor.FileID(fileCount) {
		requireSuccess(t, disk.commitMutations(append(encodeNoiseFile(1, file), encodeNoiseFile(2, file)[0])))
	}
	requireSuccess(t, disk.database.Flush())
	disk.files.ballast.adjustSize(disk.getStorePath())
	// Earlier writes have taken all that they can.
	for disk.files.ballast.releaseFile() {
		capacity.Store(measureUsedSize(directory))
	}
	capacity.Store(measureUsedSize(directory) + 1)
	requireSuccess(t, disk.commitMutations(encodeFileChange(0, &floor.FileChange{Class: 1, DeleteBelow: fileCount})))
	start := time.Now()
	waitForTableSize(t, directory, 1<<20)
	if duration := time.Since(start); duration > 5*time.Second {
		t.Errorf("the space was freed after %v, expected at most 5 s", duration)
	}
	requireSuccess(t, disk.closeDatabase())
}

func TestFullDiskDeletesADamagedStoreOnlyOnceEveryGroupHasALeader(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	damagedPath := filepath.Join(directory, damagedStorePrefix+"1")
	disk := openTestDisk(t, directory, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, err := os.Stat(damagedPath); err == nil && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})))
	requireSuccess(t, os.Mkdir(damagedPath, 0o700))
	disk.StartWrite(0, encodeNoiseFile(1, 0))
	for leader, timeout := range []time.Duration{3 * fullDiskRetryInterval, time.Minute} {
		disk.files.damagedStores.observeStatus(func() []GroupStatus { return []GroupStatus{{Leader: 1}, {Leader: link.NodeID(leader)}} })
		isWritten := false
		select {
		case err := <-disk.completions:
			isWritten = err == nil
		case <-time.After(timeout):
		}
		if isWritten != (leader != 0) {
			t.Fatalf("with leader %d, the write's completion is %t", leader, isWritten)
		}
	}
	requireSuccess(t, disk.closeDatabase())
}

func TestBallastReturnsAfterItsRemoval(t *testing.T) {
	t.Parallel()
	disk := openTestDisk(t, t.TempDir(), vfs.Default)
	requireSuccess(t, disk.commitMutations(encodeNoiseFile(1, 0)))
	for round := range 2 {
		disk.files.ballast.adjustSize(disk.getStorePath())
		if files, err := os.ReadDir(disk.files.ballast.directory); len(files) != 2 {
			t.Errorf("round %d: the ballast has %d files and error %v, expected 2", round, len(files), err)
		}
		requireSuccess(t, os.RemoveAll(disk.files.ballast.directory))
	}
	requireSuccess(t, disk.closeDatabase())
}

func TestRestartDoesNotReleaseTheBallast(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	first, linkPath := openBallast(vfs.Default, directory), filepath.Join(directory, "link")
	first.moveTowardCount(1)
	requireSuccess(t, os.Link(first.getPath(0), linkPath))
	openBallast(vfs.Default, directory)
	before, err := os.Stat(linkPath)
	requireSuccess(t, err)
	if after, err := os.Stat(first.getPath(0)); err != nil || !os.SameFile(before, after) {
		t.Errorf("the restart has replaced a file, whose space another program can take meanwhile; error = %v", err)
	}
}
