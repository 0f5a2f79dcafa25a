package replica

import (
	"bytes"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
)

func TestStagedPartReplacesItsPredecessorOnlyInTheLastWrite(t *testing.T) {
	disk, store, expected := kernel.NewDisk(0), storage{}, []byte(nil)
	store.putHeader(formatVersion, 1)
	store.putLog(0, newInitialLog([]link.NodeID{1}, false))
	commitAndCompare := func() {
		t.Helper()
		disk.StartWrite(0, store.mutations)
		disk.CompleteWrite()
		store.mutations = nil
		var backup bytes.Buffer
		requireSuccess(t, writeBackup(&backup, disk))
		requireSuccess(t, VerifyBackup(&backup))
		loader := newLogLoader(1)
		requireSuccess(t, disk.Load([]byte{keyFile}, loader.loadPair))
		if parts := loader.logs[0].parts; len(parts) != min(len(expected), 1) || len(parts) > 0 && !bytes.Equal(parts[0].Data, expected) {
			t.Fatalf("the store has %d parts, or not the last complete one of %d bytes", len(parts), len(expected))
		}
	}
	for number, step := range []struct {
		// generation is 0 for a single write.
		generation    uint64
		isInterrupted bool
	}{{5, true}, {0, false}, {9, true}, {1, true}, {4, false}, {1<<64 - 1, false}, {2, true}, {3, false}, {6, true}, {0, false}} {
		// All versions have one index, as after a restart in a snapshot.
		part := floor.Part{ID: 7, Index: 2, Data: bytes.Repeat([]byte{1, 2, byte(number)}, maxBulkWriteSize-number*partSegmentSize/4)}
		write := newStagedWrite(0, []floor.Part{part}, step.generation)
		for step.generation != 0 && store.putStagedSegments(write) {
			commitAndCompare()
		}
		// The header, the snapshot and the hard state have one key each.
		keyCount := 3 + (len(part.Data)+partSegmentSize-1)/partSegmentSize
		switch {
		case step.isInterrupted:
			continue
		case step.generation == 0:
			store.putPart(0, &part)
		default:
			store.putStagedPart(0, write)
			keyCount++
		}
		expected = part.Data
		if commitAndCompare(); len(disk.Pairs) != keyCount {
			t.Fatalf("step %d leaves %d keys, expected %d", number, len(disk.Pairs), keyCount)
		}
	}
}

// drawLongStrokes adds about 880 bytes to the board for each ID from firstID to lastID.
func (p *person) drawLongStrokes(c *testCluster, firstID, lastID uint64) {
	for id := firstID; id <= lastID; id++ {
		request := newDraw(id)
		request.Board.Points = make([]class.Point, 175)
		if stroke := p.submitRequest(request); id%25 == 0 || id == lastID {
			c.waitUntil(10*time.Second, "an answer to the stroke", func() bool { return stroke.isCompleted })
		}
	}
}

func TestLargeBoardSurvivesRestartsBetweenItsWrites(t *testing.T) {
	t.Parallel()
	const strokeCount = 4000
	maxSize := 0
	c := newTestCluster(t, 44, 3, 0, func(c *testCluster) {
		c.wrapDisk = func(disk *kernel.Disk) link.Disk { return sizeRecordingDisk{disk, &maxSize} }
	})
	gateway := c.addGateway(100)
	c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).drawLongStrokes(c, 1, strokeCount)
	restartAll := func() {
		for id := link.NodeID(1); id <= 3; id++ {
			c.killNode(id)
			c.startNode(id)
		}
		c.requireEqualReplicas()
	}
	for _, isInterrupted := range []bool{true, false} {
		s := &c.nodes[1].groups[0].snapshots
		s.isRequired = true
		c.waitUntil(10*time.Second, "progress of the snapshot", func() bool {
			return isInterrupted && s.staged != nil && s.staged.offset > 2*maxBulkWriteSize || !isInterrupted && s.metadata.GetIndex() > 1
		})
		c.kernel.RunFor(3 * syncLatency)
		restartAll()
	}
	gateway.commitRequest(testRoute, class.Request{Kind: class.RequestEnd})
	c.disks[1].SetSyncLatency(tickInterval)
	c.waitUntil(2*EndedClassLifetime, "a part of the board's file", func() bool {
		return c.disks[1].Pairs[string(newChunkKey(0, testRoute.ID, floor.BoardFile, 0))] != nil
	})
	restartAll()
	c.kernel.RunFor(time.Second)
	for id, disk := range c.disks {
		data, err := readFiles(disk, 0, testRoute.ID, floor.BoardFile, floor.BoardFile+1)
		requireSuccess(t, err)
		state, err := class.DecodeState(data)
		requireSuccess(t, err)
		for strokeID := range uint64(strokeCount) {
			if state.Board.FindVisibleStroke(0, strokeID+1) == nil {
				t.Fatalf("the board of node %d lacks stroke %d", id, strokeID+1)
			}
		}
	}
	if maxSize > 2*maxBulkWriteSize {
		t.Errorf("the largest write has %d bytes, expected at most %d", maxSize, 2*maxBulkWriteSize)
	}
}

func TestStagedWriteStartsAgainAfterAnotherWriteOfItsPart(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 45, 3, 0)
	c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).drawLongStrokes(c, 1, 4000)
	g := c.nodes[3].groups[0]
	g.snapshots.isRequired = true
	c.waitUntil(10*time.Second, "staged segments", func() bool {
		return g.snapshots.staged != nil && g.snapshots.staged.offset > maxBulkWriteSize
	})
	// A transfer does this.
	g.storePart(g.machine.EncodePart(floor.PartID(testRoute.ID)))
	c.waitUntil(10*time.Second, "the snapshot", func() bool { return g.snapshots.targetIndex == 0 })
	c.kernel.RunFor(time.Second)
	c.killNode(3)
	if c.startNode(3); c.getShardStatus(3).HasLostData {
		t.Error("node 3 has replaced its store")
	}
	c.requireEqualReplicas()
}
