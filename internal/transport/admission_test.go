package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/transport/udp"
)

func TestBadTicketsGetNoAnswer(t *testing.T) {
	cases := map[string]struct {
		corrupt  func(*testServer, *DialTarget)
		expected DropReason
	}{
		"forged":         {func(_ *testServer, target *DialTarget) { target.Ticket += "x" }, DropBadTicket},
		"expired":        {func(s *testServer, target *DialTarget) { s.tickets.Delete(target.Ticket) }, DropBadTicket},
		"wrong password": {func(_ *testServer, target *DialTarget) { target.Password += "x" }, DropUnauthenticated},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			server, client := startServer(t, ServerConfig{}), newTestClient(t, newPoller(t, udp.Options{}))
			client.setupTimeout = 300 * time.Millisecond
			runInBackground(t, client.Run)
			target, _ := server.issueTicket(getFingerprint(client.certificate))
			testCase.corrupt(server, &target)
			client.dialTarget(target, DialConfig{})
			client.events.expectEvent(t, eventClose)
			waitUntil(t, "the drop is counted", func() bool { return server.GetStats().Drops[testCase.expected] > 0 })
			if stats := server.GetStats(); stats.UDP.SentPackets != 0 || stats.ConnectionCount != 0 {
				t.Errorf("sent %d packets and kept %d sessions, expected none", stats.UDP.SentPackets, stats.ConnectionCount)
			}
		})
	}
}

func TestCertificatesAreChecked(t *testing.T) {
	const dialingNode link.NodeID = 9
	other := getFingerprint(generateCertificate(t))
	type fixture struct {
		server      *testServer
		certificate tls.Certificate
		target      DialTarget
		admission   Admission
	}
	useNodeTicket := func(f *fixture) {
		f.admission.Identity = link.Identity{Class: testRoute, Role: link.RoleNode, Node: dialingNode}
		f.admission.Fingerprint, f.target.Fingerprint = [FingerprintPrefixSize]byte{}, [32]byte{}
		f.server.nodeCertificates.Store(dialingNode, getFingerprint(f.certificate))
	}
	cases := map[string]struct {
		prepare  func(*fixture)
		expected eventKind
	}{
		"ticket of another client":     {func(f *fixture) { f.admission.Fingerprint[3]++ }, eventClose},
		"student without fingerprint":  {func(f *fixture) { clear(f.admission.Fingerprint[:]) }, eventClose},
		"server with another identity": {func(f *fixture) { f.target.Fingerprint = other }, eventClose},
		"cluster nodes":                {useNodeTicket, eventOpen},
		"dialer outside the cluster": {func(f *fixture) {
			useNodeTicket(f)
			f.server.nodeCertificates.Store(dialingNode, other)
		}, eventClose},
		"server outside the cluster": {func(f *fixture) {
			useNodeTicket(f)
			f.server.nodeCertificates.Store(serverNode, other)
		}, eventClose},
		"ticket of another node": {func(f *fixture) { useNodeTicket(f); f.admission.Fingerprint[0] = 1 }, eventClose},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			server, client := startServer(t, ServerConfig{}), startClient(t)
			f := &fixture{server: server, certificate: client.certificate}
			f.target, f.admission = server.issueTicket(getFingerprint(client.certificate))
			testCase.prepare(f)
			server.tickets.Store(f.target.Ticket, f.admission)
			client.dialTarget(f.target, DialConfig{VerifyNode: server.verifyNode})
			client.events.expectEvent(t, testCase.expected)
			if testCase.expected == eventOpen {
				server.events.expectEvent(t, eventOpen)
				return
			}
			waitUntil(t, "the server's handshake has failed", func() bool { return server.GetStats().FailedHandshakes > 0 })
			if len(server.events) > 0 {
				t.Errorf("the server's machine got %q", (<-server.events).kind)
			}
		})
	}
}

// dialRaw returns a plain socket connected to the test's own server.
func dialRaw(t testing.TB, address netip.AddrPort) *net.UDPConn {
	t.Helper()
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address))
	requireNoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func buildCheck(target DialTarget, clientFragment string) []byte {
	return stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(target.Ticket+":"+clientFragment),
		checkNomination, stun.NewShortTermIntegrity(target.Password), stun.Fingerprint).Raw
}

func writePacket(t testing.TB, conn *net.UDPConn, packet []byte) {
	t.Helper()
	_, err := conn.Write(packet)
	requireNoError(t, err)
}

func TestSessionsPerHolderAreLimited(t *testing.T) {
	server, client := startServer(t, ServerConfig{WorkerCount: 2}), startClient(t)
	target, _ := server.issueTicket(getFingerprint(client.certificate))
	for index := range maxSessionsPerHolder + 3 {
		writePacket(t, dialRaw(t, target.Address), buildCheck(target, string(rune('A'+index))))
	}
	waitUntil(t, "the excess is refused", func() bool {
		stats := server.GetStats()
		return stats.Drops[DropSessionLimit] == 3 && stats.ConnectionCount == maxSessionsPerHolder
	})
	client.connectTo(t, server)
}

func TestEndedSessionCountsUntilItsReleaseDelay(t *testing.T) {
	directory, now := newSessionDirectory(), udp.Now()
	for range maxSessionsPerHolder {
		c := &connection{username: "ticket:a"}
		if directory.addSession(now, c) != c {
			t.Fatal("a session below the limit was refused")
		}
		directory.removeSession(now, c)
	}
	if directory.addSession(now.Add(sessionReleaseDelay)-1, &connection{}) != nil {
		t.Error("a session was admitted before sessionReleaseDelay")
	}
	if directory.addSession(now.Add(sessionReleaseDelay), &connection{}) == nil {
		t.Error("a session was refused after sessionReleaseDelay")
	}
}

// packetLog keeps the first packet of each type that a client sent.
type packetLog struct{ packets sync.Map }

func (p *packetLog) recordPacket(isOutbound bool, datagram []byte) bool {
	if isOutbound {
		p.packets.LoadOrStore(classifyPacket(datagram), bytes.Clone(datagram))
	}
	return true
}

func (p *packetLog) getPacket(kind packetType) []byte {
	packet, _ := p.packets.Load(kind)
	return packet.([]byte)
}

func TestUnprovenAddressGetsBoundedBytes(t *testing.T) {
	var log packetLog
	server, client := startServer(t, ServerConfig{}), startFilteredClient(t, log.recordPacket)
	client.connectTo(t, server)
	target, _ := server.issueTicket(getFingerprint(client.certificate))

	conn, check, hello := dialRaw(t, target.Address), buildCheck(target, "silent"), log.getPacket(packetDTLS)
	writePacket(t, conn, check)
	writePacket(t, conn, hello)
	waitUntil(t, "retransmissions are withheld", func() bool { return server.GetStats().Drops[DropAmplificationLimit] >= 3 })
	requireNoError(t, conn.SetReadDeadline(time.Now().Add(flightInterval)))
	receivedBytes := 0
	for buffer := make([]byte, maxInboundPacketSize); ; {
		size, err := conn.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
		requireNoError(t, err)
		receivedBytes += size
	}
	if limit := amplificationFactor * (len(check) + len(hello)); receivedBytes > limit {
		t.Errorf("received %d bytes, expected at most %d", receivedBytes, limit)
	}
}

func TestReplayedAndForgedPacketsDoNotMoveOrCloseAConnection(t *testing.T) {
	var log packetLog
	server, client := startServer(t, ServerConfig{WorkerCount: 2}), startFilteredClient(t, log.recordPacket)
	dialed, accepted := client.connectTo(t, server)
	sendDatagrams(t, dialed, []byte("original"))
	server.events.expectDatagram(t, []byte("original"))

	conn, forged := dialRaw(t, server.address), bytes.Clone(log.getPacket(packetSRTP))
	forged[3]++
	writePacket(t, conn, log.getPacket(packetSTUN))
	writePacket(t, conn, log.getPacket(packetSRTP))
	writePacket(t, conn, forged)
	callOnLoop(t, dialed.endpoint, func() {
		client.sendCopies(dialed.endpoint.findConnection(dialed.conn), new(alertKeys).sealCloseNotify(), 1)
	})
	waitUntil(t, "the packets are dropped", func() bool {
		drops := server.GetStats().Drops
		return drops[DropReplayed] == 1 && drops[DropUnauthenticated] == 2
	})

	sendDatagrams(t, accepted, []byte("still here"))
	client.events.expectDatagram(t, []byte("still here"))
	if count := server.GetStats().Migrations; count != 0 || len(server.events) != 0 {
		t.Errorf("%d migrations and %d events, expected none", count, len(server.events))
	}
}

// FuzzReceivePacket passes a packet to both sides of an open connection, from its own addresses and
// from an unknown one, and to a session that waits for a ClientHello.
func FuzzReceivePacket(f *testing.F) {
	var log packetLog
	server, client := startServer(f, ServerConfig{}), startFilteredClient(f, log.recordPacket)
	dialed, accepted := client.connectTo(f, server)
	sendDatagrams(f, dialed, []byte("seed"))
	server.events.expectDatagram(f, []byte("seed"))
	for _, packet := range [][]byte{
		log.getPacket(packetSTUN), log.getPacket(packetDTLS), log.getPacket(packetSRTP), new(alertKeys).sealCloseNotify(),
	} {
		for _, size := range []int{0, 1, 12, 14, 20, 28, len(packet)} {
			f.Add(packet[:size])
		}
	}
	f.Add(append([]byte{0xbf, 111}, bytes.Repeat([]byte{0xff}, 90)...))
	// Replies go to sockets of this test.
	unknown := dialRaw(f, server.address).LocalAddr().(*net.UDPAddr).AddrPort()
	joining := dialRaw(f, server.address).LocalAddr().(*net.UDPAddr).AddrPort()
	target, _ := server.issueTicket(getFingerprint(client.certificate))

	f.Fuzz(func(t *testing.T, payload []byte) {
		callOnLoop(t, accepted.endpoint, func() {
			l := accepted.endpoint.loop
			l.receivePacket(&udp.Packet{Socket: l.listener, Remote: joining, Payload: buildCheck(target, "fuzz")})
			for _, remote := range []netip.AddrPort{accepted.endpoint.findConnection(accepted.conn).remote, unknown, joining} {
				l.receivePacket(&udp.Packet{Socket: l.listener, Remote: remote, Payload: payload})
			}
		})
		callOnLoop(t, dialed.endpoint, func() {
			c := dialed.endpoint.findConnection(dialed.conn)
			client.receivePacket(&udp.Packet{Socket: c.socket, Remote: c.remote, Payload: payload})
		})
		if len(server.events) > 0 || len(client.events) > 0 {
			t.Fatalf("packet %x reached a machine", payload)
		}
	})
}
