package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func (c *testCluster) getShardStatus(id link.NodeID) *GroupStatus { return &c.nodes[id].GetStatus()[0] }

func (c *testCluster) forceRecovery(id link.NodeID) {
	c.receivers[id].host.Call(func(now timeline.Instant) { c.nodes[id].ForceRecovery(now) })
}

func TestFirstBootTakesFewRoundTrips(t *testing.T) {
	c := newTestCluster(t, 1, 5, 0)
	for _, id := range c.config.Directory {
		c.killNode(id)
		c.disks[id].Wipe()
	}
	for _, id := range c.config.Directory[1:] {
		c.startNode(id)
	}
	c.kernel.RunFor(2 * time.Second)
	if status := c.getShardStatus(2); status.DescribeState() != "waiting for its last member, node 1" {
		t.Errorf("status without node 1 is %q", status.DescribeState())
	}
	c.startNode(1)
	elapsed := c.waitUntil(time.Second, "first leader", func() bool { return c.findLeader() != 0 })
	if t.Logf("leader after %v", elapsed); elapsed > 12*raftRound {
		t.Errorf("the first election took %v", elapsed)
	}
}

func TestReplicaWithLostDataWaitsForTheOnlyOtherHolder(t *testing.T) {
	for name, damage := range map[string]func(disk, oldCopy *kernel.Disk){
		"empty":   func(disk, _ *kernel.Disk) { disk.Wipe() },
		"old":     (*kernel.Disk).RestoreCopy,
		"torn":    func(disk, _ *kernel.Disk) { disk.TearTail() },
		"corrupt": func(disk, _ *kernel.Disk) { disk.Corrupt() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 2, 3, 0)
			teacher, oldCopy := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]), c.disks[2].TakeCopy()
			c.setIsolated(3, true, true)
			teacher.requireAccepted(newDraw(1))
			c.kernel.GetNode(1).Pause()
			c.killNode(2)
			damage(c.disks[2], oldCopy)
			c.startNode(2)
			c.setIsolated(3, false, false)
			second := teacher.submitRequest(newDraw(2))
			c.kernel.RunFor(5 * time.Second)
			if status := c.getShardStatus(2); second.isCompleted || status.State != StateWaiting ||
				!slices.Equal(status.WaitingFor, []link.NodeID{1}) {
				t.Fatalf("without node 1: completed=%t, status %+v", second.isCompleted, status)
			}
			c.kernel.GetNode(1).Resume()
			c.waitUntil(3*time.Second, "answer", teacher.isIdle)
			if c.requireEqualReplicas(); second.answer.Index != 3 {
				t.Errorf("the second stroke has index %d", second.answer.Index)
			}
		})
	}
}

func TestWipedReplicaRejoinsWhileAnotherIsDown(t *testing.T) {
	c := newTestCluster(t, 3, 5, 1<<10)
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	for i := range uint64(20) {
		teacher.requireAccepted(newDraw(i))
	}
	c.killNode(5)
	c.killNode(4)
	c.disks[4].Wipe()
	c.startNode(4)
	t.Logf("caught up after %v", c.waitUntil(2*time.Second, "recovery", func() bool { return c.isServing(4) }))
	c.killNode(c.findLeader())
	if index := teacher.requireAccepted(newDraw(20)).answer.Index; index != 22 {
		t.Errorf("the next stroke has index %d", index)
	}
}

func TestRestartWithIntactDiskCausesNoElection(t *testing.T) {
	c := newTestCluster(t, 4, 3, 0)
	term := c.getShardStatus(1).Term
	c.killNode(3)
	c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).requireAccepted(newDraw(1))
	c.startNode(3)
	if c.requireEqualReplicas(); c.getShardStatus(1).Term != term {
		t.Errorf("the term went from %d to %d", term, c.getShardStatus(1).Term)
	}
}

func TestReplacementEndsWaitForLastMember(t *testing.T) {
	c := newTestCluster(t, 5, 5, 0)
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	teacher.requireAccepted(newDraw(1))
	for _, id := range c.config.Directory {
		c.killNode(id)
	}
	c.startNode(2)
	c.startNode(3)
	c.startNode(4)
	c.forceRecovery(2)
	c.kernel.RunFor(3 * time.Second)
	if status := c.getShardStatus(2); status.State != StateWaiting {
		t.Fatalf("an override without all replicas has led to status %+v", status)
	}
	c.restartEmpty(1)
	c.restartEmpty(5)
	groups := slices.Clone(c.nodes[3].groups)
	c.requireWithin(5*time.Second, func() {
		if index := teacher.requireAccepted(newDraw(2)).answer.Index; index != 3 || !slices.Equal(groups, c.nodes[3].groups) {
			t.Errorf("the next stroke has index %d, or node 3 has discarded its state", index)
		}
	})
	c.requireEqualReplicas()
}

func TestLossOfMajorityWaitsForOperator(t *testing.T) {
	for name, damage := range map[string]func(*kernel.Disk){"empty": (*kernel.Disk).Wipe, "corrupt": (*kernel.Disk).Corrupt} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 6, 3, 0)
			teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
			teacher.requireAccepted(newDraw(1))
			// The second restart must not make the replicas forget their loss.
			for round := range 2 {
				for _, id := range []link.NodeID{1, 2} {
					if c.killNode(id); round == 0 {
						damage(c.disks[id])
					}
					c.startNode(id)
				}
				c.kernel.RunFor(2 * time.Second)
				if status := c.getShardStatus(1); status.State != StateMajorityLost {
					t.Fatalf("round %d: status is %+v", round, status)
				}
			}
			c.forceRecovery(1)
			c.requireWithin(5*time.Second, func() {
				c.enterNewLogEpoch()
				if index := teacher.requireAccepted(newDraw(2)).answer.Index; index != 3 {
					t.Errorf("the next stroke has index %d", index)
				}
			})
		})
	}
}

func TestFullDisks(t *testing.T) {
	for _, fullCount := range []int{1, 2} {
		t.Run(fmt.Sprint(fullCount, " of 3"), func(t *testing.T) {
			c := newTestCluster(t, 7, 3, 0)
			for _, id := range c.config.Directory[:fullCount] {
				c.disks[id].SetFull(true)
			}
			teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
			stroke := teacher.submitRequest(newDraw(1))
			c.kernel.RunFor(2 * time.Second)
			if status := c.getShardStatus(1); status.State != StateDiskStalled || stroke.isCompleted != (fullCount == 1) {
				t.Fatalf("completed=%t, and the first leader has status %+v", stroke.isCompleted, status)
			}
			for _, disk := range c.disks {
				disk.SetFull(false)
			}
			c.waitUntil(3*time.Second, "answer", teacher.isIdle)
			c.requireEqualReplicas()
		})
	}
}

// TestReplicaAheadOfOverrideRejoins loses an acknowledged stroke through an override. Its only holder then
// returns with its old disk, and must adopt the group's history.
func TestReplicaAheadOfOverrideRejoins(t *testing.T) {
	for _, snapshotLogSize := range []int{0, 1} {
		c := newTestCluster(t, 8, 3, snapshotLogSize)
		teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
		teacher.requireAccepted(newDraw(1))
		c.setIsolated(3, true, true)
		for i := range uint64(5) {
			teacher.requireAccepted(newDraw(2 + i))
		}
		oldCopy := c.disks[1].TakeCopy()
		c.restartEmpty(1)
		c.restartEmpty(2)
		c.setIsolated(3, false, false)
		c.forceRecovery(2)
		c.requireWithin(5*time.Second, func() {
			c.enterNewLogEpoch()
			c.addPerson(link.RoleStudent, "student", c.cores[0]).requireAccepted(class.Request{Kind: class.RequestRaiseHand})
		})
		c.killNode(1)
		c.disks[1].RestoreCopy(oldCopy)
		c.startNode(1)
		c.kernel.RunFor(time.Second)
		c.requireEqualReplicas()
		c.killNode(1)
		c.startNode(1)
		c.requireEqualReplicas()
	}
}

func TestReplacementEndsWaitForLostEntry(t *testing.T) {
	c := newTestCluster(t, 9, 3, 0)
	c.killNode(2)
	c.killNode(3)
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	teacher.submitRequest(newDraw(1))
	c.kernel.RunFor(time.Second)
	c.startNode(2)
	c.startNode(3)
	c.waitUntil(time.Second, "admission", func() bool {
		return c.getShardStatus(2).State == StateCatchingUp && c.getShardStatus(3).State == StateCatchingUp
	})
	c.killNode(1)
	c.kernel.RunFor(3 * time.Second)
	if status := c.getShardStatus(2); status.DescribeState() != "waiting for its last member, node 1" {
		t.Fatalf("status without the holder of the newest log is %q", status.DescribeState())
	}
	c.restartEmpty(1)
	c.waitUntil(3*time.Second, "answer", teacher.isIdle)
	c.requireEqualReplicas()
}

// TestTwoWipedFollowersRejoin makes the leader hand over to a follower that has just lost its disk too.
func TestTwoWipedFollowersRejoin(t *testing.T) {
	c := newTestCluster(t, 10, 5, 0)
	c.maxMessageCount = 50_000
	teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
	teacher.requireAccepted(newDraw(1))
	c.kernel.RunFor(100 * time.Millisecond)
	c.killNode(2)
	c.disks[2].Wipe()
	c.startNode(2)
	c.kernel.RunFor(25 * time.Millisecond)
	c.killNode(3)
	c.disks[3].Wipe()
	c.kernel.RunFor(150 * time.Millisecond)
	c.startNode(3)
	teacher.requireAccepted(newDraw(2))
	c.requireEqualReplicas()
}

func TestCaughtUpReplicaIsNotCountedAsLostAfterRestart(t *testing.T) {
	c := newTestCluster(t, 11, 3, 0)
	c.killNode(2)
	c.disks[2].Corrupt()
	c.disks[2].SetSyncLatency(20 * time.Millisecond)
	c.startNode(2)
	c.waitUntil(3*time.Second, "recovery", func() bool { return c.isServing(2) })
	c.killNode(2)
	c.killNode(3)
	c.disks[3].Wipe()
	c.startNode(2)
	c.startNode(3)
	c.requireEqualReplicas()
}

// requireWithin fails the test if run takes more virtual time than timeout.
func (c *testCluster) requireWithin(timeout time.Duration, run func()) {
	c.t.Helper()
	start := c.kernel.GetTime()
	run()
	if elapsed := c.kernel.GetTime() - start; elapsed > timeout {
		c.t.Fatalf("the answer took %v, expected at most %v", elapsed, timeout)
	}
}
