package replica

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func (c *testCluster) getRoute() link.ClassRoute {
	route := testRoute
	route.LogEpoch = c.logEpoch
	return route
}

// enterNewLogEpoch waits until the cores learn of a rollback, and then moves them and the people to the new epoch.
func (c *testCluster) enterNewLogEpoch() {
	c.t.Helper()
	c.waitUntil(3*time.Second, "notice of the rollback", func() (isRolledBack bool) {
		c.cores[0].host.Call(func(now timeline.Instant) { isRolledBack = c.cores[0].IsRolledBack(now, c.getRoute()) })
		return isRolledBack
	})
	c.logEpoch = floor.GetLogEpoch(c.getShardStatus(c.findLeader()).Term)
	for _, core := range c.cores {
		c.kernel.GetNode(core.id).Kill()
		core.stamps = wire.Stamps{}
		core.startProcess()
		core.watchClass(0)
	}
	for _, p := range c.people {
		p.identity.Class = c.getRoute()
	}
}

func (c *testCluster) takeBackup(id link.NodeID) []byte {
	var backup bytes.Buffer
	if err := writeBackup(&backup, c.disks[id]); err != nil {
		c.t.Fatalf("back up node %d: %v", id, err)
	}
	return backup.Bytes()
}

func (c *testCluster) restoreNodes(backup []byte, ids ...link.NodeID) {
	config := c.config
	for _, config.Self = range ids {
		disk := c.disks[config.Self]
		c.killNode(config.Self)
		disk.Wipe()
		err := restoreGroups(config, func(mutations []link.Mutation) error {
			disk.StartWrite(0, mutations)
			disk.CompleteWrite()
			return nil
		}, []io.ReadSeeker{bytes.NewReader(backup)})
		if err != nil {
			c.t.Fatalf("restore node %d: %v", config.Self, err)
		}
	}
	clear(c.events)
	for _, id := range ids {
		c.startNode(id)
	}
}

func (c *testCluster) restartEmpty(id link.NodeID) {
	c.killNode(id)
	c.disks[id].Wipe()
	c.startNode(id)
}

func (f *frontend) listStrokeIDs() (ids []uint64) {
	for stroke := range f.state.Board.GetStrokes(0) {
		ids = append(ids, stroke.ID)
	}
	return ids
}

// newRecoveredCluster returns a healthy cluster with a forced recovery in its past, which takes a snapshot after every entry.
func newRecoveredCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 21, 3, 1)
	c.restartEmpty(2)
	c.restartEmpty(3)
	c.forceRecovery(2)
	c.enterNewLogEpoch()
	c.requireEqualReplicas()
	c.kernel.RunFor(forceLifetime)
	return c
}

// addLargeClasses gives shard 0 classes whose files each take a response of a transfer.
func (c *testCluster) addLargeClasses(classCount int) {
	gateway, route := c.addGateway(60), testRoute
	for range classCount {
		route.ID++
		for page := range uint16(chunkBatchSize/len(newSlideImage(0)) + 1) {
			gateway.uploadSlide(route, page, func() {})
		}
	}
}

func (c *testCluster) waitForPartialSnapshot(id link.NodeID) {
	c.t.Helper()
	c.waitUntil(10*time.Second, "a stored part of a transfer", func() bool {
		g := c.nodes[id].groups[0]
		return g.transfer.offer != nil && g.hasPartialSnapshot() && len(g.transfer.staged) == 1
	})
}

func TestEachRestoreStartsALogEpochThatIgnoresEarlierClients(t *testing.T) {
	c := newTestCluster(t, 20, 3, 0)
	c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).requireAccepted(newDraw(1))
	c.requireEqualReplicas()
	backup := c.takeBackup(2)
	for round := range uint64(2) {
		stale := c.addPerson(link.RoleTeacher, "stale", c.cores[0])
		stale.requireAccepted(newDraw(100))
		c.restoreNodes(backup, 1, 2, 3)
		unanswered, staleRoute := stale.submitRequest(newDraw(101)), c.getRoute()
		c.kernel.RunFor(2 * time.Second)
		c.enterNewLogEpoch()
		stale.identity.Class = staleRoute
		c.addPerson(link.RoleTeacher, "current", c.cores[0]).identity.Session += round
		c.people[len(c.people)-1].requireAccepted(newDraw(2 + round))
		c.kernel.RunFor(time.Second)
		if strokes := c.cores[1].listStrokeIDs(); unanswered.isCompleted || !slices.Equal(strokes, []uint64{1, 2 + round}) {
			t.Fatalf("restore %d: strokes = %v, and the stale request's completion is %t", round+1, strokes, unanswered.isCompleted)
		}
		stale.outbox = class.Outbox{}
	}
}

func TestRestoreOfOneReplicaKeepsTheLogEpoch(t *testing.T) {
	c := newTestCluster(t, 22, 3, 0)
	teacher, backup := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]), c.takeBackup(2)
	teacher.requireAccepted(newDraw(1))
	c.restoreNodes(backup, 1)
	c.requireEqualReplicas()
	if index := teacher.requireAccepted(newDraw(2)).answer.Index; index != 3 {
		t.Errorf("the next stroke has index %d", index)
	}
}

func TestRollbackToAPartialSnapshotServesEveryClass(t *testing.T) {
	for name, rollBack := range map[string]func(*testCluster){
		"restore": func(c *testCluster) { c.restoreNodes(c.takeBackup(3), 1, 2, 3) },
		"forced recovery": func(c *testCluster) {
			c.restartEmpty(1)
			c.restartEmpty(2)
			c.forceRecovery(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 23, 3, 1)
			teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
			c.setIsolated(3, true, true)
			c.addLargeClasses(3)
			teacher.requireAccepted(newDraw(1))
			c.setIsolated(3, false, false)
			c.waitForPartialSnapshot(3)
			rollBack(c)
			c.kernel.RunFor(2 * time.Second)
			c.enterNewLogEpoch()
			teacher.requireAccepted(newDraw(2))
			c.killNode(3)
			c.startNode(3)
			c.restartEmpty(1)
			if c.requireEqualReplicas(); !slices.Equal(c.cores[0].listStrokeIDs(), []uint64{1, 2}) {
				t.Errorf("strokes = %v", c.cores[0].listStrokeIDs())
			}
		})
	}
}

func TestSlowTransferFinishesAfterAForcedRecovery(t *testing.T) {
	c := newRecoveredCluster(t)
	c.addLargeClasses(8)
	c.jobDuration = snapshotTimeout / 8
	c.restartEmpty(2)
	original := c.nodes[2].groups[0]
	elapsed := c.waitUntil(time.Minute, "recovery", func() bool { return c.isServing(2) })
	if c.nodes[2].groups[0] != original {
		t.Error("the replica has discarded the parts of its own transfer")
	}
	if elapsed < snapshotTimeout {
		t.Errorf("the transfer took %v, expected more than snapshotTimeout", elapsed)
	}
}

func TestReplicaFromBeforeAForcedRecoveryWaitsForWhatItAcknowledgedSince(t *testing.T) {
	c := newTestCluster(t, 24, 3, 1)
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	teacher.requireAccepted(newDraw(1))
	oldCopy := c.disks[2].TakeCopy()
	c.restartEmpty(2)
	c.restartEmpty(3)
	c.forceRecovery(2)
	c.enterNewLogEpoch()
	c.kernel.RunFor(2 * forceLifetime)
	c.addLargeClasses(1)
	c.killNode(3)
	teacher.requireAccepted(newDraw(2))
	c.killNode(2)
	c.disks[2].RestoreCopy(oldCopy)
	c.disks[3].SetSyncLatency(stallTimeout / 2)
	c.startNode(2)
	c.startNode(3)
	original := c.nodes[2].groups[0]
	c.waitUntil(10*time.Second, "reset", func() bool { return c.nodes[2].groups[0] != original })
	if recovery := &c.nodes[2].groups[0].recovery; recovery.required != original.recovery.required {
		t.Errorf("the reset has lowered the required position from %v to %v", original.recovery.required, recovery.required)
	}
	c.killNode(1)
	c.killNode(3)
	c.disks[3].SetSyncLatency(syncLatency)
	c.startNode(3)
	c.kernel.RunFor(5 * time.Second)
	c.startNode(1)
	if index := teacher.requireAccepted(newDraw(3)).answer.Index; index != 4 {
		t.Errorf("the next stroke has index %d", index)
	}
}

func TestEmptyReplicaCountsAsLostUntilItHasCaughtUp(t *testing.T) {
	c := newTestCluster(t, 25, 3, 1)
	c.killNode(3)
	c.addLargeClasses(3)
	// Slow jobs keep node 3 from completing its own transfer first.
	c.jobDuration = 100 * time.Millisecond
	c.restartEmpty(2)
	c.startNode(3)
	c.waitUntil(time.Second, "admission", func() bool { return c.nodes[2].groups[0].transfer.offer != nil })
	if c.nodes[3].groups[0].lastPosition.Index >= c.getShardStatus(1).SnapshotIndex {
		t.Fatal("node 3 has already caught up")
	}
	c.restartEmpty(1)
	c.kernel.RunFor(3 * time.Second)
	if status := c.getShardStatus(1); status.State != StateMajorityLost || c.findLeader() != 0 {
		t.Errorf("status = %+v, leader = %d", status, c.findLeader())
	}
}

func TestDamagedStoreShowsThatEmptyPeersAreNotNew(t *testing.T) {
	c := newTestCluster(t, 26, 3, 0)
	c.killNode(1)
	c.disks[1].Corrupt()
	c.restartEmpty(2)
	c.restartEmpty(3)
	c.startNode(1)
	c.kernel.RunFor(3 * time.Second)
	if status := c.getShardStatus(1); status.State != StateMajorityLost || c.findLeader() != 0 {
		t.Errorf("status = %+v, leader = %d", status, c.findLeader())
	}
}

func TestBarrierWaitsForEveryAcknowledgedWrite(t *testing.T) {
	c := newTestCluster(t, 27, 3, 1)
	hasPassed := func(id link.NodeID, number uint64) (hasPassed bool) {
		c.receivers[id].host.Call(func(timeline.Instant) { hasPassed = c.nodes[id].pollBarrier(number) == nil })
		c.kernel.RunFor(barrierPollInterval)
		return hasPassed
	}
	c.waitUntil(time.Second, "barrier of a healthy follower", func() bool { return hasPassed(3, 1) })
	c.setIsolated(3, true, true)
	c.addLargeClasses(3)
	acknowledgedIndex := c.getShardStatus(1).AppliedIndex
	for range 20 {
		if hasPassed(3, 2) {
			t.Fatal("an isolated node has passed a barrier")
		}
	}
	c.setIsolated(3, false, false)
	c.jobDuration = 100 * time.Millisecond
	c.waitUntil(10*time.Second, "barrier after the partition", func() bool { return hasPassed(3, 2) })
	if index := c.getShardStatus(3).AppliedIndex; index < acknowledgedIndex {
		t.Errorf("the barrier has passed at index %d, expected at least %d", index, acknowledgedIndex)
	}
}

func TestGatewayHasNoOutdatedLogEpochAfterAQuickRestore(t *testing.T) {
	c := newTestCluster(t, 28, 3, 0)
	gateway := c.addGateway(50)
	gateway.host.Call(func(timeline.Instant) { gateway.FollowLogEpochs() })
	c.kernel.RunFor(time.Second)
	// The gateway has yet to connect to the new processes.
	for _, id := range c.config.Directory {
		c.setPairBlocked(50, id, true)
	}
	c.restoreNodes(c.takeBackup(1), 1, 2, 3)
	c.waitUntil(2*time.Second, "a leader", func() bool { return c.findLeader() != 0 })
	gateway.host.Call(func(now timeline.Instant) {
		if epoch, isCurrent := gateway.GetLogEpoch(now, 0); isCurrent {
			t.Errorf("the gateway takes log epoch %d for current", epoch)
		}
	})
	for _, id := range c.config.Directory {
		c.setPairBlocked(50, id, false)
	}
	c.kernel.RunFor(time.Second)
	c.restoreNodes(c.takeBackup(1), 1, 2, 3)
	c.waitUntil(2*time.Second, "a leader", func() bool { return c.findLeader() != 0 })
	c.kernel.RunFor(oneWayDelay + syncLatency)
	gateway.host.Call(func(now timeline.Instant) {
		if epoch, _ := gateway.GetLogEpoch(now, 0); epoch != floor.GetLogEpoch(c.getShardStatus(c.findLeader()).Term) {
			t.Errorf("the gateway has log epoch %d after the announcement of a later epoch's leader", epoch)
		}
	})
}
