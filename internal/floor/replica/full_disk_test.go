package replica

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestDeletionFreesADiskWithoutSpaceForATable(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	directory := t.TempDir()
	disk := openTestDisk(t, directory, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") && measureTableSize(directory) > 1<<20 {
			return syscall.ENOSPC
		}
		return nil
	})))
	requireSuccess(t, disk.commitMutations(append(encodeNoiseFile(1, 0), encodeNoiseFile(1, 1)...)))
	requireSuccess(t, disk.database.Flush())
	isFull.Store(true)
	requireSuccess(t, disk.commitMutations(encodeFileChange(0, &floor.FileChange{Class: 1, DeleteBelow: 2})))
	time.Sleep(5 * time.Second)
	var err error
	if size := measureTableSize(directory); size > 1<<20 {
		err = fmt.Errorf("the tables take %d bytes after the deletion of all files", size)
	}
	knownbug.ExpectFailure(t, "K24", err)
	isFull.Store(false)
	waitForTableSize(t, directory, 1<<20)
	requireSuccess(t, disk.closeDatabase())
}
