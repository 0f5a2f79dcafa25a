package replica

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

func (c *testCluster) setPairBlocked(first, second link.NodeID, isBlocked bool) {
	c.kernel.SetBlocked(c.kernel.GetNode(first), c.kernel.GetNode(second), isBlocked)
	c.kernel.SetBlocked(c.kernel.GetNode(second), c.kernel.GetNode(first), isBlocked)
}

func TestEmptyReplicaWaitsForAPeerThatMayAcceptItsPredecessor(t *testing.T) {
	checkReplacementWaits(t, (*testCluster).restartEmpty)
}

func TestRestoredReplicaWaitsForAPeerThatMayAcceptItsPredecessor(t *testing.T) {
	checkReplacementWaits(t, func(c *testCluster, id link.NodeID) { c.restoreNodes(c.takeBackup(id), id) })
}

func TestReplacementServesWhileAnotherOfFiveIsDown(t *testing.T) {
	c := newTestCluster(t, 59, 5, 1)
	dead := c.findLeader()%5 + 1
	replaced := dead%5 + 1
	c.killNode(dead)
	c.generations[replaced] = 1
	c.restartEmpty(replaced)
	c.waitUntil(3*time.Second, "the replacement serves", func() bool { return c.isServing(replaced) })
	c.killNode(replaced%5 + 1)
	c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).requireAccepted(newDraw(1))
}

func checkReplacementWaits(t *testing.T, startReplacement func(*testCluster, link.NodeID)) {
	c := newTestCluster(t, 57, 3, 1)
	follower := c.findLeader()%3 + 1
	replaced := follower%3 + 1
	c.setPairBlocked(follower, replaced, true)
	c.config.HasPredecessor = true
	startReplacement(c, replaced)
	c.kernel.RunFor(5 * time.Second)
	if status := c.getShardStatus(replaced); status.State != StateWaiting || !slices.Equal(status.WaitingFor, []link.NodeID{follower}) {
		t.Errorf("status = %+v, expected a wait for node %d", status, follower)
	}
	c.setPairBlocked(follower, replaced, false)
	c.waitUntil(3*time.Second, "the empty replica serves", func() bool { return c.isServing(replaced) })
}

// A predecessor needs only one peer that accepts it, because that peer can lead with the votes of others.
func TestEmptyReplicaOfFiveWaitsUntilNoPeerMayAcceptAPredecessor(t *testing.T) {
	for _, replacedCount := range []link.NodeID{1, 2} {
		c := newTestCluster(t, 58, 5, 1)
		stale := c.findLeader()%5 + 1
		refused, last := stale%5+1, (stale+replacedCount-1)%5+1
		c.setPairBlocked(stale, refused, true)
		c.config.HasPredecessor = true
		c.restartEmpty(refused)
		c.restartEmpty(last)
		c.kernel.RunFor(5 * time.Second)
		if status := c.getShardStatus(last); status.State != StateWaiting || len(status.WaitingFor) != 1 {
			t.Errorf("with %d empty replicas, status = %+v, expected a wait for one node", replacedCount, status)
		}
		c.setPairBlocked(stale, refused, false)
		c.waitUntil(3*time.Second, "the empty replicas serve", func() bool { return c.isServing(refused) && c.isServing(last) })
	}
}
