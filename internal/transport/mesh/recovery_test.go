package mesh

import (
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

// startPausablePair returns two connected nodes, between which a proxy forwards nothing while pause is locked.
func (c *testCluster) startPausablePair() (sender, receiver *testNode, pause *sync.RWMutex) {
	receiver, pause = c.startReceiver(anyPort), new(sync.RWMutex)
	sender = c.startSender(startProxy(c.t, receiver.GetAddress(), func(int) bool {
		pause.RLock()
		defer pause.RUnlock()
		return false
	}))
	sendUntilDelivered(c.t, sender, receiver, "before")
	return sender, receiver, pause
}

func TestSilentConnectionResumesWithoutAHandshake(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	sender, receiver, pause := c.startPausablePair()
	// No successor can complete a handshake at this address.
	sender.SetPeers(map[link.NodeID]netip.AddrPort{2: c.blackHole})
	disconnectionCount := sender.GetStats().Disconnections
	pause.Lock()
	waitUntil(t, "the connection is silent", func() bool {
		sender.GetPort(0).Send(link.Address{Node: 2}, []byte("in flight"))
		return sender.GetStats().Disconnections > disconnectionCount
	})
	sender.GetPort(0).Send(link.Address{Node: 2}, []byte("stale"))
	waitUntil(t, "a message expires in the queue", func() bool { return sender.GetStats().ExpiredDrops > 0 })
	pause.Unlock()
	sendUntilDelivered(t, sender, receiver, "after")
}

func TestOnlyPermanentConnectionsBypassTheHandshakeQueue(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	receiver := c.startReceiver(anyPort)
	receiver.handshakeSlot <- struct{}{}
	relay := c.startSender(receiver.GetAddress())
	relay.GetPort(0).Send(link.Address{Node: 2}, []byte("queued"))
	waitUntil(t, "the relay's message expires", func() bool { return relay.GetStats().ExpiredDrops > 0 })
	if count := receiver.GetStats().Handshakes; count != 0 {
		t.Fatalf("%d handshakes have started while the slot is held, expected 0", count)
	}
	peer := c.startSender(receiver.GetAddress())
	receiver.SetPeers(map[link.NodeID]netip.AddrPort{1: peer.GetAddress()})
	peer.handshakeSlot <- struct{}{}
	peer.Connect(2)
	sendUntilDelivered(t, peer, receiver, "vote")
	waitUntil(t, "the answer arrives", func() bool {
		receiver.GetPort(0).Send(link.Address{Node: 1}, []byte("answer"))
		return len(peer.deliveries) > 0
	})
	<-receiver.handshakeSlot
	sendUntilDelivered(t, relay, receiver, "request")
}

func TestAbandonedDialCostsNoHandshake(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("hasPeerClosed requires Linux")
	}
	c := newTestCluster(t)
	receiver := c.startReceiver(anyPort)
	receiver.handshakeSlot <- struct{}{}
	sender := c.startSender(receiver.GetAddress())
	sender.KeepConnected(2)
	waitUntil(t, "the ClientHello arrives", func() bool { return receiver.GetStats().ReceivedBytes > 0 })
	sender.Close()
	<-receiver.handshakeSlot
	waitUntil(t, "the connection is rejected", func() bool { return receiver.GetStats().RejectedConnections > 0 })
	if count := receiver.GetStats().Handshakes; count != 0 {
		t.Errorf("the receiver has computed %d handshakes, expected 0", count)
	}
}

func TestStalledHandshakeDelaysNoOther(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	sender := c.startSender(c.blackHole)
	sender.KeepConnected(2)
	waitUntil(t, "the first handshake waits for its peer without the slot", func() bool {
		stats := sender.GetStats()
		return stats.SentBytes > 0 && len(sender.handshakeSlot) == 0 && stats.Handshakes == 1 && stats.ConnectionCount == 1
	})
}

func TestDialsBackOffWhileThePeerRefusesTheCertificate(t *testing.T) {
	t.Parallel()
	const dialCount = 15
	c := newTestCluster(t)
	receiver := c.startReceiver(anyPort)
	startedAt := time.Now()
	c.startNode(9, c.authority, anyPort, receiver.GetAddress()).KeepConnected(2)
	waitUntil(t, "the dials are rejected", func() bool { return receiver.GetStats().RejectedConnections >= dialCount })
	if elapsed := time.Since(startedAt); elapsed < (dialCount+1)*dialInterval {
		t.Errorf("%d dials took %v, expected intervals that grow beyond %v", dialCount, elapsed, dialInterval)
	}
}
