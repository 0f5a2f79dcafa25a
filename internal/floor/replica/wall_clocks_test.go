package replica

import (
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/knownbug"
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

// restoreTwice restores one backup on all nodes, corrects the clocks, and restores it again without node 1, which stop takes away.
// It returns a lookup of a class that is created afterwards.
func (c *testCluster) restoreTwice(t *testing.T, offsets map[link.NodeID]time.Duration, stop func(link.NodeID)) (lookUp func() error) {
	backup, gateway := c.takeBackup(1), c.addGateway(50)
	c.restoreNodes(backup, c.config.Directory...)
	_, err := gateway.createClass("overruled")
	requireSuccess(t, err)
	c.kernel.RunFor(5 * time.Second)
	clear(offsets)
	stop(1)
	c.restoreNodes(backup, c.config.Directory[1:]...)
	c.forceRecovery(2)
	c.kernel.RunFor(2 * forceLifetime)
	_, err = gateway.createClass("acknowledged")
	requireSuccess(t, err)
	return func() error {
		c.kernel.RunFor(5 * time.Second)
		c.requireEqualReplicas()
		_, err := gateway.runByName(gateway.LookupClass, "acknowledged")
		return err
	}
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
		for _, absence := range []string{"stopped", "paused", "isolated"} {
			offsets := map[link.NodeID]time.Duration{1: wrongClockError, 2: wrongClockError, 3: wrongClockError}
			c := newClusterWithClocks(t, replicaCount, offsets)
			stop, resume := c.killNode, func() { c.startNode(1) }
			switch absence {
			case "paused":
				stop, resume = func(id link.NodeID) { c.kernel.GetNode(id).Pause() }, c.kernel.GetNode(1).Resume
			case "isolated":
				stop, resume = func(id link.NodeID) { c.setIsolated(id, true, true) }, func() { c.setIsolated(1, false, false) }
			}
			lookUp := c.restoreTwice(t, offsets, stop)
			resume()
			if err := lookUp(); err != nil {
				t.Errorf("%d replicas, one %s: %v", replicaCount, absence, err)
			}
		}
	}
}

func TestOneWrongClockDoesNotMisorderLogEpochs(t *testing.T) {
	t.Parallel()
	for wrong := range link.NodeID(3) {
		offsets := map[link.NodeID]time.Duration{wrong + 1: wrongClockError}
		c := newClusterWithClocks(t, 3, offsets)
		lookUp := c.restoreTwice(t, offsets, c.killNode)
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
		lookUp := c.restoreTwice(t, offsets, c.killNode)
		c.restartAllNodes()
		// An override does not choose while both histories answer.
		c.forceRecovery(2)
		c.kernel.RunFor(3 * forceLifetime)
		for _, id := range c.config.Directory {
			if status := c.getShardStatus(id); status.State != StateEpochConflict {
				t.Fatalf("node %d of %d has status %+v, expected %s", id, replicaCount, status, StateEpochConflict)
			}
		}
		c.killNode(1)
		c.kernel.RunFor(2 * time.Second)
		c.forceRecovery(2)
		c.kernel.RunFor(2 * forceLifetime)
		c.startNode(1)
		requireSuccess(t, lookUp())
	}
}

func TestOperatorKeepsTheLaterLogEpochAfterAnOldDisk(t *testing.T) {
	t.Parallel()
	c := newClusterWithClocks(t, 3, nil)
	gateway := c.addGateway(50)
	_, err := gateway.createClass("earlier")
	requireSuccess(t, err)
	overrideWithout := func(id link.NodeID) {
		c.killNode(id)
		c.kernel.RunFor(2 * time.Second)
		c.forceRecovery(1)
		c.kernel.RunFor(2 * forceLifetime)
	}
	oldCopy := c.disks[2].TakeCopy()
	c.restartAllNodes()
	overrideWithout(3)
	_, err = gateway.createClass("acknowledged")
	requireSuccess(t, err)
	c.killNode(2)
	c.disks[2].RestoreCopy(oldCopy)
	c.restartAllNodes()
	if c.kernel.RunFor(2 * time.Second); c.getShardStatus(1).State != StateEpochConflict {
		t.Fatalf("status = %+v, expected %s", c.getShardStatus(1), StateEpochConflict)
	}
	overrideWithout(3)
	c.startNode(3)
	c.requireEqualReplicas()
	_, err = gateway.runByName(gateway.LookupClass, "acknowledged")
	requireSuccess(t, err)
}

func TestRunningSurvivorLosesAnElectionAfterWrongClocks(t *testing.T) {
	t.Parallel()
	offsets := map[link.NodeID]time.Duration{1: wrongClockError, 2: wrongClockError}
	c := newClusterWithClocks(t, 3, offsets)
	lookUp := c.restoreTwice(t, offsets, func(id link.NodeID) { c.setIsolated(id, true, true) })
	c.setIsolated(2, true, true)
	c.kernel.RunFor(time.Second)
	c.setIsolated(1, false, false)
	c.kernel.RunFor(5 * time.Second)
	c.setIsolated(2, false, false)
	knownbug.ExpectFailure(t, "K2", lookUp())
}

func TestRollbackWaitsUntilAMajorityOfClocksAgree(t *testing.T) {
	t.Parallel()
	offsets := map[link.NodeID]time.Duration{3: -wrongClockError}
	c := newClusterWithClocks(t, 3, offsets)
	c.killNode(1)
	c.restoreNodes(c.takeBackup(2), 2, 3)
	c.forceRecovery(2)
	c.kernel.RunFor(3 * forceLifetime)
	if state := c.getShardStatus(2).DescribeState(); !strings.Contains(state, "clocks") || c.findLeader() != 0 {
		t.Fatalf("state = %q and leader = %d, expected a wait for the clocks", state, c.findLeader())
	}
	clear(offsets)
	c.forceRecovery(2)
	c.enterNewLogEpoch()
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
			expired, err := runOperation(gateway, func(now timeline.Instant, done func([]floor.ClassRecord, error)) {
				gateway.ListEndedClasses(now, floor.EndedQuery{ExpiryUnixSeconds: expiry}, done)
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
