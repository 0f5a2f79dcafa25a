package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/admission"
	"zuhra.academy/classroom/internal/transport/udp"
)

func (c *testClient) dialStudents(server *testServer, count int) {
	for range count {
		target, _ := server.issueTicket(getFingerprint(c.certificate))
		c.dialTarget(target, DialConfig{})
	}
}

// setHandshakeCost gives the server's worker an empty backlog that assumes cost for each handshake.
func (s *testServer) setHandshakeCost(t *testing.T, cost time.Duration) {
	l := s.loops[0]
	callOnLoop(t, l.acceptor, func() { l.backlog = admission.NewQueue[*connection](udp.Now(), cost) })
}

// listQueuedPriorities returns the priority of each session whose ClientHello waits in the backlog.
func (s *testServer) listQueuedPriorities(t *testing.T) (priorities []admission.Priority) {
	l := s.loops[0]
	callOnLoop(t, l.acceptor, func() {
		for _, c := range l.maintenance.pending {
			if c.setup != nil && c.setup.entry != nil && c.setup.entry.IsReady {
				priorities = append(priorities, c.setup.entry.Priority)
			}
		}
	})
	return priorities
}

// stallHandshakes takes the server's only slot, and fills the room for computing handshakes, so that further ones stay in the backlog.
func stallHandshakes(t *testing.T, server *testServer) (client *testClient, resume func()) {
	l := server.loops[0]
	l.cryptoSlots <- struct{}{}
	client = startClient(t)
	client.dialStudents(server, maxComputingCount)
	waitUntil(t, "the handshakes wait for the slot", func() (isFull bool) {
		callOnLoop(t, l.acceptor, func() { isFull = l.acceptedHandshakeCount == maxComputingCount })
		return isFull
	})
	return client, func() { <-l.cryptoSlots }
}

func TestMassReconnectWaitsInTheBacklogAndThenCompletes(t *testing.T) {
	const queuedCount = 64
	server := startServer(t, ServerConfig{})
	client, resume := stallHandshakes(t, server)
	client.dialStudents(server, queuedCount)
	waitUntil(t, "the further students are queued", func() bool { return len(server.listQueuedPriorities(t)) == queuedCount })
	resume()
	for range maxComputingCount + queuedCount {
		client.events.expectEvent(t, eventOpen)
	}
}

func TestQueuedDialReportsItsPriorityAndItsEnd(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), startClient(t)
	dialed, _ := client.connectTo(t, server)
	_, resume := stallHandshakes(t, server)
	e := dialed.endpoint
	var conn link.ConnID
	callOnLoop(t, e, func() {
		e.SetStandbyDials(true)
		conn = e.Dial(serverAddress, testRoute)
	})
	hasPriority := func(expected admission.Priority) bool {
		priorities := server.listQueuedPriorities(t)
		return len(priorities) == 1 && priorities[0] == expected
	}
	waitUntil(t, "the dial waits as a standby", func() bool { return hasPriority(admission.PriorityStandby) })
	callOnLoop(t, e, func() { e.SetStandbyDials(false) })
	waitUntil(t, "the dial's priority has risen", func() bool { return hasPriority(admission.PriorityMedia) })
	callOnLoop(t, e, func() { e.Close(conn) })
	start := time.Now()
	waitUntil(t, "the dial has left the backlog", func() bool { return len(server.listQueuedPriorities(t)) == 0 })
	if elapsed := time.Since(start); elapsed > defaultSetupTimeout/2 {
		t.Errorf("the abandoned dial left the backlog after %v, expected it not to wait for its timeout", elapsed)
	}
	resume()
	startClient(t).connectTo(t, server)
}

// startBackloggedServer returns a server that refuses every student, because one handshake of an hour waits behind another.
func startBackloggedServer(t *testing.T) *testServer {
	server, client := startServer(t, ServerConfig{}), startClient(t)
	server.setHandshakeCost(t, time.Hour)
	client.connectTo(t, server)
	client.dialStudents(server, 1)
	waitUntil(t, "a student is queued", func() bool { return len(server.listQueuedPriorities(t)) == 1 })
	return server
}

func TestRefusalIsStatelessAuthenticatedAndSmall(t *testing.T) {
	server := startBackloggedServer(t)
	target, _ := server.issueTicket([32]byte{1})
	socket, request := dialRaw(t, target.Address), buildCheck(target, "peer")
	writePacket(t, socket, request)
	requireNoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	response := stun.Message{Raw: make([]byte, maxInboundPacketSize)}
	size, err := socket.Read(response.Raw)
	requireNoError(t, err)
	response.Raw = response.Raw[:size]
	requireNoError(t, response.Decode())
	requireNoError(t, stun.NewShortTermIntegrity(target.Password).Check(&response))
	if delay := readDelay(&response, attrRetryDelay); delay < admission.MaxQuietTime || size > len(request) {
		t.Errorf("the refusal has %d bytes and a delay of %v, expected at most %d and at least 1s", size, delay, len(request))
	}
	if count := server.GetStats().ConnectionCount; count != 2 {
		t.Errorf("the server has %d sessions, expected the 2 from before the refusal", count)
	}
}

func TestBackloggedServerAdmitsTeachersAndGateways(t *testing.T) {
	server, client := startBackloggedServer(t), startClient(t)
	server.nodeCertificates.Store(link.NodeID(9), getFingerprint(client.certificate))
	for _, identity := range []link.Identity{{Role: link.RoleTeacher}, {Role: link.RoleNode, Node: 9}, {Role: link.RoleStudent, Node: 8}} {
		target, ticket := server.issueTicket(getFingerprint(client.certificate))
		ticket.Identity = identity
		server.tickets.Store(target.Ticket, ticket)
		client.dialTarget(target, DialConfig{})
		client.events.expectEvent(t, eventOpen)
	}
}

func TestRefusedDialerWaitsForTheRetryDelayAndThenConnects(t *testing.T) {
	server := startBackloggedServer(t)
	var refusedAt, retriedAt atomic.Int64
	client := startFilteredClient(t, func(isOutbound bool, _ []byte) bool {
		if !isOutbound {
			refusedAt.CompareAndSwap(0, int64(udp.Now()))
		} else if refusedAt.Load() != 0 {
			retriedAt.CompareAndSwap(0, int64(udp.Now()))
		}
		return true
	})
	client.dialStudents(server, 1)
	waitUntil(t, "the dial is refused", func() bool { return refusedAt.Load() != 0 })
	server.setHandshakeCost(t, initialHandshakeCost)
	client.events.expectEvent(t, eventOpen)
	if silence := time.Duration(retriedAt.Load()-refusedAt.Load()) * time.Microsecond; silence < admission.MaxQuietTime {
		t.Errorf("the dialer retried after %v, expected at least %v", silence, admission.MaxQuietTime)
	}
}

func TestSessionsOfSilentPeersKeepNobodyOut(t *testing.T) {
	const silentCount = 128
	server := startServer(t, ServerConfig{})
	// One client's ClientHello is lost, and the answer to the other's.
	for _, losesOutbound := range []bool{true, false} {
		startFilteredClient(t, func(isOutbound bool, datagram []byte) bool {
			return isOutbound != losesOutbound || classifyPacket(datagram) != packetDTLS
		}).dialStudents(server, silentCount)
	}
	waitUntil(t, "all are admitted", func() bool { return server.GetStats().ConnectionCount == 2*silentCount })
	startClient(t).connectTo(t, server)
}

func FuzzReadDelay(f *testing.F) {
	f.Add([]byte{0xff, 0xff})
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, value []byte) {
		var message stun.Message
		message.Add(attrRetryDelay, value)
		if delay := readDelay(&message, attrRetryDelay); delay < 0 || delay > admission.MaxWait || len(value) != 2 && delay != 0 {
			t.Errorf("readDelay(%x) = %v, expected 0 to %v, and 0 for a size other than 2", value, delay, admission.MaxWait)
		}
	})
}

type alwaysDueTimer struct{}

func (alwaysDueTimer) Advance(now timeline.Instant) timeline.Instant { return now }

// Such a loop spends nearly all of its time in Poll, as a late one does while handshakes take its CPU.
func TestLoopThatStaysBehindReportsNoIdleTime(t *testing.T) {
	l := startServer(t, ServerConfig{}).loops[0]
	busy := l.NewEndpoint(DialConfig{})
	callOnLoop(t, busy, func() { busy.timer = alwaysDueTimer{} })
	time.Sleep(2 * maxCatchUpDuration)
	waitUntil(t, "the loop is busy for 99% of an interval", func() bool {
		var idleTimes [2]timeline.Instant
		for index := range idleTimes {
			callOnLoop(t, busy, func() { idleTimes[index] = udp.Now() - timeline.Instant(l.counters.busyMicroseconds.Load()) })
			time.Sleep(100 * time.Millisecond)
		}
		return idleTimes[1].Sub(idleTimes[0]) < time.Millisecond
	})
}

// A preemption makes one turn outlast the interval between two measurements, the later of which is part of that turn.
func TestLongTurnIsNoIdleTime(t *testing.T) {
	l := startServer(t, ServerConfig{}).loops[0]
	var idleShare float64
	callOnLoop(t, l.NewEndpoint(DialConfig{}), func() {
		l.readClock()
		l.advanceBacklog()
		time.Sleep(150 * time.Millisecond)
		l.readClock()
		l.advanceBacklog()
		idleShare = l.backlog.GetLoad().IdleShare
	})
	if idleShare > 0.01 {
		t.Errorf("the idle share is %.2f during a turn of 150 ms, expected 0", idleShare)
	}
}
