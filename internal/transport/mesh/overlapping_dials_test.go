package mesh

import (
	"net"
	"testing"
	"time"
)

func TestPausedPeerGetsOneHandshakeAtATime(t *testing.T) {
	t.Parallel()
	listener := listenTCP(t).(*net.TCPListener)
	newTestCluster(t).startSender(listener.Addr().(*net.TCPAddr).AddrPort()).Connect(2)
	defer requireValue(listener.Accept()).Close()
	if err := listener.SetDeadline(time.Now().Add(dialTimeout - dialInterval)); err != nil {
		t.Fatal(err)
	}
	if second, err := listener.Accept(); err == nil {
		defer second.Close()
		t.Errorf("a second handshake starts within the first one's timeout of %v", dialTimeout)
	}
}
