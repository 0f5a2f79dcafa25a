package mesh

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
)

const testTimeout = 20 * time.Second

var anyPort = netip.MustParseAddrPort("127.0.0.1:0")

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

type delivery struct {
	from    link.Address
	port    uint8
	payload []byte
}

type testNode struct {
	*Mesh
	deliveries chan delivery
}

// testCluster has nodes 1 and 2, of which only node 1 sends. Node 2 dials back to a listener that never accepts.
type testCluster struct {
	t            *testing.T
	authority    tls.Certificate
	blackHole    netip.AddrPort
	idleTimeout  time.Duration
	verifyMember func(link.NodeID, *x509.Certificate) error
}

func newTestCluster(t *testing.T) *testCluster {
	return &testCluster{
		t: t, authority: requireValue(auth.NewAuthority(time.Now())), blackHole: listenTCP(t).Addr().(*net.TCPAddr).AddrPort(),
	}
}

func listenTCP(t *testing.T) net.Listener {
	listener := requireValue(net.Listen("tcp", anyPort.String()))
	t.Cleanup(func() { listener.Close() })
	return listener
}

// listenNode returns a node that accepts no connection yet.
func (c *testCluster) listenNode(id link.NodeID, issuer tls.Certificate, listen, receiver netip.AddrPort) *testNode {
	pool := x509.NewCertPool()
	pool.AddCert(c.authority.Leaf)
	node := &testNode{deliveries: make(chan delivery, 10000)}
	node.Mesh = requireValue(Listen(Config{
		ListenAddress: listen,
		Peers:         map[link.NodeID]netip.AddrPort{1: c.blackHole, 2: receiver},
		Authority:     pool,
		IdleTimeout:   c.idleTimeout,
		VerifyMember:  c.verifyMember,
		Certificate:   requireValue(auth.NewNodeCertificate(issuer, id, time.Now())),
		Logger:        slog.New(slog.DiscardHandler),
	}))
	c.t.Cleanup(node.Close)
	return node
}

func (c *testCluster) startNode(id link.NodeID, issuer tls.Certificate, listen, receiver netip.AddrPort) *testNode {
	node := c.listenNode(id, issuer, listen, receiver)
	node.Start(func(from link.Address, port uint8, payload []byte) bool {
		node.deliveries <- delivery{from, port, payload}
		return true
	})
	return node
}

func (c *testCluster) startReceiver(listen netip.AddrPort) *testNode {
	return c.startNode(2, c.authority, listen, c.blackHole)
}

func (c *testCluster) startSender(receiver netip.AddrPort) *testNode {
	return c.startNode(1, c.authority, anyPort, receiver)
}

// sendUntilDelivered repeats text, as protocols on the mesh do, until the receiver has it.
func sendUntilDelivered(t *testing.T, sender, receiver *testNode, text string) {
	t.Helper()
	waitUntil(t, "a repeated message is delivered", func() bool {
		sender.GetPort(0).Send(link.Address{Node: 2}, []byte(text))
		for len(receiver.deliveries) > 0 {
			if string((<-receiver.deliveries).payload) == text {
				return true
			}
		}
		return false
	})
}

// startProxy forwards each new connection to target. A connection stops forwarding, silently and for
// good, at the first chunk for which shouldStall returns true, given the bytes that it has forwarded.
func startProxy(t *testing.T, target netip.AddrPort, shouldStall func(forwardedSize int) bool) netip.AddrPort {
	listener := listenTCP(t)
	forward := func(from, to net.Conn) {
		defer to.Close()
		buffer := make([]byte, 32<<10)
		for total := 0; ; {
			size, err := from.Read(buffer)
			if total += size; shouldStall(total) {
				<-t.Context().Done()
			}
			if _, writeErr := to.Write(buffer[:size]); err != nil || writeErr != nil {
				return
			}
		}
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			if dialed, err := net.Dial("tcp", target.String()); err == nil {
				go forward(accepted, dialed)
				go forward(dialed, accepted)
			}
		}
	}()
	return listener.Addr().(*net.TCPAddr).AddrPort()
}

func TestMessagesArriveInOrderWithAuthenticatedSource(t *testing.T) {
	cluster := newTestCluster(t)
	receiver := cluster.startReceiver(anyPort)
	sender := cluster.startSender(receiver.GetAddress())
	sendUntilDelivered(t, sender, receiver, "first")
	var expected [][]byte
	for index := range 1000 {
		expected = append(expected, bytes.Repeat([]byte{byte(index)}, 1+index*index%40000))
		sender.GetPort(3).Send(link.Address{Node: 2, Port: 5}, expected[index])
	}
	for index := 0; index < len(expected); {
		waitUntil(t, "a message arrives", func() bool { return len(receiver.deliveries) > 0 })
		received := <-receiver.deliveries
		if string(received.payload) == "first" {
			continue
		}
		if received.from != (link.Address{Node: 1, Port: 3}) || received.port != 5 || !bytes.Equal(received.payload, expected[index]) {
			t.Fatalf("message %d: source = %v, port = %d, size = %d", index, received.from, received.port, len(received.payload))
		}
		index++
	}
}

func TestSenderReconnectsAfterRestart(t *testing.T) {
	cluster := newTestCluster(t)
	receiver := cluster.startReceiver(anyPort)
	sender := cluster.startSender(receiver.GetAddress())
	sendUntilDelivered(t, sender, receiver, "before")
	receiver.Close()
	sendUntilDelivered(t, sender, cluster.startReceiver(receiver.GetAddress()), "after")
}

func TestSenderAbandonsSilentConnection(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	receiver := cluster.startReceiver(anyPort)
	var isPartitioned atomic.Bool
	sender := cluster.startSender(startProxy(t, receiver.GetAddress(), func(int) bool { return isPartitioned.Load() }))
	sendUntilDelivered(t, sender, receiver, "before")
	isPartitioned.Store(true)
	waitUntil(t, "the sender disconnects", func() bool { return sender.GetStats().Disconnections > 0 })
	sender.GetPort(0).Send(link.Address{Node: 2}, []byte("stale"))
	waitUntil(t, "the queued message expires", func() bool { return sender.GetStats().ExpiredDrops > 0 })
	isPartitioned.Store(false)
	healedAt := time.Now()
	sendUntilDelivered(t, sender, receiver, "after")
	t.Logf("recovered %v after the partition ended", time.Since(healedAt))
}

func TestBulkMessageDoesNotDelayOthers(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t)
	receiver := cluster.startReceiver(anyPort)
	var hasStalled atomic.Bool
	sender := cluster.startSender(startProxy(t, receiver.GetAddress(), func(size int) bool {
		return size > MaxOrderedSize/2 && hasStalled.CompareAndSwap(false, true)
	}))
	sendUntilDelivered(t, sender, receiver, "first")
	sender.GetPort(0).Send(link.Address{Node: 2}, make([]byte, MaxOrderedSize+1))
	// On the stalled connection, this message would be lost.
	sender.GetPort(0).Send(link.Address{Node: 2}, []byte("sent once"))
	waitUntil(t, "the small message arrives", func() bool {
		return len(receiver.deliveries) > 0 && string((<-receiver.deliveries).payload) == "sent once"
	})
	waitUntil(t, "the bulk connection stalls", hasStalled.Load)
	sendUntilDelivered(t, sender, receiver, strings.Repeat("x", MaxOrderedSize+1))
}

func TestDropsAreCountedByReason(t *testing.T) {
	cluster := newTestCluster(t)
	sender := cluster.startSender(cluster.blackHole)
	sender.GetPort(0).Send(link.Address{Node: 9}, []byte("unknown node"))
	sender.GetPort(0).Send(link.Address{Node: 2}, nil)
	payload := make([]byte, 1<<20-messageOverhead)
	for range orderedQueueSize>>20 + 3 {
		sender.GetPort(0).Send(link.Address{Node: 2}, payload)
	}
	if stats := sender.GetStats(); stats.InvalidDrops != 2 || stats.QueueFullDrops != 3 {
		t.Errorf("stats = %+v, expected 2 invalid drops and 3 for a full queue", stats)
	}
}

func TestReceiverRejectsForeignAndUnlistedNodes(t *testing.T) {
	cluster := newTestCluster(t)
	for id, issuer := range map[link.NodeID]tls.Certificate{1: requireValue(auth.NewAuthority(time.Now())), 9: cluster.authority} {
		receiver := cluster.startReceiver(anyPort)
		cluster.startNode(id, issuer, anyPort, receiver.GetAddress()).GetPort(0).Send(link.Address{Node: 2}, []byte("refused"))
		waitUntil(t, "the connection is rejected", func() bool { return receiver.GetStats().RejectedConnections > 1 })
		if len(receiver.deliveries) > 0 {
			t.Errorf("node %d: a message was delivered", id)
		}
	}
}

func TestSenderRejectsOtherNodeAtPeerAddress(t *testing.T) {
	cluster := newTestCluster(t)
	other := cluster.startNode(3, cluster.authority, anyPort, cluster.blackHole)
	sender := cluster.startSender(other.GetAddress())
	sender.GetPort(0).Send(link.Address{Node: 2}, []byte("for node 2"))
	waitUntil(t, "the message expires", func() bool { return sender.GetStats().ExpiredDrops == 1 })
	if len(other.deliveries) > 0 {
		t.Error("node 3 received the message for node 2")
	}
}

func TestReadMessageRefusesOversizedAndTruncatedInput(t *testing.T) {
	oversized := append(binary.BigEndian.AppendUint32(nil, MaxMessageSize+1), 0, 0)
	if _, err := readMessage(bytes.NewReader(oversized)); err == nil || !strings.Contains(err.Error(), "expected at most") {
		t.Errorf("oversized: error = %v", err)
	}
	if _, err := readMessage(bytes.NewReader([]byte{0, 0, 0, 2, 0, 0, 1})); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("truncated: error = %v", err)
	}
}

func TestConnectionsLastOnlyWhileTheyAreUsedOrHeld(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.idleTimeout = 300 * time.Millisecond
	receiver := c.startReceiver(anyPort)
	sender := c.startSender(receiver.GetAddress())
	receiver.SetPeers(map[link.NodeID]netip.AddrPort{1: sender.GetAddress()})
	hasConnections := func(count int) bool {
		return sender.GetStats().ConnectionCount == count && receiver.GetStats().ConnectionCount == count
	}
	sendUntilDelivered(t, sender, receiver, "first")
	if stats := receiver.GetStats(); stats.ConnectionCount > 1 || stats.ReceivedBytes == 0 {
		t.Errorf("after a message without an answer the receiver has %+v, expected one connection", stats)
	}
	waitUntil(t, "the idle connection is closed", func() bool { return hasConnections(0) })
	waitUntil(t, "the receiver dials back for a held connection", func() bool {
		sender.KeepConnected(2)
		return hasConnections(2)
	})
	waitUntil(t, "both are closed after the hold", func() bool { return hasConnections(0) })
	sendUntilDelivered(t, sender, receiver, "second")
}

func TestDialsToAnUnreachableNodeBackOffUnlessItIsPermanent(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	var dialCounts [2]atomic.Int32
	for index := range dialCounts {
		listener := listenTCP(t)
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				dialCounts[index].Add(1)
				connection.Close()
			}
		}()
		if sender := c.startSender(listener.Addr().(*net.TCPAddr).AddrPort()); index == 0 {
			sender.Connect(2)
		} else {
			sender.KeepConnected(2)
		}
	}
	waitUntil(t, "the permanent peer has had many more dials", func() bool {
		return dialCounts[1].Load() > 0 && dialCounts[0].Load() > dialCounts[1].Load()+8
	})
}
