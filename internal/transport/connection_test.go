package transport

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol/handshake"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/admission"
	"zuhra.academy/classroom/internal/transport/udp"
)

func TestDatagramsCrossInBothDirections(t *testing.T) {
	server := startServer(t, ServerConfig{WorkerCount: 2})
	var largestPacket atomic.Int64
	client := startFilteredClient(t, func(_ bool, datagram []byte) bool {
		largestPacket.Store(max(largestPacket.Load(), int64(len(datagram))))
		return true
	})
	target, ticket := server.issueTicket(getFingerprint(client.certificate))
	client.dialTarget(target, DialConfig{})
	dialed, accepted := client.events.expectEvent(t, eventOpen), server.events.expectEvent(t, eventOpen)
	expectedPeer := ticket.Identity
	expectedPeer.Prefix = admission.GetPrefix(netip.MustParseAddr("127.0.0.1"))
	if dialed.peer != nil || *accepted.peer != expectedPeer {
		t.Fatalf("peers are %v and %v, expected nil and %v", dialed.peer, accepted.peer, expectedPeer)
	}

	// Runs that end by a shorter size, by a longer one, and by the limits of a message and the arena.
	sizes := []int{1, 500, 500, 20, 20, 700, 800}
	for range 130 {
		sizes = append(sizes, link.LargeDatagramSize)
	}
	for range 70 {
		sizes = append(sizes, 9)
	}
	var datagrams [][]byte
	for index, size := range sizes {
		datagrams = append(datagrams, bytes.Repeat([]byte{byte(index)}, size))
	}
	invalid := [][]byte{{}, make([]byte, link.LargeDatagramSize+1)}
	sendDatagrams(t, dialed, append(invalid, datagrams...)...)
	sendDatagrams(t, accepted, datagrams...)
	for _, expected := range datagrams {
		server.events.expectDatagram(t, expected)
		client.events.expectDatagram(t, expected)
	}
	if count := client.GetStats().Drops[DropBadSize]; count != 2 {
		t.Errorf("DropBadSize is %d, expected 2", count)
	}
	if size := largestPacket.Load(); size != MaxPacketSize {
		t.Errorf("the largest packet has %d bytes, expected %d", size, MaxPacketSize)
	}
}

func TestCloseReachesThePeerOnly(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), startClient(t)
	dialed, accepted := client.connectTo(t, server)
	callOnLoop(t, dialed.endpoint, func() { dialed.endpoint.Close(dialed.conn) })
	if closed := server.events.expectEvent(t, eventClose); closed.conn != accepted.conn {
		t.Errorf("closed connection is %d, expected %d", closed.conn, accepted.conn)
	}

	// connectTo fails if the closing side got an event.
	_, second := client.connectTo(t, server)
	if second.conn == accepted.conn {
		t.Errorf("ConnID %d was reused", second.conn)
	}
	sendDatagrams(t, accepted, []byte("for the closed connection"))
	callOnLoop(t, second.endpoint, func() { second.endpoint.Close(second.conn) })
	client.events.expectEvent(t, eventClose)
}

func TestSilentPeerExpires(t *testing.T) {
	server, client := newTestServer(t, ServerConfig{}), startClient(t)
	runInBackground(t, server.Run)
	dialed, accepted := client.connectTo(t, server)
	callOnLoop(t, dialed.endpoint, func() { dialed.endpoint.loop.closeConnection(dialed.endpoint.firstConnection, notifyNobody) })
	waitUntil(t, "the client has no connection", func() bool { return client.GetStats().ConnectionCount == 0 })
	client.connectTo(t, server) // Fails if the server saw a close.

	callOnLoop(t, accepted.endpoint, func() {
		c := accepted.endpoint.findConnection(accepted.conn)
		c.lastReceived = c.lastReceived.Add(-defaultIdleTimeout)
	})
	if closed := server.events.expectEvent(t, eventClose); closed.conn != accepted.conn {
		t.Errorf("expired connection is %d, expected %d", closed.conn, accepted.conn)
	}
}

func TestConsentChecksOutliveTheTicket(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), startClient(t)
	dialed, accepted := client.connectTo(t, server)
	server.tickets.Clear()
	start := udp.Now()
	for _, side := range []event{accepted, dialed} {
		waitUntil(t, "a consent check has refreshed the connection", func() (isRefreshed bool) {
			callOnLoop(t, side.endpoint, func() {
				isRefreshed = side.endpoint.findConnection(side.conn).lastReceived > start.Add(time.Second)
			})
			return isRefreshed
		})
	}
}

func TestDialFailsWithHandleClose(t *testing.T) {
	client := startClient(t)
	for name, config := range map[string]DialConfig{
		"no resolver": {},
		"resolver error": {Resolve: func(link.Address, link.ClassRoute) (DialTarget, error) {
			return DialTarget{}, errors.New("unknown node")
		}},
		"no address": {Resolve: func(link.Address, link.ClassRoute) (DialTarget, error) { return DialTarget{}, nil }},
	} {
		e := client.NewEndpoint(config)
		e.Attach(&recorder{e, client.events})
		var conn link.ConnID
		callOnLoop(t, e, func() {
			conn = e.Dial(serverAddress, testRoute)
			if len(client.events) > 0 {
				t.Errorf("%s: Dial called back into the machine", name)
			}
		})
		if closed := client.events.expectEvent(t, eventClose); closed.conn != conn {
			t.Errorf("%s: closed connection is %d, expected %d", name, closed.conn, conn)
		}
	}
}

func TestHandshakesCompleteAt40PercentLoss(t *testing.T) {
	const connectionCount = 40
	server := startServer(t, ServerConfig{WorkerCount: 2})
	random := rand.New(rand.NewPCG(1, 2))
	client := startFilteredClient(t, func(bool, []byte) bool { return random.Float64() >= 0.4 })
	for range connectionCount {
		target, _ := server.issueTicket(getFingerprint(client.certificate))
		client.dialTarget(target, DialConfig{})
	}
	for range connectionCount {
		client.events.expectEvent(t, eventOpen)
		server.events.expectEvent(t, eventOpen)
	}
}

func TestDialFailsWhenTheServerHasForgottenItsHandshake(t *testing.T) {
	server := startServer(t, ServerConfig{})
	var hasSecondFlight, hasForgotten atomic.Bool
	client := startFilteredClient(t, func(isOutbound bool, datagram []byte) bool {
		if isOutbound && startsWithMessage(datagram, handshake.TypeCertificate) {
			hasSecondFlight.Store(true)
		}
		return !hasSecondFlight.Load() || hasForgotten.Load()
	})
	target, _ := server.issueTicket(getFingerprint(client.certificate))
	client.dialTarget(target, DialConfig{})
	waitUntil(t, "the client has sent its second flight", hasSecondFlight.Load)
	loop := server.loops[0]
	callOnLoop(t, loop.acceptor, func() { loop.closeConnection(loop.acceptor.firstConnection, notifyMachine) })
	hasForgotten.Store(true)
	start := time.Now()
	if client.events.expectEvent(t, eventClose); time.Since(start) > client.setupTimeout/2 {
		t.Errorf("the dial failed after %v, expected well before its timeout of %v", time.Since(start), client.setupTimeout)
	}
}

func TestFinalFlightIsReplayedOnRequest(t *testing.T) {
	server := startServer(t, ServerConfig{})
	lostCount := 0
	client := startFilteredClient(t, func(isOutbound bool, datagram []byte) bool {
		const changeCipherSpec = 20
		if isOutbound || datagram[0] != changeCipherSpec {
			return true
		}
		lostCount++
		return lostCount > (finalFlightRepeatCount+1)*finalFlightCopyCount
	})
	client.connectTo(t, server)
}

func TestRebindMigratesAcrossWorkers(t *testing.T) {
	const rebindCount = 24
	server, client := startServer(t, ServerConfig{WorkerCount: 4}), startClient(t)
	dialed, accepted := client.connectTo(t, server)
	sendDatagrams(t, dialed, []byte("first"))
	server.events.expectDatagram(t, []byte("first"))
	for index := range rebindCount {
		callOnLoop(t, dialed.endpoint, func() {
			if err := dialed.endpoint.Rebind(); err != nil {
				t.Error(err)
			}
		})
		waitUntil(t, "the server has migrated", func() bool { return server.GetStats().Migrations == uint64(index+1) })
		datagram := fmt.Append(nil, "after rebind ", index)
		sendDatagrams(t, accepted, datagram)
		client.events.expectDatagram(t, datagram)
		sendDatagrams(t, dialed, datagram)
		server.events.expectDatagram(t, datagram)
	}
	// All addresses hash to the owner with probability 4^-24.
	if server.loops[1].listener != 0 && server.GetStats().ForwardedPackets == 0 {
		t.Error("no packet was forwarded between workers")
	}
}

func TestConnectionFollowsTheSourceAddress(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), startClient(t)
	target, _ := server.issueTicket(getFingerprint(client.certificate))
	var hasChanged atomic.Bool
	client.dialTarget(target, DialConfig{FindSourceAddress: func(remote netip.AddrPort) netip.Addr {
		if hasChanged.Load() {
			return udp.FindSourceAddress(remote).Next()
		}
		return udp.FindSourceAddress(remote)
	}})
	dialed := client.events.expectEvent(t, eventOpen)
	server.events.expectEvent(t, eventOpen)
	for expectedCount, isChanged := range []bool{false, true} {
		hasChanged.Store(isChanged)
		for range 2 {
			time.Sleep(2 * sourceCheckInterval)
			sendDatagrams(t, dialed, []byte("hello"))
			server.events.expectDatagram(t, []byte("hello"))
		}
		waitUntil(t, "the server has counted the migrations", func() bool { return server.GetStats().Migrations == uint64(expectedCount) })
	}
}

func TestRebindBeforeAnySRTPMigrates(t *testing.T) {
	server, client := startServer(t, ServerConfig{WorkerCount: 4}), startClient(t)
	dialed, accepted := client.connectTo(t, server)
	callOnLoop(t, dialed.endpoint, func() { _ = dialed.endpoint.Rebind() })
	waitUntil(t, "the server has migrated", func() bool { return server.GetStats().Migrations == 1 })
	sendDatagrams(t, accepted, []byte("hello"))
	client.events.expectDatagram(t, []byte("hello"))
}

func TestChosenSourceAddressReachesTheServer(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux routes all of 127.0.0.0/8")
	}
	server, client := startServer(t, ServerConfig{}), startClient(t)
	target, _ := server.issueTicket(getFingerprint(client.certificate))
	expected := netip.MustParseAddr("127.0.0.9")
	client.dialTarget(target, DialConfig{LocalAddress: expected})
	accepted := server.events.expectEvent(t, eventOpen)
	callOnLoop(t, accepted.endpoint, func() {
		if actual := accepted.endpoint.findConnection(accepted.conn).remote.Addr(); actual != expected {
			t.Errorf("remote address is %v, expected %v", actual, expected)
		}
	})
}

func TestWorkersConnectInProcess(t *testing.T) {
	server := newTestServer(t, ServerConfig{WorkerCount: 2})
	dialer, dialerEvents := server.GetEndpoint(0), newEventQueue()
	dialer.Attach(&recorder{dialer, dialerEvents})
	runInBackground(t, server.Run)

	callOnLoop(t, dialer, func() { dialer.Dial(link.Address{Node: serverNode, Port: 1}, testRoute) })
	dialed, accepted := dialerEvents.expectEvent(t, eventOpen), server.events.expectEvent(t, eventOpen)
	if expected := (link.Identity{Class: testRoute, Role: link.RoleNode, Node: serverNode}); dialed.peer != nil ||
		*accepted.peer != expected {
		t.Fatalf("peers are %v and %v, expected nil and %v", dialed.peer, accepted.peer, expected)
	}
	sendDatagrams(t, dialed, []byte("up"))
	sendDatagrams(t, accepted, []byte("down"), []byte("again"))
	server.events.expectDatagram(t, []byte("up"))
	dialerEvents.expectDatagram(t, []byte("down"))
	dialerEvents.expectDatagram(t, []byte("again"))
	callOnLoop(t, dialer, func() { dialer.Close(dialed.conn) })
	server.events.expectEvent(t, eventClose)

	callOnLoop(t, dialer, func() { dialer.Dial(link.Address{Node: serverNode, Port: 2}, testRoute) })
	dialerEvents.expectEvent(t, eventClose)
	if stats := server.GetStats(); stats.UDP.SentPackets != 0 || stats.ConnectionCount != 0 {
		t.Errorf("sent %d packets and kept %d connections, expected none", stats.UDP.SentPackets, stats.ConnectionCount)
	}
}

func TestSecondServerCannotShareThePort(t *testing.T) {
	first := startServer(t, ServerConfig{WorkerCount: 2})
	config := first.config
	config.Address = first.GetAddress()
	if second, err := Listen(config); err == nil {
		t.Errorf("a second server bound %v: %v", config.Address, second.Close())
	}
}

func TestChecksOfADeadTargetSlowDown(t *testing.T) {
	const start timeline.Instant = 1e6
	l := &Loop{setupTimeout: defaultSetupTimeout}
	c := &connection{kind: kindDialed, setup: &setup{deadline: start.Add(defaultSetupTimeout)}}
	countsBySecond := make([]int, defaultSetupTimeout/time.Second)
	for now := start; now < c.setup.deadline; now = now.Add(l.getCheckInterval(c, now)) {
		countsBySecond[now.Sub(start)/time.Second]++
	}
	if countsBySecond[0] != 20 || slices.Max(countsBySecond[1:]) != 5 {
		t.Errorf("requests in each second = %v, expected 20 and then 5", countsBySecond)
	}
}

func TestUnansweredFlightSlowsDown(t *testing.T) {
	server := startServer(t, ServerConfig{})
	helloCount, start := 0, time.Now()
	roundDuration := make(chan time.Duration, 1)
	client := startFilteredClient(t, func(isOutbound bool, datagram []byte) bool {
		if !isOutbound || !startsWithMessage(datagram, handshake.TypeClientHello) {
			return true
		}
		helloCount++
		if helloCount == 13*flightCopyCount {
			roundDuration <- time.Since(start)
		}
		return false
	})
	target, _ := server.issueTicket(getFingerprint(client.certificate))
	client.dialTarget(target, DialConfig{})
	waitUntil(t, "the client has sent 13 rounds", func() bool { return len(roundDuration) > 0 })
	if duration, expected := <-roundDuration, fastCheckDuration+3*slowFlightInterval/2; duration < expected {
		t.Errorf("13 rounds took %v, expected at least %v", duration, expected)
	}
}
