package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
)

// A replica whose disk was full has space for the missed files only after the deletions.
func TestTransferTakesDeletionsBeforeFiles(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 53, 3, 1)
	gateway, deleted := c.addGateway(100), link.ClassRoute{ID: testRoute.ID + 100}
	gateway.uploadSlide(deleted, 0, func() {})
	gateway.commitRequest(deleted, class.Request{Kind: class.RequestEnd})
	c.requireEqualFiles()
	c.killNode(3)
	gateway.commitRequest(deleted, class.Request{Kind: class.RequestDeleteAttendance})
	c.addLargeClasses(3)
	c.startNode(3)
	hasSlide := func(id class.ID) bool { return c.disks[3].Pairs[string(newChunkKey(0, id, 1, 0))] != nil }
	if !hasSlide(deleted.ID) {
		t.Fatal("node 3 lacks the slide before the transfer")
	}
	c.waitUntil(10*time.Second, "a missed slide", func() bool { return hasSlide(testRoute.ID + 1) })
	if hasSlide(deleted.ID) {
		t.Error("node 3 stores a missed slide, and still has the deleted one")
	}
	c.requireEqualFiles()
}

// An operator deletes classes only after the transfer has filled the disk.
func TestTransferTakesDeletionsThatFollowItsStart(t *testing.T) {
	t.Parallel()
	const classCount = 12
	c := newTestCluster(t, 54, 3, 1)
	gateway, stored := c.addGateway(100), link.ClassRoute{ID: testRoute.ID + 100}
	gateway.uploadSlide(stored, 0, func() {})
	c.requireEqualFiles()
	c.killNode(3)
	c.addLargeClasses(classCount)
	c.kernel.GetNodePath(1, 3).SetParams(c.kernel.GetTime(), netem.Params{Delay: 100 * time.Millisecond})
	c.startNode(3)
	hasSlide := func(id class.ID) bool { return c.disks[3].Pairs[string(newChunkKey(0, id, 1, 0))] != nil }
	c.waitUntil(10*time.Second, "the first missed slide", func() bool { return hasSlide(testRoute.ID + 1) })
	// Node 3 has the first class from before the transfer and the second from it. The third is staged.
	for _, id := range []class.ID{stored.ID, testRoute.ID + 1, testRoute.ID + classCount - 1} {
		gateway.commitRequest(link.ClassRoute{ID: id}, class.Request{Kind: class.RequestEnd})
		gateway.commitRequest(link.ClassRoute{ID: id}, class.Request{Kind: class.RequestDeleteAttendance})
	}
	if hasSlide(testRoute.ID + classCount - 2) {
		t.Fatal("the transfer is almost complete before the deletions")
	}
	c.waitUntil(20*time.Second, "the last missed slide", func() bool { return hasSlide(testRoute.ID + classCount) })
	if hasSlide(stored.ID) || hasSlide(testRoute.ID+1) {
		t.Error("node 3 stores the last missed slide, and still has a deleted one")
	}
	c.requireEqualFiles()
}

func TestRestartedFirstTransferTakesDeletionsBeforeFiles(t *testing.T) {
	t.Parallel()
	const classCount = 12
	c := newTestCluster(t, 56, 3, 1)
	gateway, deleted := c.addGateway(100), link.ClassRoute{ID: testRoute.ID + classCount - 2}
	c.killNode(3)
	clear(c.disks[3].Pairs)
	c.addLargeClasses(classCount)
	c.kernel.GetNodePath(1, 3).SetParams(c.kernel.GetTime(), netem.Params{Delay: 100 * time.Millisecond})
	c.startNode(3)
	hasSlide := func(id class.ID) bool { return c.disks[3].Pairs[string(newChunkKey(0, id, 1, 0))] != nil }
	c.waitUntil(30*time.Second, "the slide that will be deleted", func() bool { return hasSlide(deleted.ID) })
	c.killNode(3)
	gateway.commitRequest(deleted, class.Request{Kind: class.RequestEnd})
	gateway.commitRequest(deleted, class.Request{Kind: class.RequestDeleteAttendance})
	gateway.uploadSlide(testRoute, 0, func() {})
	c.startNode(3)
	c.waitUntil(30*time.Second, "a missed slide", func() bool { return hasSlide(testRoute.ID) })
	if hasSlide(deleted.ID) {
		t.Error("node 3 stores a missed slide, and still has the deleted one")
	}
}

type fakeReclaimingDisk struct {
	link.Disk
	needsSpace bool
}

func (d *fakeReclaimingDisk) needsSpaceForDeletions() bool { return d.needsSpace }

func TestTransferLeavesScarceSpaceToADeletion(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 55, 3, 1)
	disk := &fakeReclaimingDisk{Disk: c.nodes[3].storage.disk, needsSpace: true}
	c.nodes[3].storage.disk = disk
	c.setIsolated(3, true, true)
	c.addLargeClasses(2)
	c.setIsolated(3, false, false)
	c.kernel.RunFor(5 * time.Second)
	if chunkCount := len(listChunks(c.disks[3])); chunkCount > 0 {
		t.Errorf("node 3 has stored %d chunks while a deletion needs the space", chunkCount)
	}
	disk.needsSpace = false
	c.requireEqualFiles()
}
