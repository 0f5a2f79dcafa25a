package icetcp

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/transport/udp"
)

// testTimeout only ends a test that hangs.
const testTimeout = 20 * time.Second

var loopbackAny = netip.MustParseAddrPort("127.0.0.1:0")

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newPoller(t *testing.T) udp.Poller {
	poller, err := udp.NewPoller(udp.Options{})
	requireNoError(t, err)
	return poller
}

// startEchoServer returns a server that echoes every packet but "ignored", and its UDP address.
func startEchoServer(t *testing.T, configure func(*Listener)) (*Listener, netip.AddrPort) {
	listener, err := Listen(t.Context(), loopbackAny)
	requireNoError(t, err)
	listener.queueDelay = testTimeout
	configure(listener)
	poller := listener.WrapPoller(newPoller(t))
	_, address, err := poller.Open(udp.SocketConfig{Local: loopbackAny})
	requireNoError(t, err)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	ctx := t.Context()
	group.Go(func() { _ = listener.Run(ctx) })
	group.Go(func() {
		defer poller.Close()
		for ctx.Err() == nil {
			_ = poller.Poll(udp.Now().Add(20*time.Millisecond), func(packet *udp.Packet) {
				if string(packet.Payload) != "ignored" {
					poller.Send([]udp.Message{{Socket: packet.Socket, Remote: packet.Remote, Payload: packet.Payload}})
				}
			})
		}
	})
	return listener, address
}

func dialListener(t *testing.T, listener *Listener) net.Conn {
	conn, err := net.Dial("tcp", listener.GetAddress().String())
	requireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	requireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return conn
}

func encodeFrame(payload []byte) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(payload))), payload...)
}

func expectClosed(t *testing.T, conn net.Conn) {
	t.Helper()
	if data, err := io.ReadAll(conn); len(data) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read %d bytes with error %v, expected a closed connection", len(data), err)
	}
}

func TestFramesSurviveAnySegmentation(t *testing.T) {
	listener, _ := startEchoServer(t, func(*Listener) {})
	conn := dialListener(t, listener)
	expected := append(encodeFrame([]byte("first")), encodeFrame(bytes.Repeat([]byte{7}, maxFrameSize))...)
	for _, part := range [][]byte{expected[:1], expected[1:8], expected[8:]} {
		_, err := conn.Write(part)
		requireNoError(t, err)
		time.Sleep(5 * time.Millisecond)
	}
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("the echo differs; error %v", err)
	}
	_, err := conn.Write(encodeFrame(make([]byte, maxFrameSize+1)))
	requireNoError(t, err)
	expectClosed(t, conn)
}

func TestConnectionWithoutReplyIsClosed(t *testing.T) {
	listener, _ := startEchoServer(t, func(l *Listener) { l.admissionTimeout = 50 * time.Millisecond })
	conn := dialListener(t, listener)
	go func() {
		for err := error(nil); err == nil; time.Sleep(5 * time.Millisecond) {
			_, err = conn.Write(encodeFrame([]byte("ignored")))
		}
	}()
	expectClosed(t, conn)
}

func TestConnectionsBeyondTheLimitAreRefused(t *testing.T) {
	listener, _ := startEchoServer(t, func(l *Listener) { l.maxConnectionCount, l.admissionTimeout = 1, testTimeout })
	dialListener(t, listener)
	expectClosed(t, dialListener(t, listener))
	if stats := listener.GetStats(); stats.ConnectionCount != 1 || stats.RefusedConnections != 1 {
		t.Errorf("stats are %+v, expected one open and one refused connection", stats)
	}
}

func TestStalledConnectionDropsOldPacketsWhole(t *testing.T) {
	const packetCount, packetSize = 1000, 1000
	local, remote := net.Pipe()
	defer local.Close()
	requireNoError(t, remote.SetDeadline(time.Now().Add(testTimeout)))
	s := &stream{conn: local, inbox: &inbox{}, queueDelay: testTimeout}
	for range packetCount {
		s.sendMessage(&udp.Message{Payload: bytes.Repeat([]byte{1}, packetSize)})
	}
	if dropCount := s.inbox.sendDrops.Load(); dropCount < packetCount-(maxQueuedBytes+2*maxUnsentBytes)/packetSize {
		t.Errorf("%d packets were dropped, which leaves more than %d bytes queued", dropCount, maxQueuedBytes)
	}
	s.mutex.Lock()
	for index := s.queue.Start(); index != s.queue.End(); index++ {
		s.queue.At(index).queuedAt = udp.Now().Add(-2 * testTimeout)
	}
	s.mutex.Unlock()
	s.sendMessage(&udp.Message{Payload: bytes.Repeat([]byte{2}, packetSize)})
	// Only the write that was in progress precedes the new packet.
	frame := make([]byte, lengthSize+packetSize)
	for range maxUnsentBytes/packetSize + 2 {
		_, err := io.ReadFull(remote, frame)
		requireNoError(t, err)
		if bytes.Equal(frame, encodeFrame(bytes.Repeat([]byte{2}, packetSize))) {
			return
		}
	}
	t.Error("expired packets were sent before the new one")
}

// exchangePacket repeats payload on socket until its echo arrives.
func exchangePacket(t *testing.T, poller udp.Poller, socket udp.SocketID, payload string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for isEchoed := false; !isEchoed; {
		requireNoError(t, ctx.Err())
		poller.Send([]udp.Message{{Socket: socket, Payload: []byte(payload)}})
		requireNoError(t, poller.Poll(udp.Now().Add(20*time.Millisecond), func(packet *udp.Packet) {
			isEchoed = isEchoed || packet.Socket == socket && string(packet.Payload) == payload
		}))
	}
}

func TestClientUsesTCPOnlyWithoutUDPAndReconnects(t *testing.T) {
	listener, udpAddress := startEchoServer(t, func(*Listener) {})
	blocked, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(loopbackAny))
	requireNoError(t, err)
	defer blocked.Close()
	poller := NewFallbackPoller(newPoller(t), func(netip.AddrPort) netip.AddrPort { return listener.GetAddress() })
	defer poller.Close()

	socket, _, err := poller.Open(udp.SocketConfig{Remote: udpAddress})
	requireNoError(t, err)
	exchangePacket(t, poller, socket, "by UDP")
	if poller.(*fallbackPoller).sockets[socket] != nil {
		t.Error("a socket with working UDP still has a TCP fallback")
	}

	socket, _, err = poller.Open(udp.SocketConfig{Remote: blocked.LocalAddr().(*net.UDPAddr).AddrPort()})
	requireNoError(t, err)
	exchangePacket(t, poller, socket, "by TCP")
	for _, s := range listener.streams.Range {
		s.(*stream).conn.Close()
	}
	exchangePacket(t, poller, socket, "by a second TCP connection")
}
