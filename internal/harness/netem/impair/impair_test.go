package impair_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/netem/impair"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	testDelay = 15 * time.Millisecond
	// silenceDuration is how long a test listens for something that must not arrive.
	silenceDuration = 150 * time.Millisecond
	testTimeout     = 20 * time.Second
)

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func closeOnCleanup(tb testing.TB, closer io.Closer) {
	tb.Helper()
	tb.Cleanup(func() { _ = closer.Close() })
}

// socketPair is a plain socket and an impaired one that is connected to it, on one Poller.
type socketPair struct {
	poller          *impair.Poller
	plain, impaired udp.SocketID
	impairedAddress netip.AddrPort
}

func openSocketPair(tb testing.TB, access *impair.Access) socketPair {
	tb.Helper()
	inner, err := udp.NewPoller(udp.Options{})
	requireNoError(tb, err)
	pair := socketPair{poller: impair.NewPoller(inner, udp.Now())}
	closeOnCleanup(tb, pair.poller)
	var plainAddress netip.AddrPort
	pair.plain, plainAddress, err = pair.poller.Open(udp.SocketConfig{Local: loopback, BufferSize: 1 << 20})
	requireNoError(tb, err)
	pair.impaired, pair.impairedAddress, err = pair.poller.Open(udp.SocketConfig{Remote: plainAddress, Tag: access, BufferSize: 1 << 20})
	requireNoError(tb, err)
	return pair
}

func (p *socketPair) pollUntil(t *testing.T, isDone func() bool, receive func(*udp.Packet)) {
	t.Helper()
	for deadline := udp.Now().Add(testTimeout); !isDone(); {
		if udp.Now() > deadline {
			t.Fatalf("the expected packets did not arrive within %v", testTimeout)
		}
		requireNoError(t, p.poller.Poll(deadline, receive))
	}
}

func TestPollerAppliesLinkInBothDirections(t *testing.T) {
	const segmentCount, backboneDelay = 60, 10 * time.Millisecond
	params := netem.Params{Delay: testDelay, LossRate: 0.3}
	link := netem.NewLink(netem.Profile{Up: params, Down: params}, 1)
	access := impair.NewAccess(link)
	access.GetBackboneDelay = func(netip.AddrPort) time.Duration { return backboneDelay }
	pair := openSocketPair(t, access)

	var payload []byte
	for index := range byte(segmentCount) {
		payload = append(payload, bytes.Repeat([]byte{index}, 10)...)
	}
	start := udp.Now()
	pair.poller.Send([]udp.Message{{Socket: pair.impaired, Payload: payload, SegmentSize: 10}})
	clear(payload)
	echoCount, lastIndex := uint64(0), -1
	pair.pollUntil(t, func() bool {
		down := link.Down.GetStats()
		return down.SentPackets == link.Up.GetStats().DeliveredPackets && echoCount == down.DeliveredPackets
	}, func(packet *udp.Packet) {
		if packet.Socket == pair.plain {
			pair.poller.Send([]udp.Message{{Socket: pair.plain, Remote: packet.Remote, Payload: packet.Payload}})
			return
		}
		if elapsed := udp.Now().Sub(start); elapsed < 2*(testDelay+backboneDelay)-time.Millisecond {
			t.Errorf("an echo arrived after %v, before the round trip", elapsed)
		}
		if index := int(packet.Payload[0]); index <= lastIndex || !bytes.Equal(packet.Payload, bytes.Repeat(packet.Payload[:1], 10)) {
			t.Errorf("echo %v after index %d is corrupt or out of order", packet.Payload, lastIndex)
		}
		echoCount, lastIndex = echoCount+1, int(packet.Payload[0])
	})
	if up := link.Up.GetStats(); up.SentPackets != segmentCount || up.LostPackets == 0 || echoCount == 0 {
		t.Errorf("uplink counters %+v with %d echoes, expected %d packets of which some are lost", up, echoCount, segmentCount)
	}
}

func TestPollerHoldsPacketsBeyondOneRotationAndPastClose(t *testing.T) {
	const delay = 1100 * time.Millisecond
	pair := openSocketPair(t,
		impair.NewAccess(netem.NewLink(netem.Profile{Up: netem.Params{Delay: delay}, Down: netem.Params{Delay: testDelay}}, 1)))
	start := udp.Now()
	pair.poller.Send([]udp.Message{
		{Socket: pair.impaired, Payload: []byte("sent before close")},
		{Socket: pair.plain, Remote: pair.impairedAddress, Payload: []byte("received after close")},
	})
	pair.poller.CloseSocket(pair.impaired)
	var received string
	pair.pollUntil(t, func() bool { return received != "" }, func(packet *udp.Packet) { received = string(packet.Payload) })
	if elapsed := udp.Now().Sub(start); received != "sent before close" || elapsed < delay-time.Millisecond {
		t.Errorf("received %q after %v, expected the outbound packet after %v", received, elapsed, delay)
	}
}

func startEchoServer(t *testing.T, network string) (address netip.AddrPort, stop func()) {
	t.Helper()
	if network == "udp" {
		conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(loopback))
		requireNoError(t, err)
		closeOnCleanup(t, conn)
		go func() {
			buffer := make([]byte, 1500)
			for {
				size, source, err := conn.ReadFromUDPAddrPort(buffer)
				if err != nil {
					return
				}
				_, _ = conn.WriteToUDPAddrPort(buffer[:size], source)
			}
		}()
		return netip.MustParseAddrPort(conn.LocalAddr().String()), func() { _ = conn.Close() }
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(loopback))
	requireNoError(t, err)
	closeOnCleanup(t, listener)
	accepted := make(chan net.Conn, 1)
	go func() {
		if conn, err := listener.Accept(); err == nil {
			accepted <- conn
			_, _ = io.Copy(conn, conn)
			_ = conn.Close()
		}
	}()
	return netip.MustParseAddrPort(listener.Addr().String()), func() { _ = (<-accepted).Close() }
}

// proxiedEcho is a connection to an echo server through a Proxy.
type proxiedEcho struct {
	conn             net.Conn
	forward, reverse *impair.SharedPath
	stopServer       func()
}

func dialProxiedEcho(t *testing.T, network string) proxiedEcho {
	t.Helper()
	proxy, err := impair.NewProxy()
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, proxy.Close()) })
	target, stop := startEchoServer(t, network)
	echo := proxiedEcho{
		forward: proxy.NewPath(netem.Params{Delay: testDelay}, 1), reverse: proxy.NewPath(netem.Params{Delay: testDelay}, 2),
		stopServer: stop,
	}
	addForwarder := proxy.ForwardTCP
	if network == "udp" {
		addForwarder = proxy.ForwardUDP
	}
	address, err := addForwarder(impair.Forwarding{Target: target, Forward: echo.forward, Reverse: echo.reverse})
	requireNoError(t, err)
	echo.conn, err = new(net.Dialer).DialContext(t.Context(), network, address.String())
	requireNoError(t, err)
	closeOnCleanup(t, echo.conn)
	return echo
}

func (e *proxiedEcho) writeText(t *testing.T, text string) {
	t.Helper()
	_, err := e.conn.Write([]byte(text))
	requireNoError(t, err)
}

func (e *proxiedEcho) expectRead(t *testing.T, timeout time.Duration, expected string, expectedErr error) {
	t.Helper()
	requireNoError(t, e.conn.SetReadDeadline(time.Now().Add(timeout)))
	buffer := make([]byte, 100)
	if size, err := e.conn.Read(buffer); string(buffer[:size]) != expected || !errors.Is(err, expectedErr) {
		t.Fatalf("read %q with error %v, expected %q with error %v", buffer[:size], err, expected, expectedErr)
	}
}

func TestProxyDelaysBothDirections(t *testing.T) {
	for _, network := range []string{"udp", "tcp"} {
		echo := dialProxiedEcho(t, network)
		for range 2 {
			start := time.Now()
			echo.writeText(t, "hello")
			echo.expectRead(t, testTimeout, "hello", nil)
			if elapsed := time.Since(start); elapsed < 2*testDelay-2*time.Millisecond {
				t.Errorf("%s round trip = %v, expected at least %v", network, elapsed, 2*testDelay)
			}
		}
	}
}

func TestUDPOutageDropsDatagrams(t *testing.T) {
	echo := dialProxiedEcho(t, "udp")
	echo.forward.SetOutage(true)
	echo.writeText(t, "dropped")
	echo.expectRead(t, silenceDuration, "", os.ErrDeadlineExceeded)
}

func TestTCPOutageWithholdsDataAndClose(t *testing.T) {
	echo := dialProxiedEcho(t, "tcp")
	echo.reverse.SetOutage(true)
	echo.writeText(t, "withheld")
	echo.expectRead(t, silenceDuration, "", os.ErrDeadlineExceeded)
	echo.reverse.SetOutage(false)
	echo.expectRead(t, testTimeout, "withheld", nil)

	echo.reverse.SetOutage(true)
	echo.stopServer()
	echo.expectRead(t, silenceDuration, "", os.ErrDeadlineExceeded)
	echo.reverse.SetOutage(false)
	echo.expectRead(t, testTimeout, "", io.EOF)
}

// BenchmarkPollerReceive includes the segmented loopback send and the receive system calls.
func BenchmarkPollerReceive(b *testing.B) {
	const segmentCount, segmentSize = 8, 1200
	link := netem.NewLink(netem.Profile{Down: netem.Params{Delay: 20 * time.Millisecond, Jitter: 4 * time.Millisecond, LossRate: 0.01}}, 1)
	pair := openSocketPair(b, impair.NewAccess(link))
	messages := []udp.Message{{
		Socket: pair.plain, Remote: pair.impairedAddress, Payload: make([]byte, segmentCount*segmentSize), SegmentSize: segmentSize,
	}}
	packetCount := 0
	countPacket := func(*udp.Packet) { packetCount++ }
	for b.Loop() {
		pair.poller.Send(messages)
		requireNoError(b, pair.poller.Poll(0, countPacket))
	}
	b.ReportMetric(float64(packetCount)/b.Elapsed().Seconds(), "packets/s")
}

func TestSharedPollerKeepsItsSocketsApart(t *testing.T) {
	inner, err := udp.NewPoller(udp.Options{})
	requireNoError(t, err)
	closeOnCleanup(t, inner)
	poller, err := impair.NewSharedPoller(inner)
	requireNoError(t, err)
	listen := func() (*net.UDPConn, netip.AddrPort) {
		conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(loopback))
		requireNoError(t, err)
		closeOnCleanup(t, conn)
		requireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		return conn, netip.MustParseAddrPort(conn.LocalAddr().String())
	}
	server, serverAddress := listen()
	otherServer, _ := listen()
	var ids [3]udp.SocketID
	var addresses [3]netip.AddrPort
	for index := range ids {
		ids[index], addresses[index], err = poller.Open(udp.SocketConfig{Remote: serverAddress})
		requireNoError(t, err)
		poller.Send([]udp.Message{{Socket: ids[index], Payload: []byte{byte(index)}}})
		_, source, err := server.ReadFromUDPAddrPort(make([]byte, 1))
		if err != nil || source != addresses[index] || index > 0 && source == addresses[index-1] {
			t.Fatalf("socket %d sent from %v (%v), expected its own address %v", index, source, err, addresses[index])
		}
	}
	// Only the last packet is from the peer of an open socket.
	poller.CloseSocket(ids[0])
	for index, sender := range []*net.UDPConn{server, otherServer, server} {
		_, err := sender.WriteToUDPAddrPort([]byte{byte(index)}, addresses[index])
		requireNoError(t, err)
	}
	for isReceived, deadline := false, udp.Now().Add(testTimeout); !isReceived; {
		if udp.Now() > deadline {
			t.Fatalf("no packet arrived within %v", testTimeout)
		}
		requireNoError(t, poller.Poll(deadline, func(packet *udp.Packet) {
			if isReceived = true; packet.Socket != ids[2] || packet.Payload[0] != 2 {
				t.Errorf("socket %d received packet %d, expected only packet 2 on socket %d", packet.Socket, packet.Payload[0], ids[2])
			}
		}))
	}
	if _, _, err := poller.Open(udp.SocketConfig{Local: loopback}); err == nil {
		t.Error("a socket without a remote address was opened")
	}
}

func TestTCPDialThatIsAbandonedInAnOutageNeverArrives(t *testing.T) {
	echo := dialProxiedEcho(t, "tcp")
	echo.forward.SetOutage(true)
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", echo.conn.RemoteAddr().String())
	requireNoError(t, err)
	closeOnCleanup(t, conn)
	echo.conn = conn
	echo.expectRead(t, 2*silenceDuration, "", os.ErrDeadlineExceeded)
	requireNoError(t, conn.(*net.TCPConn).CloseWrite())
	echo.expectRead(t, testTimeout, "", io.EOF)
}
