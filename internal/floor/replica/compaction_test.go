package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// Each deletion or erasure forces a snapshot, and the part of a running class is in every transfer.
func TestFollowerCatchesUpAlthoughForcedSnapshotsOutpaceItsTransfer(t *testing.T) {
	t.Parallel()
	const follower, strokeCount, snapshotInterval = link.NodeID(3), 3000, time.Second
	c := newTestCluster(t, 63, 3, 0)
	c.setIsolated(follower, true, true)
	teacher, strokeID := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]), uint64(0)
	drawStroke := func() {
		strokeID++
		request := newDraw(strokeID)
		request.Board.Points = make([]class.Point, 175)
		teacher.requireAccepted(request)
	}
	leader := c.nodes[1].groups[0]
	forceSnapshot := func() {
		drawStroke()
		leader.snapshots.isRequired = true
		c.kernel.RunFor(snapshotInterval)
	}
	for range strokeCount {
		drawStroke()
	}
	forceSnapshot()
	forceSnapshot()
	// The transfer takes several times snapshotInterval.
	c.nodes[1].mesh = &slowMesh{Mesh: c.nodes[1].mesh, cluster: c, bitsPerSecond: 20e6}
	c.setIsolated(follower, false, false)
	for range 60 {
		forceSnapshot()
	}
	if actual := c.nodes[follower].groups[0].appliedIndex; actual != leader.appliedIndex {
		t.Errorf("the follower has applied index %d, expected %d", actual, leader.appliedIndex)
	}
}
