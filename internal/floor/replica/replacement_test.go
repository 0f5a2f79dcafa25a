package replica

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

func TestEmptyReplicaWaitsForAPeerThatMayAcceptItsPredecessor(t *testing.T) {
	c := newTestCluster(t, 57, 3, 1)
	follower := c.findLeader()%3 + 1
	replaced := follower%3 + 1
	setBlocked := func(isBlocked bool) {
		c.kernel.SetBlocked(c.kernel.GetNode(follower), c.kernel.GetNode(replaced), isBlocked)
		c.kernel.SetBlocked(c.kernel.GetNode(replaced), c.kernel.GetNode(follower), isBlocked)
	}
	setBlocked(true)
	c.restartEmpty(replaced)
	c.kernel.RunFor(5 * time.Second)
	if status := c.getShardStatus(replaced); status.State != StateWaiting || !slices.Equal(status.WaitingFor, []link.NodeID{follower}) {
		t.Errorf("status = %+v, expected a wait for node %d", status, follower)
	}
	setBlocked(false)
	c.waitUntil(3*time.Second, "the empty replica serves", func() bool { return c.isServing(replaced) })
}
