package replica

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestOnlyIndependentJobsPassABulkWrite(t *testing.T) {
	g, queue := &group{}, &jobQueue{bulkOwner: 1, hasBulkWrite: true}
	var started []int
	for index, added := range []job{0: {owner: 1}, 1: {}, 2: {owner: 2}, 3: {owner: 3, isBulk: true}, 4: {owner: 3}, 5: {}, 6: {owner: 4}} {
		added.finish = func(timeline.Instant) { started = append(started, index) }
		queue.addJob(added)
	}
	for _, expected := range [][]int{{2, 6}, {0, 1, 3, 4, 5}} {
		if g.startJobs(0, queue); !slices.Equal(started, expected) {
			t.Errorf("started jobs = %v, expected %v", started, expected)
		}
		started, queue.hasBulkWrite = nil, false
	}
}

func TestTransferSurvivesARestartBetweenTheWritesOfAPart(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 48, 3, 0)
	c.storeLargeBoard(2)
	follower := c.findLeader()%3 + 1
	c.restartEmpty(follower)
	c.disks[follower].SetSyncLatency(tickInterval)
	c.waitUntil(10*time.Second, "staged segments", func() bool { return c.nodes[follower].groups[0].fileJobs.hasBulkWrite })
	c.kernel.RunFor(2 * tickInterval)
	for range 2 {
		c.killNode(follower)
		c.startNode(follower)
		c.requireEqualReplicas()
	}
	if c.nodes[follower].groups[0].newPartLoader()(floor.PartID(testRoute.ID)) == nil {
		t.Error("the store lacks the part")
	}
}

func TestStagedWritesOfASnapshotAndATransferDoNotInterleave(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 49, 3, 0)
	c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).drawLongStrokes(c, 1, 4000)
	c.kernel.RunFor(time.Second)
	g := c.nodes[3].groups[0]
	c.disks[3].SetSyncLatency(50 * time.Millisecond)
	g.snapshots.isRequired = true
	c.waitUntil(10*time.Second, "staged segments", func() bool {
		return g.snapshots.staged != nil && g.snapshots.staged.offset > maxBulkWriteSize
	})
	part := g.machine.EncodePart(floor.PartID(testRoute.ID))
	g.queuePartWrite(part)
	c.waitUntil(10*time.Second, "the snapshot", func() bool { return g.snapshots.targetIndex == 0 })
	c.kernel.RunFor(time.Second)
	if stored := g.newPartLoader()(part.ID); !slices.Equal(stored, part.Data) {
		t.Errorf("the stored part has %d bytes and differs from the written one of %d", len(stored), len(part.Data))
	}
}
