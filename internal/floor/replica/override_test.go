package replica

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

func TestOverrideKeepsTheLogOfAReplicaThatPauses(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		replicaCount int
		// silence is the part of the pause that precedes the command.
		silence time.Duration
	}{"the only log": {3, 5 * time.Second}, "the newest log": {5, 0}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 31, test.replicaCount, 0)
			emptied, lagging := c.config.Directory[1:test.replicaCount/2+2], c.config.Directory[test.replicaCount/2+2:]
			for _, id := range lagging {
				c.killNode(id)
			}
			teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
			teacher.requireAccepted(newDraw(1))
			for _, id := range emptied {
				c.restartEmpty(id)
			}
			for _, id := range lagging {
				c.startNode(id)
			}
			c.kernel.RunFor(2 * time.Second)
			c.kernel.GetNode(1).Pause()
			c.kernel.RunFor(test.silence)
			c.forceRecovery(2)
			c.kernel.RunFor(3 * forceLifetime)
			c.kernel.GetNode(1).Resume()
			c.forceRecovery(2)
			c.enterNewLogEpoch()
			teacher.requireAccepted(newDraw(2))
			if strokes := c.cores[0].listStrokeIDs(); !slices.Equal(strokes, []uint64{1, 2}) {
				t.Errorf("strokes = %v, expected 1 and 2", strokes)
			}
		})
	}
}

func TestRepeatedOverrideIncludesAReplicaThatWasReplacedSinceTheFirst(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 32, 3, 0)
	c.restartEmpty(2)
	c.restartEmpty(3)
	c.kernel.RunFor(2 * time.Second)
	c.killNode(3)
	c.forceRecovery(2)
	c.kernel.RunFor(forceLifetime - forceDelay/2)
	c.forceRecovery(2)
	c.kernel.RunFor(forceDelay)
	c.restartEmpty(3)
	c.enterNewLogEpoch()
}

func TestOverrideKeepsTheNewestLogThroughRestarts(t *testing.T) {
	t.Parallel()
	for _, restarted := range [][]link.NodeID{{1}, {1, 3, 4, 5}} {
		c := newTestCluster(t, 34, 5, 0)
		c.killNode(5)
		teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
		teacher.requireAccepted(newDraw(1))
		for _, id := range []link.NodeID{2, 3, 4} {
			c.restartEmpty(id)
		}
		c.startNode(5)
		c.kernel.RunFor(time.Second)
		c.forceRecovery(2)
		c.waitUntil(2*forceDelay, "admission", func() bool { return c.getShardStatus(2).State == StateCatchingUp })
		for _, id := range restarted {
			if c.killNode(id); id != 1 {
				c.startNode(id)
			}
		}
		c.kernel.RunFor(3 * forceDelay)
		c.startNode(1)
		c.enterNewLogEpoch()
		teacher.requireAccepted(newDraw(2))
		if strokes := c.cores[0].listStrokeIDs(); !slices.Equal(strokes, []uint64{1, 2}) {
			t.Errorf("after restarts of %v, strokes = %v, expected 1 and 2", restarted, strokes)
		}
	}
}

func TestRestoredMajorityServesWhileTheThirdNodeIsDead(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 69, 3, 0)
	backup := c.takeBackup(1)
	c.killNode(3)
	c.restoreNodes(backup, 1, 2)
	c.forceRecovery(1)
	c.kernel.RunFor(2 * forceDelay)
	gateway := c.addGateway(50)
	_, err := gateway.createClass("before the replacement")
	knownbug.ExpectFailure(t, "K134", err)
	c.restartEmpty(3)
	c.kernel.RunFor(2 * time.Second)
	_, err = gateway.createClass("after the replacement")
	requireSuccess(t, err)
}
