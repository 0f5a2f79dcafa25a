package udp

import (
	"bytes"
	"net/netip"
	"os"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// testTimeout only ends a test that hangs.
const testTimeout = 20 * time.Second

// loopbackAny has an address of this process alone. On 127.0.0.1, a socket also receives what other processes still send to
// its port's previous owner.
var loopbackAny = netip.AddrPortFrom(
	netip.AddrFrom4([4]byte{127, 64 | byte(os.Getpid()>>16), byte(os.Getpid() >> 8), byte(os.Getpid())}), 0)

func newTestPoller(t *testing.T, options Options) Poller {
	t.Helper()
	poller, err := NewPoller(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := poller.Close(); err != nil {
			t.Error(err)
		}
	})
	return poller
}

func openTestSocket(t *testing.T, poller Poller, config SocketConfig) (SocketID, netip.AddrPort) {
	t.Helper()
	socket, address, err := poller.Open(config)
	if err != nil && config.Local.Addr().Is6() {
		t.Skipf("IPv6 is unavailable: %v", err)
	}
	if err != nil {
		t.Fatal(err)
	}
	return socket, address
}

func receivePackets(t *testing.T, poller Poller, expectedCount int) []Packet {
	t.Helper()
	var packets []Packet
	for deadline := Now().Add(testTimeout); len(packets) < expectedCount; {
		err := poller.Poll(deadline, func(packet *Packet) {
			packets = append(packets, Packet{
				Socket: packet.Socket, Remote: packet.Remote, Local: packet.Local, Payload: bytes.Clone(packet.Payload),
				ReceivedAt: packet.ReceivedAt,
			})
		})
		if err != nil || Now() >= deadline {
			t.Fatalf("received %d packets, expected %d: %v", len(packets), expectedCount, err)
		}
	}
	return packets
}

// checkSegmentedExchange sends a mix of messages from a connected socket, and echoes them.
func checkSegmentedExchange(t *testing.T, poller Poller, listen netip.AddrPort, prepareClient func(SocketID)) {
	t.Helper()
	server, serverAddress := openTestSocket(t, poller, SocketConfig{Local: listen, BufferSize: 1 << 20})
	client, clientAddress := openTestSocket(t, poller, SocketConfig{Remote: serverAddress, BufferSize: 1 << 20})
	prepareClient(client)
	payload := make([]byte, 8*1200+17)
	for index := range payload {
		payload[index] = byte(index % 251)
	}
	var expected [][]byte
	messages := []Message{
		{Payload: payload[:5]}, {Payload: payload, SegmentSize: 1200}, {Payload: payload[:9], SegmentSize: 1200},
		{Payload: payload[:640], SegmentSize: 10},
	}
	for _, m := range messages {
		for index := range m.CountSegments() {
			expected = append(expected, m.GetSegment(index))
		}
	}
	if len(expected) != 1+9+1+64 {
		t.Fatalf("the messages have %d segments, expected 75", len(expected))
	}
	for _, direction := range []struct {
		from, to    SocketID
		source, end netip.AddrPort
	}{{client, server, clientAddress, serverAddress}, {server, client, serverAddress, clientAddress}} {
		for index := range messages {
			messages[index].Socket, messages[index].Remote = direction.from, direction.end
		}
		poller.Send(messages)
		for index, packet := range receivePackets(t, poller, len(expected)) {
			if packet.Socket != direction.to || packet.Remote != direction.source || !bytes.Equal(packet.Payload, expected[index]) {
				t.Fatalf("packet %d is %d bytes from %v, expected %d from %v", index, len(packet.Payload), packet.Remote,
					len(expected[index]), direction.source)
			}
		}
	}
	byteCount := uint64(2 * (5 + len(payload) + 9 + 640))
	actual := poller.GetStats()
	expectedStats := Stats{SentPackets: 150, ReceivedPackets: 150, SentBytes: byteCount, ReceivedBytes: byteCount}
	expectedStats.WakeDelayMicroseconds = actual.WakeDelayMicroseconds
	if actual != expectedStats {
		t.Errorf("stats are %+v, expected %+v", actual, expectedStats)
	}
}

func TestSegmentsArriveAsDatagrams(t *testing.T) {
	for name, options := range map[string]Options{"default": {}, "no GRO": {DisableGRO: true}, "no GSO": {DisableGSO: true}} {
		for _, listen := range []string{loopbackAny.String(), "[::1]:0"} {
			t.Run(name+" "+listen, func(t *testing.T) {
				checkSegmentedExchange(t, newTestPoller(t, options), netip.MustParseAddrPort(listen), func(SocketID) {})
			})
		}
	}
}

func TestWakeEndsEachPoll(t *testing.T) {
	poller := newTestPoller(t, Options{})
	for range 100 {
		go poller.Wake()
		deadline := Now().Add(testTimeout)
		if err := poller.Poll(deadline, nil); err != nil || Now() >= deadline {
			t.Fatalf("Poll was not woken: %v", err)
		}
	}
	poller.Wake()
	if err := poller.Poll(timeline.Never, nil); err != nil {
		t.Fatal(err)
	}
}

func TestSocketClosedDuringPollDeliversNoMore(t *testing.T) {
	poller := newTestPoller(t, Options{})
	server, address := openTestSocket(t, poller, SocketConfig{Local: loopbackAny})
	client, _ := openTestSocket(t, poller, SocketConfig{Remote: address})
	poller.Send([]Message{{Socket: client, Payload: make([]byte, 100), SegmentSize: 10}})
	packetCount := 0
	for pollCount := 0; packetCount == 0 || pollCount < 5; pollCount++ {
		err := poller.Poll(Now().Add(time.Millisecond), func(*Packet) {
			packetCount++
			poller.CloseSocket(server)
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if packetCount != 1 {
		t.Errorf("received %d packets, expected 1", packetCount)
	}
}
