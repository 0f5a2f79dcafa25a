package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

func TestMassReconnectWaitsOutsideABusyServerAndThenCompletes(t *testing.T) {
	const studentCount = 3 * maxBacklogCount
	server, client := startServer(t, ServerConfig{}), startClient(t)
	// No handshake computes while the test holds the only slot.
	slots := server.loops[0].cryptoSlots
	slots <- struct{}{}
	dialStudents := func(count int) {
		for range count {
			target, _ := server.issueTicket(getFingerprint(client.certificate))
			client.dialTarget(target, DialConfig{})
		}
	}
	dialStudents(maxBacklogCount)
	waitUntil(t, "the handshakes wait for the slot", func() (isFull bool) {
		l := server.loops[0]
		callOnLoop(t, l.acceptor, func() { isFull = min(l.acceptedHandshakeCount, l.backlog.computingCount) == maxBacklogCount })
		return isFull
	})
	time.Sleep(2 * helloTimeout)
	dialStudents(studentCount - maxBacklogCount)
	waitUntil(t, "the further students have repeated their checks", func() bool {
		stats := server.GetStats()
		if stats.ConnectionCount != maxBacklogCount {
			t.Fatalf("the server has %d sessions, expected %d", stats.ConnectionCount, maxBacklogCount)
		}
		return stats.Drops[DropHandshakeLimit] > 2*studentCount
	})

	for _, identity := range []link.Identity{{Role: link.RoleTeacher}, {Role: link.RoleNode, Node: 7}, {Role: link.RoleStudent, Node: 8}} {
		target, admission := server.issueTicket(getFingerprint(client.certificate))
		admission.Identity = identity
		server.tickets.Store(target.Ticket, admission)
		writePacket(t, dialRaw(t, target.Address), buildCheck(target, "peer"))
	}
	waitUntil(t, "the teacher and the nodes are admitted", func() bool { return server.GetStats().ConnectionCount == maxBacklogCount+3 })

	<-slots
	for range studentCount {
		client.events.expectEvent(t, eventOpen)
	}
}

func TestSessionsOfSilentPeersKeepNobodyOut(t *testing.T) {
	const silentCount = 2 * maxBacklogCount
	server := startServer(t, ServerConfig{})
	// One client's ClientHello is lost, and the answer to the other's.
	for _, losesOutbound := range []bool{true, false} {
		client := startFilteredClient(t, func(isOutbound bool, datagram []byte) bool {
			return isOutbound != losesOutbound || classifyPacket(datagram) != packetDTLS
		})
		for range silentCount {
			target, _ := server.issueTicket(getFingerprint(client.certificate))
			client.dialTarget(target, DialConfig{})
		}
	}
	waitUntil(t, "all are admitted", func() bool { return server.GetStats().ConnectionCount == 2*silentCount })
	startClient(t).connectTo(t, server)
}

// batchPoller delivers each of batches in one Poll, as the socket of a loop that lacks CPU time does.
type batchPoller struct {
	udp.Poller
	batches        [][]udp.Packet
	deliveredCount atomic.Int32
}

func (p *batchPoller) Poll(deadline timeline.Instant, receive func(*udp.Packet)) error {
	index := int(p.deliveredCount.Load())
	if index == len(p.batches) {
		return p.Poller.Poll(deadline, receive)
	}
	for _, packet := range p.batches[index] {
		receive(&packet)
	}
	time.Sleep(helloTimeout + setupTickInterval)
	p.deliveredCount.Add(1)
	return nil
}

// countAdmittedSessions delivers a batch of checks for each of studentCounts, which ascend. Each repeats the students before it.
func countAdmittedSessions(t *testing.T, studentCounts ...int) int {
	poller := &batchPoller{Poller: newPoller(t, udp.Options{})}
	server := newTestServer(t, ServerConfig{NewPoller: func() (udp.Poller, error) { return poller, nil }})
	remote := dialRaw(t, server.address).LocalAddr().(*net.UDPAddr).AddrPort()
	var targets []DialTarget
	for range studentCounts[len(studentCounts)-1] {
		target, _ := server.issueTicket([32]byte{1})
		targets = append(targets, target)
	}
	for _, count := range studentCounts {
		var batch []udp.Packet
		for _, target := range targets[:count] {
			batch = append(batch, udp.Packet{Socket: server.loops[0].listener, Remote: remote, Payload: buildCheck(target, "peer")})
		}
		poller.batches = append(poller.batches, batch)
	}
	runInBackground(t, server.Run)
	waitUntil(t, "the batches are delivered", func() bool { return int(poller.deliveredCount.Load()) == len(poller.batches) })
	return server.GetStats().ConnectionCount
}

func TestLoopWithABacklogOfChecksAdmitsNoStudent(t *testing.T) {
	if count := countAdmittedSessions(t, maxBacklogCount, 2*maxBacklogCount); count != maxBacklogCount {
		t.Errorf("the server has %d sessions, expected %d", count, maxBacklogCount)
	}
}

func TestIdleLoopAdmitsABurstAtOnce(t *testing.T) {
	const expected = 256
	if count := countAdmittedSessions(t, expected+10); count != expected {
		t.Errorf("the server has %d sessions, expected %d", count, expected)
	}
}

func TestLoopThatHasRefusedStudentsAdmitsNoSecondBurst(t *testing.T) {
	student, now := &link.Identity{Role: link.RoleStudent}, udp.Now()
	backlog := setupBacklog{computingCount: maxBacklogCount}
	backlog.admitIdentity(now, student)
	backlog.computingCount, backlog.newCount = 0, maxBacklogCount
	if backlog.admitIdentity(now, student) || !backlog.admitIdentity(now.Add(contentionTimeout), student) {
		t.Error("new sessions must count as backlog for exactly contentionTimeout after a refusal")
	}
}
