package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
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
