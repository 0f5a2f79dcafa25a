package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

// stalePoller marks every packet as stale while isStale is set.
type stalePoller struct {
	udp.Poller
	isStale atomic.Bool
}

func (p *stalePoller) Poll(deadline timeline.Instant, receive func(*udp.Packet)) error {
	return p.Poller.Poll(deadline, func(packet *udp.Packet) {
		packet.IsStale = p.isStale.Load()
		receive(packet)
	})
}

func TestStaleInputLosesOnlyTheStudentsPackets(t *testing.T) {
	poller := &stalePoller{Poller: newPoller(t, udp.Options{})}
	server, client := startServer(t, ServerConfig{NewPoller: func() (udp.Poller, error) { return poller, nil }}), startClient(t)
	student, _ := client.connectTo(t, server)
	target, admission := server.issueTicket(getFingerprint(client.certificate))
	admission.Identity.Role = link.RoleTeacher
	server.tickets.Store(target.Ticket, admission)
	client.dialTarget(target, DialConfig{})
	teacher := client.events.expectEvent(t, eventOpen)
	server.events.expectEvent(t, eventOpen)

	poller.isStale.Store(true)
	sendDatagrams(t, student, []byte("from the student"))
	sendDatagrams(t, teacher, []byte("from the teacher"))
	server.events.expectDatagram(t, []byte("from the teacher"))
	waitUntil(t, "the drop is counted", func() bool { return server.GetStats().Drops[DropStaleInput] > 0 })
}

func TestIdleLoopWhoseProcessUsesItsQuotaReportsNoIdleTime(t *testing.T) {
	start := time.Now()
	server := startServer(t, ServerConfig{GetQuotaUsage: func() (float64, time.Duration) { return 0.5, time.Since(start) }})
	startClient(t).connectTo(t, server)
	waitUntil(t, "the idle share is under 10%", func() (isBusy bool) {
		acceptor := server.loops[0].acceptor
		callOnLoop(t, acceptor, func() { isBusy = acceptor.GetLoad().IdleShare < 0.1 })
		return isBusy
	})
}
