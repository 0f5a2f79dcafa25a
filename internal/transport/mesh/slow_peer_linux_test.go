package mesh

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/internal/link"
)

func TestPeerThatOnlyItsKernelAnswersIsNotDialedAgain(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	sender, receiver, pause := c.startPausablePair()
	before := sender.GetStats()
	pause.Lock()
	waitUntil(t, "the connection is silent, and a message expires in the queue", func() bool {
		sender.GetPort(0).Send(link.Address{Node: 2}, []byte("during"))
		return sender.GetStats().ExpiredDrops > before.ExpiredDrops
	})
	pause.Unlock()
	sendUntilDelivered(t, sender, receiver, "after")
	if after := sender.GetStats(); after.Disconnections != before.Disconnections || after.Handshakes != before.Handshakes {
		t.Errorf("the pause caused %d disconnections and %d handshakes, expected 0",
			after.Disconnections-before.Disconnections, after.Handshakes-before.Handshakes)
	}
}

func TestOnlyLostSegmentsCountAsRetransmissions(t *testing.T) {
	t.Parallel()
	listener := listenTCP(t)
	dialed := requireValue(net.Dial("tcp", listener.Addr().String()))
	defer dialed.Close()
	accepted := requireValue(listener.Accept()).(*net.TCPConn)
	defer accepted.Close()
	requireValue(dialed.Write([]byte("unread")))
	if isRetransmitting(dialed) {
		t.Fatal("isRetransmitting is true for a peer that only does not read")
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	requireValue(0, requireValue(accepted.SyscallConn()).Control(func(fd uintptr) {
		requireValue(0, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	requireValue(dialed.Write([]byte("lost")))
	waitUntil(t, "isRetransmitting is true", func() bool { return isRetransmitting(dialed) })
}
