package turnserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/pion/turn/v5"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/transport"
	"zuhra.academy/classroom/internal/turnserver/tunnel"
)

const testTimeout = 30 * time.Second

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for start := time.Now(); !condition(); time.Sleep(time.Millisecond) {
		if time.Since(start) > testTimeout {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// openSocket returns a socket of the test at ip. Every destination in these tests is such a socket, or is mapped to one.
func openSocket(t *testing.T, ip string) (*net.UDPConn, netip.AddrPort) {
	socket := requireValue(net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(ip)}))
	t.Cleanup(func() { _ = socket.Close() })
	return socket, socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

func readPacket(socket net.PacketConn, timeout time.Duration) (string, net.Addr, error) {
	buffer := make([]byte, readBufferSize)
	_ = socket.SetReadDeadline(time.Now().Add(timeout))
	size, source, err := socket.ReadFrom(buffer)
	return string(buffer[:size]), source, err
}

// fixture is an HTTPS port that is shared with a TURN server, whose cluster has one relay.
type fixture struct {
	*Server
	cluster     *config.Cluster
	https       *httptest.Server
	clientTLS   *tls.Config
	node        *net.UDPConn
	nodeAddress netip.AddrPort
	// elapsed is added to the server's clock.
	elapsed atomic.Int64
}

func newFixture(t *testing.T, configure func(*fixture)) *fixture {
	f := &fixture{}
	f.node, f.nodeAddress = openSocket(t, "127.0.0.1")
	f.cluster = &config.Cluster{HasTURN: true, Nodes: []config.Node{{Role: config.RoleRelay, MediaAddress: f.nodeAddress}}}
	f.Server = New(Config{
		Tickets: requireValue(auth.NewTicketSealer(bytes.Repeat([]byte{1}, auth.TicketKeySize))), MaxAllocationCount: 100,
		GetTime: func() time.Time { return time.Now().Add(time.Duration(f.elapsed.Load())) },
	}, f.cluster)
	if configure != nil {
		configure(f)
		f.SetCluster(f.cluster)
	}
	// This server only supplies a certificate and a client that trusts it.
	f.https = httptest.NewUnstartedServer(nil)
	f.https.EnableHTTP2 = true
	f.https.StartTLS()
	f.https.Close()
	f.clientTLS = &tls.Config{RootCAs: f.https.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs}
	serverTLS := &tls.Config{Certificates: f.https.TLS.Certificates, NextProtos: []string{"h2", "http/1.1", ALPNProtocol}}
	listener := f.ShareListener(requireValue(tls.Listen("tcp", "127.0.0.1:0", serverTLS)), testTimeout)
	f.https.URL = "https://" + listener.Addr().String()
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.Proto) })}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return f
}

func (f *fixture) getAddress() string { return strings.TrimPrefix(f.https.URL, "https://") }

func (f *fixture) newTunnelConfig(user class.UserID) tunnel.Config {
	identity := link.Identity{Role: link.RoleStudent, User: user}
	ticket := requireValue(f.config.Tickets.Seal(auth.Ticket{Identity: identity, Expiry: time.Now().Add(time.Hour)}))
	return tunnel.Config{
		URL: "turns:" + f.getAddress() + "?transport=tcp", Ticket: ticket, Password: f.config.Tickets.GetICEPassword(ticket),
		Peer: f.nodeAddress, TLS: f.clientTLS,
	}
}

// exchangePackets requires a packet to pass each way between relayed, which knows node as peer, and node. It returns the address from
// which node has received.
func exchangePackets(t *testing.T, relayed net.PacketConn, peer netip.AddrPort, node *net.UDPConn) net.Addr {
	t.Helper()
	requireValue(relayed.WriteTo([]byte("request"), net.UDPAddrFromAddrPort(peer)))
	request, source, err := readPacket(node, testTimeout)
	if request != "request" {
		t.Fatalf("the node has received %q with the error %v, expected the request", request, err)
	}
	requireValue(node.WriteTo([]byte("reply"), source))
	if reply, from, err := readPacket(relayed, testTimeout); reply != "reply" || from.String() != peer.String() {
		t.Fatalf("the client has received %q from %v with the error %v, expected the reply from %v", reply, from, err, peer)
	}
	return source
}

func TestOnePortServesHTTPAndTURN(t *testing.T) {
	f := newFixture(t, nil)
	for protocol, expected := range map[string]string{"h2": "HTTP/2.0", "http/1.1": "HTTP/1.1", "": "HTTP/1.1"} {
		clientTLS := &tls.Config{RootCAs: f.clientTLS.RootCAs, NextProtos: strings.Fields(protocol)}
		client := http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS, ForceAttemptHTTP2: protocol == "h2"}}
		response, err := client.Get(f.https.URL)
		if err != nil {
			t.Fatal(err)
		}
		if body := string(requireValue(io.ReadAll(response.Body))); response.Body.Close() != nil || body != expected {
			t.Errorf("with the protocol %q, the body is %q, expected %q", protocol, body, expected)
		}
	}
	for _, protocols := range [][]string{nil, {ALPNProtocol}} {
		tunnelConfig := f.newTunnelConfig("student")
		tunnelConfig.TLS = &tls.Config{RootCAs: f.clientTLS.RootCAs, NextProtos: protocols}
		exchangePackets(t, requireValue(tunnel.Allocate(t.Context(), tunnelConfig)), f.nodeAddress, f.node)
	}
}

func TestOnlyAValidTicketWithItsPasswordGetsAnAllocation(t *testing.T) {
	f := newFixture(t, nil)
	foreign := requireValue(auth.NewTicketSealer(bytes.Repeat([]byte{2}, auth.TicketKeySize)))
	replaceTicket := func(sealer *auth.TicketSealer, lifetime time.Duration) func(*tunnel.Config) {
		return func(c *tunnel.Config) {
			c.Ticket = requireValue(sealer.Seal(auth.Ticket{Expiry: time.Now().Add(lifetime)}))
			c.Password = sealer.GetICEPassword(c.Ticket)
		}
	}
	for name, alter := range map[string]func(*tunnel.Config){
		"valid":          replaceTicket(f.config.Tickets, time.Hour),
		"expired":        replaceTicket(f.config.Tickets, -time.Second),
		"another key":    replaceTicket(foreign, time.Hour),
		"wrong password": func(c *tunnel.Config) { c.Password = f.newTunnelConfig("other").Password },
		"no credentials": func(c *tunnel.Config) { c.Ticket, c.Password = "", "" },
	} {
		tunnelConfig := f.newTunnelConfig("student")
		alter(&tunnelConfig)
		if _, err := tunnel.Allocate(t.Context(), tunnelConfig); (err == nil) != (name == "valid") {
			t.Errorf("%s: the allocation has the error %v", name, err)
		}
	}
	if count := f.GetStats().AllocationCount; count != 1 {
		t.Errorf("AllocationCount = %d, expected 1", count)
	}
}

func TestAllocationOutlastsItsTicket(t *testing.T) {
	f := newFixture(t, nil)
	tunnelConfig, conn := f.newTunnelConfig("student"), requireValue(tls.Dial("tcp", f.getAddress(), f.clientTLS))
	defer conn.Close()
	client := requireValue(turn.NewClient(&turn.ClientConfig{
		TURNServerAddr: f.getAddress(), Conn: turn.NewSTUNConn(conn), Username: tunnelConfig.Ticket, Password: tunnelConfig.Password,
		LoggerFactory: disabledLoggers,
	}))
	defer client.Close()
	requireValue(0, client.Listen())
	relayed := requireValue(client.Allocate())
	f.elapsed.Store(int64(2 * time.Hour))
	// The first packet needs a signed request for a permission.
	exchangePackets(t, relayed, f.nodeAddress, f.node)
}

func TestServerRelaysOnlyBetweenTheClientAndOneNode(t *testing.T) {
	secondNode, secondAddress := openSocket(t, "127.0.0.1")
	f := newFixture(t, func(f *fixture) {
		f.cluster.Nodes = append(f.cluster.Nodes, config.Node{Role: config.RoleCore, MediaAddress: secondAddress})
	})
	otherPort, otherPortAddress := openSocket(t, "127.0.0.1")
	otherHost, otherHostAddress := openSocket(t, "127.0.0.2")
	tunnelConfig := f.newTunnelConfig("student")
	relayed := requireValue(tunnel.Allocate(t.Context(), tunnelConfig))
	// The server handles a connection's messages in order, so these are settled once the next exchange has ended.
	_, _ = relayed.WriteTo([]byte("forbidden"), net.UDPAddrFromAddrPort(otherPortAddress))
	_, _ = relayed.WriteTo([]byte("forbidden"), net.UDPAddrFromAddrPort(otherHostAddress))
	source := exchangePackets(t, relayed, f.nodeAddress, f.node)
	_, _ = relayed.WriteTo([]byte("forbidden"), net.UDPAddrFromAddrPort(otherPortAddress))
	_, _ = relayed.WriteTo([]byte("forbidden"), net.UDPAddrFromAddrPort(secondAddress))
	requireValue(otherPort.WriteTo([]byte("forged"), source))
	exchangePackets(t, relayed, f.nodeAddress, f.node)
	for name, socket := range map[string]*net.UDPConn{"another port": otherPort, "another host": otherHost, "a second node": secondNode} {
		if packet, _, err := readPacket(socket, 20*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s has received %q", name, packet)
		}
	}
	tunnelConfig.Peer = otherHostAddress
	if _, err := tunnel.Allocate(t.Context(), tunnelConfig); err == nil || f.GetStats().RefusedDestinations < 4 {
		t.Errorf("the permission for another host has the error %v, and the stats are %+v, expected 4 refusals", err, f.GetStats())
	}
}

func TestEveryAddressThatClientsKnowLeadsToTheNodesOwn(t *testing.T) {
	for name, setAddresses := range map[string]func(node *config.Node, public, own netip.AddrPort){
		"public_media_address": func(n *config.Node, public, own netip.AddrPort) { n.PublicMediaAddress, n.MediaAddress = public, own },
		"webrtc_address":       func(n *config.Node, public, own netip.AddrPort) { n.WebRTCAddress, n.WebRTCListenAddress = public, own },
		"a wildcard": func(n *config.Node, public, own netip.AddrPort) {
			n.WebRTCAddress, n.ControlAddress, n.WebRTCListenAddress = public, own, netip.AddrPortFrom(netip.IPv6Unspecified(), own.Port())
		},
	} {
		// The client connects over IPv4 in both cases.
		for _, ip := range []string{"127.0.0.2", "::1"} {
			t.Run(name+" "+ip, func(t *testing.T) {
				_, public := openSocket(t, ip)
				f := newFixture(t, func(f *fixture) {
					f.cluster.Nodes[0] = config.Node{}
					setAddresses(&f.cluster.Nodes[0], public, f.nodeAddress)
				})
				tunnelConfig := f.newTunnelConfig("student")
				tunnelConfig.Peer = public
				exchangePackets(t, requireValue(tunnel.Allocate(t.Context(), tunnelConfig)), public, f.node)
			})
		}
	}
}

func TestReloadTurnsTheServerOnAndOff(t *testing.T) {
	f := newFixture(t, nil)
	for _, hasTURN := range []bool{false, true} {
		f.cluster.HasTURN = hasTURN
		f.SetCluster(f.cluster)
		conn := requireValue(tls.Dial("tcp", f.getAddress(), f.clientTLS))
		defer conn.Close()
		requireValue(conn.Write(stun.MustBuild(stun.TransactionID, stun.BindingRequest).Raw))
		if _, err := readMessage(conn, make([]byte, readBufferSize)); (err == nil) != hasTURN {
			t.Errorf("with turn %t, the response has the error %v", hasTURN, err)
		}
	}
}

func TestLimitsCountOnlyOpenAllocations(t *testing.T) {
	f := newFixture(t, func(f *fixture) { f.config.MaxAllocationCount = maxPersonAllocationCount + 1 })
	for range 2 {
		ctx, cancel := context.WithCancel(t.Context())
		for range maxPersonAllocationCount {
			requireValue(tunnel.Allocate(ctx, f.newTunnelConfig("greedy")))
		}
		for _, user := range []class.UserID{"greedy", "second", "third"} {
			if _, err := tunnel.Allocate(ctx, f.newTunnelConfig(user)); (err == nil) != (user == "second") {
				t.Errorf("the allocation of %q has the error %v", user, err)
			}
		}
		cancel()
		waitUntil(t, "the allocations have ended", func() bool { return f.GetStats().AllocationCount == 0 })
	}
	if stats := f.GetStats(); stats.RefusedAllocations != 4 || len(f.countByPerson) > 0 {
		t.Errorf("the stats are %+v with %d people, expected 4 refusals and nobody", stats, len(f.countByPerson))
	}
}

func TestOnlyANodesPacketsKeepAnAllocation(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	f := newFixture(t, func(f *fixture) { f.idleTimeout = timeout })
	relayed := requireValue(tunnel.Allocate(t.Context(), f.newTunnelConfig("student")))
	for start := time.Now(); time.Since(start) < timeout*4/3; time.Sleep(timeout / 100) {
		exchangePackets(t, relayed, f.nodeAddress, f.node)
	}
	waitUntil(t, "the allocation has ended", func() bool {
		_, _ = relayed.WriteTo([]byte("unanswered"), net.UDPAddrFromAddrPort(f.nodeAddress))
		return f.GetStats().AllocationCount == 0
	})
}

func TestNodeLearnsThePrefixOfTheClient(t *testing.T) {
	f := newFixture(t, nil)
	relayed, check := requireValue(tunnel.Allocate(t.Context(), f.newTunnelConfig("student"))), stun.MustBuild(stun.BindingRequest).Raw
	requireValue(relayed.WriteTo(check, net.UDPAddrFromAddrPort(f.nodeAddress)))
	expected := string(transport.AppendClientPrefix(check, netip.MustParseAddr("127.0.0.1")))
	if packet, _, err := readPacket(f.node, testTimeout); packet != expected || len(packet) == len(check) {
		t.Errorf("the node has received %x with the error %v, expected %x", packet, err, expected)
	}
}

// pausableConn reads nothing while its gate is locked.
type pausableConn struct {
	net.Conn
	gate chan struct{}
}

func (c pausableConn) Read(buffer []byte) (int, error) {
	c.gate <- struct{}{}
	<-c.gate
	return c.Conn.Read(buffer)
}

func TestStalledClientSkipsTheBacklogAndDelaysNoOther(t *testing.T) {
	f := newFixture(t, nil)
	socket := requireValue(net.Dial("tcp", f.getAddress()))
	defer socket.Close()
	requireValue(0, socket.(*net.TCPConn).SetReadBuffer(16<<10))
	paused, tunnelConfig := pausableConn{socket, make(chan struct{}, 1)}, f.newTunnelConfig("stalled")
	client := requireValue(turn.NewClient(&turn.ClientConfig{
		TURNServerAddr: f.getAddress(), Username: tunnelConfig.Ticket, Password: tunnelConfig.Password, LoggerFactory: disabledLoggers,
		Conn: turn.NewSTUNConn(tls.Client(paused, &tls.Config{RootCAs: f.clientTLS.RootCAs, ServerName: "127.0.0.1"})),
	}))
	defer client.Close()
	requireValue(0, client.Listen())
	relayed := requireValue(client.Allocate())
	source := exchangePackets(t, relayed, f.nodeAddress, f.node)
	paused.gate <- struct{}{}
	const packetCount = 400
	for range packetCount {
		requireValue(f.node.WriteTo(bytes.Repeat([]byte("stale"), 200), source))
		time.Sleep(100 * time.Microsecond)
	}
	exchangePackets(t, requireValue(tunnel.Allocate(t.Context(), f.newTunnelConfig("other"))), f.nodeAddress, f.node)
	time.Sleep(200 * time.Millisecond)
	<-paused.gate
	waitUntil(t, "the server has dropped packets", func() bool { return f.GetStats().DroppedPackets > 0 })
	staleCount := 0
	waitUntil(t, "a new packet arrives", func() bool {
		requireValue(f.node.WriteTo([]byte("new"), source))
		packet, _, _ := readPacket(relayed, 10*time.Millisecond)
		staleCount += strings.Count(packet, "stale") / 200
		return packet == "new"
	})
	if staleCount > packetCount/4 {
		t.Errorf("%d of %d stale packets have arrived, expected only those that TCP had accepted", staleCount, packetCount)
	}
}

// encodeMessage returns a STUN or ChannelData message with length bytes of content, as it is in a stream.
func encodeMessage(isChannelData bool, length uint16) []byte {
	message, size := []byte{0, 1}, stunHeaderSize+int(length)
	if isChannelData {
		message[0], size = firstChannelByte, channelHeaderSize+(int(length)+3)/4*4
	}
	message = binary.BigEndian.AppendUint16(message, length)
	return append(message, bytes.Repeat([]byte{byte(length)}, size-len(message))...)
}

func TestStreamIsSplitAtItsMessages(t *testing.T) {
	for length := range uint16(readBufferSize + 8) {
		for _, isChannelData := range []bool{false, true} {
			message, buffer := encodeMessage(isChannelData, length), make([]byte, readBufferSize)
			stream := bytes.NewBuffer(append(bytes.Clone(message), "next"...))
			size, err := readMessage(stream, buffer)
			description := fmt.Sprintf("length %d, isChannelData %t: size = %d and error = %v", length, isChannelData, size, err)
			if len(message) >= readBufferSize && !errors.Is(err, errMessageSize) {
				t.Fatalf("%s, expected errMessageSize", description)
			} else if len(message) < readBufferSize && (!bytes.Equal(buffer[:size], message) || stream.String() != "next") {
				t.Fatalf("%s, expected the %d bytes of the message", description, len(message))
			}
		}
	}
}

func FuzzReadMessage(f *testing.F) {
	f.Add(encodeMessage(false, 8))
	f.Add(encodeMessage(true, 5))
	f.Add([]byte{firstChannelByte, 0, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		buffer := make([]byte, readBufferSize)
		size, err := readMessage(bytes.NewReader(data), buffer)
		if err == nil && (size < channelHeaderSize || !bytes.HasPrefix(data, buffer[:size])) {
			t.Errorf("the message is %x, expected a start of %x", buffer[:size], data)
		}
	})
}
