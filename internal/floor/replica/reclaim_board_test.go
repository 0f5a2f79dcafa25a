package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/floor"
)

func TestDeletionFreesTheSpaceOfAnUnarchivedBoard(t *testing.T) {
	t.Parallel()
	directory, board := t.TempDir(), make([]byte, 1500<<10)
	disk := openTestDisk(t, directory, vfs.Default)
	_, _ = rand.NewChaCha8([32]byte{}).Read(board) // It never fails.
	commitPart := func(id floor.PartID, data []byte) {
		var store storage
		store.putPart(0, &floor.Part{ID: id, Index: 2, Data: data})
		requireSuccess(t, disk.commitMutations(store.mutations))
	}
	commitPart(1, board)
	commitPart(2, []byte{1})
	requireSuccess(t, disk.database.Flush())
	requireSuccess(t, disk.commitMutations(encodeFileChange(0, &floor.FileChange{Class: 1, DeleteBelow: floor.FirstAuditFile})))
	commitPart(1, []byte{1})
	waitForTableSize(t, directory, 1<<20)
	requireSuccess(t, disk.closeDatabase())
}
