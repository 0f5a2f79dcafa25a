package transport

import (
	"sync/atomic"
	"testing"
	"time"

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

func TestStaleInputLosesOnlyThePacketsOfDialers(t *testing.T) {
	poller := &stalePoller{Poller: newPoller(t, udp.Options{})}
	server, client := startServer(t, ServerConfig{NewPoller: func() (udp.Poller, error) { return poller, nil }}), startClient(t)
	student, _ := client.connectTo(t, server)

	poller.isStale.Store(true)
	target, _ := server.issueTicket(getFingerprint(client.certificate))
	client.dialTarget(target, DialConfig{})
	waitUntil(t, "the dialer's check is dropped", func() bool { return server.GetStats().Drops[DropStaleInput] > 0 })
	sendDatagrams(t, student, []byte("from the student"))
	server.events.expectDatagram(t, []byte("from the student"))

	poller.isStale.Store(false)
	server.events.expectEvent(t, eventOpen)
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
