package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

func (c *testCluster) sumTerms(id link.NodeID) (sum uint64) {
	for _, status := range c.nodes[id].GetStatus() {
		sum += status.Term
	}
	return sum
}

func TestSlowStateMachineDelaysNoOtherShardAndCausesNoElection(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 60, 3, 0)
	initialSum := c.sumTerms(1)
	c.machineDelays = map[floor.Group]time.Duration{0: 3 * time.Second}
	delayed := c.addPerson(link.RoleStudent, "delayed", c.cores[0]).submitRequest(class.Request{Kind: class.RequestRaiseHand})
	c.kernel.RunFor(2 * time.Second)
	other := c.addPerson(link.RoleStudent, "other", c.cores[0])
	other.identity.Class.Shard = 1
	if latency := other.requireAccepted(class.Request{Kind: class.RequestRaiseHand}).latency; latency > 4*raftRound || delayed.isCompleted {
		t.Errorf("the other shard answered in %v, and the delayed request's completion is %t", latency, delayed.isCompleted)
	}
	if !c.cores[0].HasQuorum(other.getNow(), testRoute.ID) {
		t.Error("the core has no quorum while the leader's state machine is busy")
	}
	c.machineDelays = nil
	c.waitUntil(5*time.Second, "the delayed answer", func() bool { return delayed.isCompleted })
	if c.requireEqualReplicas(); c.sumTerms(1) != initialSum {
		t.Errorf("the sum of the terms went from %d to %d", initialSum, c.sumTerms(1))
	}
}

// blockedShard applies nothing until unblocked is closed.
type blockedShard struct {
	*floor.Shard
	unblocked chan struct{}
}

func (s blockedShard) Apply(index uint64, origin link.Address, proposal []byte, output floor.Output) error {
	<-s.unblocked
	return s.Shard.Apply(index, origin, proposal, output)
}

func TestServerAnswersOneShardWhileAnotherIsBlocked(t *testing.T) {
	c, unblocked := newServerCluster(t, 0), make(chan struct{})
	defer close(unblocked)
	c.config.Shards = append(c.config.Shards, c.config.Shards[0])
	c.alterNode = func(node *Node) {
		node.groups[1].machine = blockedShard{node.groups[1].machine.(*floor.Shard), unblocked}
	}
	c.startServers(1, 2, 3)
	node := link.Identity{Class: link.ClassRoute{ID: 2, Shard: 1}, Role: link.RoleNode}
	c.client.Submit(c.getNow(), 0, &node, class.Request{Kind: class.RequestEnd})
	c.runUntil("an entry in the blocked shard", func() bool {
		select {
		case unblocked <- struct{}{}:
			return true
		default:
			return false
		}
	})
	for sequence := range uint32(20) {
		c.submitStroke(sequence + 1)
		c.runUntil("the event of a stroke", func() bool { return uint32(c.state.Index) > sequence })
	}
}
