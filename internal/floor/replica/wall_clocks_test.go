package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	testUnixSeconds = 1_900_000_000
	wrongClockError = 365 * 24 * time.Hour
)

// newClusterWithClocks returns a cluster whose wall clocks are wrong by the current values of offsets.
func newClusterWithClocks(t *testing.T, replicaCount int, offsets map[link.NodeID]time.Duration) *testCluster {
	return newTestCluster(t, 30, replicaCount, 0, func(c *testCluster) {
		c.alterNode = func(node *Node) {
			node.config.ObserveConditions = func() floor.Conditions {
				return floor.Conditions{UnixSeconds: uint32(testUnixSeconds + (c.kernel.GetTime()+offsets[node.config.Self])/time.Second)}
			}
		}
	})
}

// restoreWithWrongClocks restores a backup on all nodes, corrects the clocks, and returns the backup.
func (c *testCluster) restoreWithWrongClocks(t *testing.T, offsets map[link.NodeID]time.Duration) []byte {
	backup := c.takeBackup(1)
	c.restoreNodes(backup, c.config.Directory...)
	_, err := c.addGateway(49).createClass("overruled")
	requireSuccess(t, err)
	c.kernel.RunFor(5 * time.Second)
	clear(offsets)
	return backup
}

// acknowledgeClass creates a class, and returns its lookup.
func (c *testCluster) acknowledgeClass(t *testing.T) (lookUp func() error) {
	gateway := c.addGateway(50)
	_, err := gateway.createClass("acknowledged")
	requireSuccess(t, err)
	return func() error {
		c.kernel.RunFor(5 * time.Second)
		c.requireEqualReplicas()
		_, err := gateway.runByName(gateway.LookupClass, "acknowledged")
		return err
	}
}

// restoreTwice follows restoreWithWrongClocks with a second restore and acknowledgeClass. It leaves node 1 stopped, with its disk from
// before the second restore.
func (c *testCluster) restoreTwice(t *testing.T, offsets map[link.NodeID]time.Duration) (lookUp func() error) {
	backup := c.restoreWithWrongClocks(t, offsets)
	oldCopy := c.disks[1].TakeCopy()
	c.restoreNodes(backup, c.config.Directory...)
	lookUp = c.acknowledgeClass(t)
	c.requireEqualReplicas()
	c.killNode(1)
	c.disks[1].RestoreCopy(oldCopy)
	c.kernel.RunFor(2 * time.Second)
	return lookUp
}

func (c *testCluster) restartAllNodes() {
	for _, id := range c.config.Directory {
		c.killNode(id)
		c.startNode(id)
	}
}

func TestServingMajorityOverrulesASurvivorWithAHigherLogEpoch(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{3, 5} {
		offsets := map[link.NodeID]time.Duration{1: wrongClockError, 2: wrongClockError, 3: wrongClockError}
		c := newClusterWithClocks(t, replicaCount, offsets)
		lookUp := c.restoreTwice(t, offsets)
		c.startNode(1)
		if err := lookUp(); err != nil {
			t.Errorf("%d replicas: %v", replicaCount, err)
		}
	}
}

func TestOneWrongClockDoesNotMisorderLogEpochs(t *testing.T) {
	t.Parallel()
	for wrong := range link.NodeID(3) {
		offsets := map[link.NodeID]time.Duration{wrong + 1: wrongClockError}
		c := newClusterWithClocks(t, 3, offsets)
		lookUp := c.restoreTwice(t, offsets)
		c.restartAllNodes()
		if err := lookUp(); err != nil {
			t.Errorf("with a wrong clock on node %d: %v", wrong+1, err)
		}
	}
}

func TestOperatorChoosesBetweenConflictingLogEpochs(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{3, 5} {
		offsets := map[link.NodeID]time.Duration{1: wrongClockError, 2: wrongClockError, 3: wrongClockError}
		c := newClusterWithClocks(t, replicaCount, offsets)
		lookUp := c.restoreTwice(t, offsets)
		c.restartAllNodes()
		// An override does not choose while both histories answer.
		c.forceRecovery(2)
		c.kernel.RunFor(3 * forceLifetime)
		for _, id := range c.config.Directory {
			if status := c.getShardStatus(id); status.State != StateEpochConflict {
				t.Fatalf("node %d of %d has status %+v, expected %s", id, replicaCount, status, StateEpochConflict)
			}
		}
		c.restartEmpty(1)
		requireSuccess(t, lookUp())
	}
}

func TestOperatorKeepsTheLaterLogEpochAfterAnOldDisk(t *testing.T) {
	t.Parallel()
	c := newClusterWithClocks(t, 3, nil)
	gateway := c.addGateway(50)
	_, err := gateway.createClass("earlier")
	requireSuccess(t, err)
	c.requireEqualReplicas()
	oldCopies := map[link.NodeID]*kernel.Disk{2: c.disks[2].TakeCopy(), 3: c.disks[3].TakeCopy()}
	c.restoreNodes(c.takeBackup(1), 1, 2, 3)
	_, err = gateway.createClass("acknowledged")
	requireSuccess(t, err)
	c.requireEqualReplicas()
	for _, id := range c.config.Directory[1:] {
		c.killNode(id)
		c.disks[id].RestoreCopy(oldCopies[id])
	}
	c.restartAllNodes()
	if c.kernel.RunFor(2 * time.Second); c.getShardStatus(1).State != StateEpochConflict {
		t.Fatalf("status = %+v, expected %s", c.getShardStatus(1), StateEpochConflict)
	}
	c.restartEmpty(2)
	c.restartEmpty(3)
	c.forceRecovery(1)
	c.requireEqualReplicas()
	_, err = gateway.runByName(gateway.LookupClass, "acknowledged")
	requireSuccess(t, err)
}

func TestRollbackAcknowledgesNothingWithoutARunningSurvivor(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{3, 5} {
		for _, absence := range []string{"stopped", "paused", "isolated", "replaced"} {
			offsets := map[link.NodeID]time.Duration{1: wrongClockError, 2: wrongClockError, 4: wrongClockError}
			c := newClusterWithClocks(t, replicaCount, offsets)
			backup, resume := c.restoreWithWrongClocks(t, offsets), func() { c.startNode(1) }
			switch absence {
			case "stopped":
				c.killNode(1)
			case "paused":
				c.kernel.GetNode(1).Pause()
				resume = c.kernel.GetNode(1).Resume
			case "isolated":
				c.setIsolated(1, true, true)
				resume = func() { c.setIsolated(1, false, false) }
			case "replaced":
				c.killNode(1)
				resume = func() { c.restartEmpty(1) }
			}
			c.restoreNodes(backup, c.config.Directory[1:]...)
			c.forceRecovery(2)
			if _, err := c.addGateway(51).createClass("early"); err == nil {
				t.Errorf("%d replicas: a write was acknowledged while one was %s", replicaCount, absence)
			}
			c.setIsolated(2, true, true)
			c.kernel.RunFor(time.Second)
			resume()
			c.kernel.RunFor(5 * time.Second)
			c.setIsolated(2, false, false)
			lookUp := c.acknowledgeClass(t)
			c.restartAllNodes()
			if err := lookUp(); err != nil {
				t.Errorf("%d replicas, one %s: %v", replicaCount, absence, err)
			}
		}
	}
}

func TestRollbackNeedsNoAgreementOfClocks(t *testing.T) {
	t.Parallel()
	c := newClusterWithClocks(t, 3, map[link.NodeID]time.Duration{2: wrongClockError, 3: -wrongClockError})
	backup := c.takeBackup(2)
	for range 2 {
		c.restoreNodes(backup, 1, 2, 3)
		c.enterNewLogEpoch()
	}
	requireSuccess(t, c.acknowledgeClass(t)())
}

func TestRetentionStartsNoEarlierThanTheEndWhileAReplicaIsDown(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{3, 5} {
		offsets := map[link.NodeID]time.Duration{}
		c := newClusterWithClocks(t, replicaCount, offsets)
		gateway, ranked := c.addGateway(50), floor.RankReplicas(floor.DirectoryGroup, c.config.Directory)
		for _, id := range ranked[replicaCount/2+1:] {
			c.killNode(id)
		}
		c.kernel.RunFor(time.Second)
		// The leader has never heard from the stopped replicas.
		clear(c.nodes[ranked[0]].groups[len(c.config.Shards)].clocks)
		offsets[ranked[0]] = -wrongClockError
		c.kernel.RunFor(time.Second)
		_, err := gateway.createClass("physics")
		requireSuccess(t, err)
		_, err = gateway.runByName(gateway.EndClass, "physics")
		requireSuccess(t, err)
		for expiry, expectedCount := range map[uint32]int{testUnixSeconds: 0, testUnixSeconds + 60: 1} {
			expired, err := runOperation(gateway, func(now timeline.Instant, done func([]directory.ClassRecord, error)) {
				gateway.ListEndedClasses(now, directory.EndedQuery{ExpiryUnixSeconds: expiry}, done)
			})
			if err != nil || len(expired) != expectedCount {
				t.Errorf("%d replicas: expiry %d selects %+v with error %v", replicaCount, expiry, expired, err)
			}
		}
	}
}

func TestTimeOfASlowLeaderAdvancesAfterAFollowerHasDied(t *testing.T) {
	t.Parallel()
	c := newClusterWithClocks(t, 3, map[link.NodeID]time.Duration{1: -time.Hour})
	gateway := c.addGateway(50)
	c.killNode(3)
	c.kernel.RunFor(20 * time.Second)
	report, err := runOperation(gateway, func(now timeline.Instant, done func(floor.LifecycleReport, error)) {
		gateway.ReadLifecycle(now, testRoute, done)
	})
	if expected := uint32(testUnixSeconds + 20); err != nil || report.UnixSeconds < expected {
		t.Errorf("the entry has time %d and error %v, expected at least %d", report.UnixSeconds, err, expected)
	}
}

func TestLeaderWithAFastClockDatesAnEndByTheMajority(t *testing.T) {
	t.Parallel()
	leader := floor.RankReplicas(floor.DirectoryGroup, []link.NodeID{1, 2, 3})[0]
	gateway := newClusterWithClocks(t, 3, map[link.NodeID]time.Duration{leader: wrongClockError}).addGateway(50)
	_, err := gateway.createClass("physics")
	requireSuccess(t, err)
	record, err := gateway.runByName(gateway.EndClass, "physics")
	if start := max(record.EndUnixSeconds, record.RetentionUnixSeconds); err != nil || start > testUnixSeconds+maxClockLagSeconds {
		t.Errorf("the retention starts at %d with error %v, expected about %d", start, err, testUnixSeconds)
	}
}
