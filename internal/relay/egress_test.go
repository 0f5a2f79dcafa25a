package relay

import (
	"sync/atomic"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/wire"
)

const ownNode, otherNode link.NodeID = 7, 8

// newEgressCluster has one of the workers that share egressTotal, on a relay that may send 12 Mbit/s.
func newEgressCluster(egressTotal *atomic.Uint64) *busyCluster {
	c := newBusyCluster(false, 0)
	c.worker = NewWorker(Config{
		Self: link.Address{Node: ownNode}, WorkerCount: 1, EgressLimit: 12_000 * congestion.Kbps, AddEgress: egressTotal.Add,
		GetParents: func(link.ClassRoute) []link.NodeID { return []link.NodeID{1} },
	}, c, nil)
	return c
}

func (c *busyCluster) addChildNode(node link.NodeID) {
	conn := link.ConnID(len(c.viewers) + 1)
	child := c.addPeer(conn, stream.Policy{IsProvisioned: true})
	c.viewers = append(c.viewers, child)
	c.worker.HandleOpen(c.now, conn, &link.Identity{Class: link.ClassRoute{ID: 1}, Role: link.RoleNode, Node: node})
	subscription := wire.Subscription{Version: 1, Active: true, Video: wire.AllVideo, Delay: stream.MaxAudioAge}
	child.QueueChunk(stream.MessageQueue, wire.AppendSubscription(nil, &subscription), stream.OriginControl)
	child.Flush(c.now, stream.Annotations{})
}

func TestCopiesForOtherWorkersAreNoEgress(t *testing.T) {
	for node, expectsShedding := range map[link.NodeID]bool{ownNode: false, otherNode: true} {
		c := newEgressCluster(new(atomic.Uint64))
		c.addViewers(3, link.ClassRoute{ID: 1})
		for range 15 {
			c.addChildNode(node)
		}
		c.runFor(5 * time.Second)
		if level := c.worker.GetStats().ShedLevel; level > 0 != expectsShedding {
			t.Errorf("with children of node %d, the shed level is %d, expected isShedding = %t", node, level, expectsShedding)
		}
	}
}

func TestEgressLimitAppliesToTheSumOfAllWorkers(t *testing.T) {
	for viewerCount, expectsShedding := range map[int]bool{1: false, 6: true} {
		egressTotal := new(atomic.Uint64)
		first, second := newEgressCluster(egressTotal), newEgressCluster(egressTotal)
		first.addViewers(6, link.ClassRoute{ID: 1})
		second.addViewers(viewerCount, link.ClassRoute{ID: 1})
		isShedding := false
		for range 500 {
			first.runFor(10 * time.Millisecond)
			second.runFor(10 * time.Millisecond)
			isShedding = isShedding || first.worker.GetStats().ShedLevel > 0
		}
		if isShedding != expectsShedding {
			t.Errorf("with %d viewers at the second worker, isShedding = %t, expected %t", viewerCount, isShedding, expectsShedding)
		}
	}
}
