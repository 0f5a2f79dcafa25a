package replica

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
)

func TestArchivalOfALargeBoardDelaysNoFileOfAnotherClass(t *testing.T) {
	t.Parallel()
	const strokeCount, slowSyncLatency, maxLatency = 20_000, 50 * time.Millisecond, 400 * time.Millisecond
	c := newTestCluster(t, 46, 1, 0)
	gateway, otherRoute := c.addGateway(100), testRoute
	otherRoute.ID++
	c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).drawLongStrokes(c, 1, strokeCount)
	gateway.commitRequest(otherRoute, class.Request{Kind: class.RequestBan, User: "student"})
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestEnd})
	c.disks[1].SetSyncLatency(slowSyncLatency)
	checkReadLatency := func() error {
		start := c.kernel.GetTime()
		if data, err := gateway.readFile(otherRoute, floor.FirstAuditFile); err != nil || len(data) == 0 {
			t.Fatalf("the audit file has %d bytes, error = %v", len(data), err)
		}
		if latency := c.kernel.GetTime() - start; latency > maxLatency {
			return fmt.Errorf("the read took %v, expected at most %v", latency, maxLatency)
		}
		return nil
	}
	requireSuccess(t, checkReadLatency())
	c.waitUntil(2*EndedClassLifetime, "the first chunk of the board's file", func() bool {
		return c.disks[1].Pairs[string(newChunkKey(0, testRoute.ID, floor.BoardFile, 0))] != nil
	})
	requireSuccess(t, checkReadLatency())
}

// The logs of all groups wait behind each write.
func TestTransferStoresALargeBoardInSeveralWrites(t *testing.T) {
	t.Parallel()
	t.Run("from the log", func(t *testing.T) { checkCatchUpWrites(t, 1) })
	t.Run("from a snapshot", func(t *testing.T) { checkCatchUpWrites(t, 2) })
}

// storeLargeBoard draws a board of 4 MB. The second snapshot removes its entries from memory.
func (c *testCluster) storeLargeBoard(snapshotCount uint64) {
	const strokeCount = 4000
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	teacher.drawLongStrokes(c, 1, strokeCount)
	for number := range snapshotCount {
		teacher.requireAccepted(newDraw(strokeCount + 1 + number))
		for _, node := range c.nodes {
			node.groups[0].snapshots.isRequired = true
		}
		c.kernel.RunFor(5 * time.Second)
	}
}

func checkCatchUpWrites(t *testing.T, snapshotCount uint64) {
	maxSize := 0
	c := newTestCluster(t, 47, 3, 0, func(c *testCluster) {
		c.wrapDisk = func(disk *kernel.Disk) link.Disk { return sizeRecordingDisk{disk, &maxSize} }
	})
	c.storeLargeBoard(snapshotCount)
	checkWriteSize := func() error {
		if maxSize > 2*maxBulkWriteSize {
			return fmt.Errorf("the largest write has %d bytes, expected at most %d", maxSize, 2*maxBulkWriteSize)
		}
		return nil
	}
	requireSuccess(t, checkWriteSize())
	c.restartEmpty(c.findLeader()%3 + 1)
	c.requireEqualReplicas()
	requireSuccess(t, checkWriteSize())
}
