package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
)

// killMinority kills the largest minority of the nodes, which does not include nodes 1 and 2.
func (c *testCluster) killMinority() {
	for index := range len(c.disks) / 2 {
		c.killNode(link.NodeID(3 + index))
	}
	c.kernel.RunFor(2 * time.Second)
}

func (c *testCluster) transferLeadershipToThirdNode() {
	c.waitUntil(3*time.Second, "node 3 leads", func() bool {
		for _, node := range []link.NodeID{1, 2} {
			for i := 0; c.nodes[node] != nil && i < len(c.nodes[node].groups); i++ {
				c.nodes[node].groups[i].raft.TransferLeader(3)
			}
		}
		return c.findLeader() == 3
	})
}

func TestReplicaWithACurrentDiskServesAfterARestartWhileAMinorityIsDead(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount, " replicas"), func(t *testing.T) {
			c := newTestCluster(t, 62, replicaCount, 1)
			c.killMinority()
			lookUp := c.acknowledgeClass(t)
			for _, id := range []link.NodeID{1, 2, 2, 1} {
				c.killNode(id)
				c.kernel.RunFor(time.Duration(id-1) * time.Second)
				c.startNode(id)
				c.waitUntil(2*time.Second, "the restarted replica serves", func() bool { return c.isServing(id) && c.findLeader() != 0 })
				requireSuccess(t, lookUp())
			}
		})
	}
}

func TestReplicaWhoseDiskMayBeOldWaitsWhileAMinorityIsDead(t *testing.T) {
	// runOnAnotherMachine runs node 1 with a copy of its disk, and leaves the first machine's disk and witness as they were.
	runOnAnotherMachine := func(c *testCluster) {
		original := c.disks[1]
		c.disks[1] = original.TakeCopy()
		c.startNode(1)
		c.waitUntil(3*time.Second, "the copy serves", func() bool { return c.isServing(1) })
		c.killNode(1)
		c.disks[1] = original
	}
	for name, applyFault := range map[string]func(c *testCluster, oldCopy *kernel.Disk){
		"an old copy of the same run": func(c *testCluster, oldCopy *kernel.Disk) { c.disks[1].RestoreCopy(oldCopy) },
		"a torn tail":                 func(c *testCluster, _ *kernel.Disk) { c.disks[1].TearTail() },
		"an empty disk":               func(c *testCluster, _ *kernel.Disk) { c.disks[1].Wipe() },
		"a damaged disk":              func(c *testCluster, _ *kernel.Disk) { c.disks[1].Corrupt() },
		"a reboot":                    func(c *testCluster, _ *kernel.Disk) { c.disks[1].Witness = kernel.Witness{} },
		"a run on another machine":    func(c *testCluster, _ *kernel.Disk) { runOnAnotherMachine(c) },
		"a run on another machine, which node 2 knows only from its marker": func(c *testCluster, _ *kernel.Disk) {
			c.transferLeadershipToThirdNode()
			c.setPairBlocked(1, 2, true)
			runOnAnotherMachine(c)
			c.setPairBlocked(1, 2, false)
		},
		"a run on another machine after one that was not admitted": func(c *testCluster, _ *kernel.Disk) {
			c.setIsolated(1, true, false)
			c.setPairBlocked(1, 3, true)
			c.startNode(1)
			c.kernel.RunFor(time.Second)
			c.killNode(1)
			c.setIsolated(1, false, false)
			runOnAnotherMachine(c)
		},
		"a copy from before the last run": func(c *testCluster, _ *kernel.Disk) {
			copied := c.disks[1].TakeCopy()
			c.startNode(1)
			c.waitUntil(3*time.Second, "node 1 serves", func() bool { return c.isServing(1) })
			c.kernel.RunFor(time.Second)
			c.killNode(1)
			c.disks[1].RestoreCopy(copied)
		},
		"an old copy after a run without a write": func(c *testCluster, oldCopy *kernel.Disk) {
			c.startNode(1)
			c.killNode(1)
			c.disks[1].RestoreCopy(oldCopy)
		},
		"an old copy after a run that nobody has heard": func(c *testCluster, oldCopy *kernel.Disk) {
			c.setIsolated(1, true, true)
			c.disks[1].RestoreCopy(oldCopy)
			c.startNode(1)
			c.kernel.RunFor(time.Second)
			c.killNode(1)
			c.disks[1].RestoreCopy(oldCopy)
			c.setIsolated(1, false, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 63, 3, 1)
			oldCopy := c.disks[1].TakeCopy()
			lookUp := c.acknowledgeClass(t)
			c.requireEqualReplicas()
			c.killNode(1)
			applyFault(c, oldCopy)
			c.killMinority()
			for run := range 3 {
				c.killNode(1)
				c.startNode(1)
				c.kernel.RunFor(5 * time.Second)
				for _, g := range c.nodes[1].groups {
					if g.recovery.isAdmitted {
						t.Errorf("run %d: group %d was admitted, expected a wait for node 3", run, g.id)
					}
				}
			}
			c.startNode(3)
			requireSuccess(t, lookUp())
		})
	}
}

func TestReplicaServesAfterARebootWhileAnotherOfThreeIsDead(t *testing.T) {
	c := newTestCluster(t, 64, 3, 1)
	c.killMinority()
	c.killNode(1)
	c.disks[1].Witness = kernel.Witness{}
	c.startNode(1)
	c.kernel.RunFor(5 * time.Second)
	var err error
	if !c.isServing(1) {
		err = errors.New(c.getShardStatus(1).DescribeState())
	}
	knownbug.ExpectFailure(t, "K61", err)
}

func TestBothSurvivorsOfThreeServeAfterTheyRestartTogether(t *testing.T) {
	c := newTestCluster(t, 65, 3, 1)
	c.killMinority()
	c.killNode(1)
	c.killNode(2)
	c.startNode(1)
	c.startNode(2)
	c.kernel.RunFor(5 * time.Second)
	var err error
	if c.findLeader() == 0 {
		err = errors.New(c.getShardStatus(1).DescribeState())
	}
	knownbug.ExpectFailure(t, "K61", err)
}

func TestSurvivorOfThreeServesAfterAnIncarnationThatItsPeerCannotConfirm(t *testing.T) {
	for name, applyFaults := range map[string]func(c *testCluster){
		"two quick restarts": func(c *testCluster) {
			c.killMinority()
			c.killNode(1)
			c.startNode(1)
			c.kernel.RunFor(rollbackDelay / 2)
		},
		"a crash between a run's first write and its witness": func(c *testCluster) {
			c.killMinority()
			c.killNode(1)
			c.startNode(1)
			witness := c.disks[1].Witness
			c.kernel.RunFor(rollbackDelay / 2)
			c.disks[1].Witness = witness
		},
		"a restart that the peer knows only from its marker": func(c *testCluster) {
			c.transferLeadershipToThirdNode()
			c.setPairBlocked(1, 2, true)
			c.killNode(1)
			c.startNode(1)
			c.waitUntil(3*time.Second, "node 1 serves", func() bool { return c.isServing(1) })
			c.setPairBlocked(1, 2, false)
			c.killMinority()
		},
		"the peer's restart during a partition": func(c *testCluster) {
			c.setIsolated(1, true, true)
			c.killNode(2)
			c.startNode(2)
			c.waitUntil(5*time.Second, "node 2 serves", func() bool { return c.isServing(2) })
			c.setIsolated(1, false, false)
			c.kernel.RunFor(10 * time.Second)
			c.killMinority()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 66, 3, 1)
			applyFaults(c)
			c.killNode(1)
			c.startNode(1)
			c.kernel.RunFor(5 * time.Second)
			if !c.isServing(1) {
				t.Error(c.getShardStatus(1).DescribeState())
			}
		})
	}
}

func TestSurvivorOfThreeServesAfterRestartsAtAnyInterval(t *testing.T) {
	c := newTestCluster(t, 67, 3, 1)
	c.killMinority()
	lookUp := c.acknowledgeClass(t)
	for _, first := range []time.Duration{0, rollbackDelay} {
		for lifetime := first; lifetime < first+4*syncLatency; lifetime += syncLatency / 2 {
			for range 10 {
				c.killNode(1)
				c.startNode(1)
				c.kernel.RunFor(lifetime)
			}
			c.waitUntil(2*time.Second, fmt.Sprint("node 1 serves after runs of ", lifetime), func() bool { return c.isServing(1) })
			requireSuccess(t, lookUp())
		}
	}
}
