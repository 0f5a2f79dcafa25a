package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

func TestStartFreesTheSpaceOfAnEarlierDeletion(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 56, 3, 1)
	gateway := c.addGateway(100)
	gateway.uploadSlide(testRoute, 0, func() {})
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestEnd})
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestDeleteAttendance})
	c.requireEqualFiles()
	deletion := encodeFileChange(0, &floor.FileChange{Class: testRoute.ID, DeleteBelow: floor.FirstAuditFile})
	part := floor.Part{ID: floor.PartID(testRoute.ID)}
	deletion = append(deletion, link.Mutation{Key: newPartKey(0, part.ID), End: newPartEndKey(0, part.ID)})
	for key, value := range c.disks[1].Pairs {
		deletion = append(deletion, link.Mutation{Key: []byte(key), Value: value})
	}
	var board storage
	slides := slices.Concat(encodeNoiseFile(testRoute.ID, 1), encodeNoiseFile(testRoute.ID, 2))
	for _, chunk := range slides {
		part.Data = append(part.Data, chunk.Value...)
	}
	board.putPart(0, &part)
	for name, content := range map[string][]link.Mutation{"slides": slides, "board": board.mutations} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			servers := newServerCluster(t, 1<<20)
			servers.config = c.config
			directory := servers.getDataDirectory(1)
			disk := openTestDisk(t, directory, vfs.Default)
			// The first process ends before it starts a compaction.
			disk.reclaimer.cancel = func() {}
			requireSuccess(t, disk.commitMutations(content))
			requireSuccess(t, disk.database.Flush())
			requireSuccess(t, disk.commitMutations(deletion))
			requireSuccess(t, disk.closeDatabase())
			servers.startServers(1)
			waitForTableSize(t, directory, 1<<20)
		})
	}
}

func TestOnlyAPendingDeletionNeedsSpace(t *testing.T) {
	t.Parallel()
	disk := openTestDisk(t, t.TempDir(), vfs.Default)
	// No disk has this much free space.
	disk.files.ballast.maxSize = 1 << 62
	requireSuccess(t, disk.commitMutations(encodeNoiseFile(1, 0)))
	requireSuccess(t, disk.database.Flush())
	deletion := encodeFileChange(0, &floor.FileChange{Class: 1, DeleteBelow: 1})
	if disk.needsSpaceForDeletions() || hasUnreclaimedSpace(t.Context(), disk.database, deletion[0]) {
		t.Error("a compaction is pending before the deletion")
	}
	requireSuccess(t, disk.commitMutations(deletion))
	if !disk.needsSpaceForDeletions() {
		t.Error("the deletion needs no space")
	}
	for start := time.Now(); disk.needsSpaceForDeletions(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("the deletion still needs space after a minute")
		}
	}
	requireSuccess(t, disk.closeDatabase())
}
