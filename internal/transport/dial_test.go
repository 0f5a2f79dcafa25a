package transport

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

func listenUDP(t *testing.T) (*net.UDPConn, netip.AddrPort) {
	t.Helper()
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(loopbackAny))
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket, socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

// startDelayingProxy returns the address of a proxy for one client that holds the STUN responses of server for delay.
func startDelayingProxy(t *testing.T, server netip.AddrPort, delay time.Duration) netip.AddrPort {
	t.Helper()
	socket, address := listenUDP(t)
	go func() {
		var client netip.AddrPort
		for {
			buffer := make([]byte, maxInboundPacketSize)
			size, source, err := socket.ReadFromUDPAddrPort(buffer)
			switch destination := client; {
			case err != nil:
				return
			case source != server:
				client = source
				_, _ = socket.WriteToUDPAddrPort(buffer[:size], server)
			case classifyPacket(buffer[:size]) == packetSTUN:
				time.AfterFunc(delay, func() { _, _ = socket.WriteToUDPAddrPort(buffer[:size], destination) })
			default:
				_, _ = socket.WriteToUDPAddrPort(buffer[:size], destination)
			}
		}
	}()
	return address
}

// A client's round trip, or its fallback to TCP, can exceed addressSwitchInterval.
func TestDialAcceptsALateAnswerFromEitherAddress(t *testing.T) {
	for _, field := range []string{"Address", "FallbackAddress"} {
		t.Run(field, func(t *testing.T) {
			server, client := startServer(t, ServerConfig{}), startClient(t)
			target, _ := server.issueTicket(getFingerprint(client.certificate))
			target.Address = startDelayingProxy(t, server.address, addressSwitchInterval+50*time.Millisecond)
			_, target.FallbackAddress = listenUDP(t)
			if field == "FallbackAddress" {
				target.Address, target.FallbackAddress = target.FallbackAddress, target.Address
			}
			endpoint := client.dialTarget(target, DialConfig{})
			dialed := client.events.expectEvent(t, eventOpen)
			server.events.expectEvent(t, eventOpen)
			sendDatagrams(t, dialed, []byte("audio"))
			server.events.expectDatagram(t, []byte("audio"))
			expectSocketCount(t, endpoint, 1)
		})
	}
}

func TestUnansweredDialClosesTheSocketsOfBothAddresses(t *testing.T) {
	client := startClient(t)
	callOnLoop(t, client.NewEndpoint(DialConfig{}), func() { client.setupTimeout = 2 * addressSwitchInterval })
	var target DialTarget
	_, target.Address = listenUDP(t)
	_, target.FallbackAddress = listenUDP(t)
	endpoint := client.dialTarget(target, DialConfig{})
	client.events.expectEvent(t, eventClose)
	expectSocketCount(t, endpoint, 0)
}

func expectSocketCount(t *testing.T, endpoint *Endpoint, expected int) {
	t.Helper()
	var actual int
	callOnLoop(t, endpoint, func() { actual = len(endpoint.loop.bySocket) })
	if actual != expected {
		t.Errorf("the loop has %d dialed sockets, expected %d", actual, expected)
	}
}
