//go:build !portableudp

package udp

import (
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/internal/timeline"
)

func TestRefusedSegmentationFallsBack(t *testing.T) {
	poller := newTestPoller(t, Options{})
	checkSegmentedExchange(t, poller, loopbackAny, func(client SocketID) {
		// The kernel refuses UDP_SEGMENT on a socket without checksums.
		if err := unix.SetsockoptInt(poller.(*epollPoller).sockets[client].fd, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1); err != nil {
			t.Fatal(err)
		}
	})
}

func TestPollWorksWithoutEpollPwait2(t *testing.T) {
	poller := newTestPoller(t, Options{})
	poller.(*epollPoller).lacksPwait2 = true
	if err := poller.Poll(Now().Add(time.Millisecond), nil); err != nil {
		t.Fatal(err)
	}
	checkSegmentedExchange(t, poller, loopbackAny, func(SocketID) {})
}

func TestWildcardSocketRepliesFromTheAddressedIP(t *testing.T) {
	for _, addresses := range [][2]string{{"0.0.0.0:0", "127.0.0.5"}, {"[::]:0", "127.0.0.5"}, {"[::]:0", "::1"}} {
		t.Run(addresses[0]+" "+addresses[1], func(t *testing.T) {
			poller, addressed := newTestPoller(t, Options{}), netip.MustParseAddr(addresses[1])
			server, bound := openTestSocket(t, poller, SocketConfig{Local: netip.MustParseAddrPort(addresses[0])})
			config := SocketConfig{Remote: netip.AddrPortFrom(addressed, bound.Port())}
			if addressed.Is6() {
				config.Local = netip.AddrPortFrom(addressed, 0)
			}
			client, _ := openTestSocket(t, poller, config)
			poller.Send([]Message{{Socket: client, Payload: []byte("request")}})
			request := receivePackets(t, poller, 1)[0]
			if request.Local != addressed {
				t.Fatalf("Local is %v, expected %v", request.Local, addressed)
			}
			// A connected socket receives only from the address that it is connected to.
			poller.Send([]Message{{Socket: server, Remote: request.Remote, Local: request.Local, Payload: []byte("aabb"), SegmentSize: 2}})
			receivePackets(t, poller, 2)
		})
	}
}

func TestReceiveDropsAreCounted(t *testing.T) {
	const sentCount = 200
	poller := newTestPoller(t, Options{})
	server, address := openTestSocket(t, poller, SocketConfig{Local: loopbackAny, BufferSize: 8 << 10})
	client, _ := openTestSocket(t, poller, SocketConfig{Remote: address})
	message := []Message{{Socket: client, Payload: make([]byte, 1200)}}
	for range sentCount {
		poller.Send(message)
	}
	// No later packet is needed to learn of the drops.
	for deadline := Now().Add(testTimeout); ; {
		stats := poller.GetStats()
		if stats.ReceiveDrops > 0 && stats.ReceivedPackets+stats.ReceiveDrops == sentCount {
			break
		}
		if err := poller.Poll(deadline, func(*Packet) {}); err != nil || Now() >= deadline {
			t.Fatalf("stats are %+v, expected %d packets received or dropped: %v", stats, sentCount, err)
		}
	}
	before := poller.GetStats()
	poller.CloseSocket(server)
	if after := poller.GetStats(); after != before {
		t.Errorf("stats after CloseSocket are %+v, expected %+v", after, before)
	}
}

func TestICMPErrorDoesNotCostALaterDatagram(t *testing.T) {
	poller := newTestPoller(t, Options{})
	// A socket connected elsewhere holds the port, and makes it unreachable for the client.
	_, sink := openTestSocket(t, poller, SocketConfig{Local: loopbackAny})
	_, address := openTestSocket(t, poller, SocketConfig{Remote: sink})
	client, _ := openTestSocket(t, poller, SocketConfig{Remote: address})
	m := Message{Socket: client, Payload: []byte("refused")}
	for range 5 {
		poller.Send([]Message{m})
	}
	if stats := poller.GetStats(); stats.SentPackets != 5 || stats.SendErrors != 0 {
		t.Errorf("stats are %+v, expected 5 packets sent", stats)
	}
}

func TestSharedPortSpreadsFlows(t *testing.T) {
	const clientCount = 40
	poller := newTestPoller(t, Options{})
	first, address := openTestSocket(t, poller, SocketConfig{Local: loopbackAny, Sharing: PortShare})
	second, _ := openTestSocket(t, poller, SocketConfig{Local: address, Sharing: PortJoin})
	for range clientCount {
		client, _ := openTestSocket(t, poller, SocketConfig{Remote: address})
		poller.Send([]Message{{Socket: client, Payload: []byte("flow")}})
	}
	counts := map[SocketID]int{}
	for _, packet := range receivePackets(t, poller, clientCount) {
		counts[packet.Socket]++
	}
	if counts[first] == 0 || counts[second] == 0 {
		t.Errorf("packets per socket are %v, expected some on each", counts)
	}
}

func TestModeratedPollerDeliversAfterIdleAndKeepsItsInterval(t *testing.T) {
	const interval, pollCount = 2 * time.Millisecond, 10
	poller := newTestPoller(t, Options{WakeInterval: interval})
	// A new poller is idle until the first packet.
	checkSegmentedExchange(t, poller, loopbackAny, func(SocketID) {})

	// A poll returns at once only after a stall, which counts toward the time.
	start := Now()
	for range pollCount {
		poller.Wake()
		if err := poller.Poll(timeline.Never, func(*Packet) {}); err != nil {
			t.Fatal(err)
		}
	}
	if elapsed := Now().Sub(start); elapsed < pollCount/2*interval {
		t.Fatalf("%d polls took %v, expected about one per %v", pollCount, elapsed, interval)
	}
	if poller.GetStats().WakeDelayMicroseconds == 0 {
		t.Error("WakeDelayMicroseconds = 0, expected at least the kernel's timer slack")
	}
}

func TestOnePollReadsManyBatchesOfASocket(t *testing.T) {
	const expectedCount = 4*receiveBatchSize + 1
	poller := newTestPoller(t, Options{DisableGRO: true})
	_, address := openTestSocket(t, poller, SocketConfig{Local: loopbackAny, BufferSize: 1 << 20})
	client, _ := openTestSocket(t, poller, SocketConfig{Remote: address})
	for range expectedCount {
		poller.Send([]Message{{Socket: client, Payload: []byte{1}}})
	}
	// The kernel may defer the delivery to a thread of its own.
	time.Sleep(100 * time.Millisecond)
	packetCount := 0
	if err := poller.Poll(Now().Add(testTimeout), func(*Packet) { packetCount++ }); err != nil || packetCount != expectedCount {
		t.Fatalf("one poll delivered %d packets with error %v, expected %d", packetCount, err, expectedCount)
	}
}

func TestBusySocketIsReadWithoutEpollAndWatchedAgainWhenIdle(t *testing.T) {
	poller := newTestPoller(t, Options{WakeInterval: time.Millisecond}).(*epollPoller)
	server, address := openTestSocket(t, poller, SocketConfig{Local: loopbackAny})
	client, _ := openTestSocket(t, poller, SocketConfig{Remote: address})
	poller.markBusySocket(server, poller.sockets[server])
	for _, step := range []struct {
		activeAt       timeline.Instant
		expectedSocket SocketID
	}{{Now().Add(testTimeout), server}, {Now().Add(-parkDelay), 0}} {
		poller.Send([]Message{{Socket: client, Payload: []byte{1}}})
		for isReceived, deadline := false, Now().Add(testTimeout); !isReceived; {
			poller.activeAt, poller.receivedAt = step.activeAt, deadline
			if err := poller.Poll(deadline, func(*Packet) { isReceived = true }); err != nil || Now() >= deadline {
				t.Fatalf("no packet arrived with busySocket = %d: %v", poller.busySocket, err)
			}
		}
		if poller.busySocket != step.expectedSocket {
			t.Errorf("busySocket = %d, expected %d", poller.busySocket, step.expectedSocket)
		}
	}
}

func TestIdlePollerWaitsForItsDeadlineAndThenReceives(t *testing.T) {
	poller := newTestPoller(t, Options{WakeInterval: time.Millisecond})
	poller.(*epollPoller).receivedAt = Now().Add(-2 * parkDelay)
	// A raw wait returns after maxRawWait at the latest.
	deadline := Now().Add(2 * maxRawWait)
	if err := poller.Poll(deadline, nil); err != nil || Now() < deadline {
		t.Fatalf("Poll returned %v, %v before its deadline", err, deadline.Sub(Now()))
	}
	go poller.Wake()
	if err := poller.Poll(timeline.Never, nil); err != nil {
		t.Fatal(err)
	}
	checkSegmentedExchange(t, poller, loopbackAny, func(SocketID) {})
	if err := poller.Poll(Now(), nil); err != nil || poller.(*epollPoller).parkFile != nil {
		t.Errorf("Poll returned %v, and the runtime still watches a Poller that receives: %t", err, poller.(*epollPoller).parkFile != nil)
	}
}

func TestEIOOfOneRouteKeepsSegmentationEnabled(t *testing.T) {
	poller := newTestPoller(t, Options{}).(*epollPoller)
	_, address := openTestSocket(t, poller, SocketConfig{Local: loopbackAny})
	client, _ := openTestSocket(t, poller, SocketConfig{Remote: address})
	s := poller.sockets[client]
	if !s.canSegment {
		t.Skip("the kernel lacks UDP_SEGMENT")
	}
	// No loopback route returns EIO, so the test passes the error to its handler.
	poller.handleSendError(s, &Message{Socket: client, Payload: []byte("aabb"), SegmentSize: 2}, unix.EIO)
	receivePackets(t, poller, 2)
	if !s.canSegment {
		t.Error("canSegment is false after one EIO, expected true")
	}
}

func TestOnePollReadsEverySocketOfALoadGeneratorsLoop(t *testing.T) {
	const socketCount = 600
	poller := newTestPoller(t, Options{})
	sender, _ := openTestSocket(t, poller, SocketConfig{Local: loopbackAny})
	for range socketCount {
		id, address := openTestSocket(t, poller, SocketConfig{Local: loopbackAny})
		poller.Send([]Message{{Socket: sender, Remote: address, Payload: []byte{1}}})
		descriptors := []unix.PollFd{{Fd: int32(poller.(*epollPoller).sockets[id].fd), Events: unix.POLLIN}}
		for deadline := Now().Add(testTimeout); descriptors[0].Revents == 0 && Now() < deadline; {
			_, _ = unix.Poll(descriptors, 1)
		}
	}
	packetCount := 0
	if err := poller.Poll(Now(), func(*Packet) { packetCount++ }); err != nil || packetCount != socketCount {
		t.Fatalf("one Poll read %d packets, expected %d: %v", packetCount, socketCount, err)
	}
}

func TestReceiveTimeIsThatOfTheKernelAndNotOfTheRead(t *testing.T) {
	const readDelay, tolerance = 40 * time.Millisecond, 5 * time.Millisecond
	poller := newTestPoller(t, Options{RecordsReceiveTimes: true})
	_, address := openTestSocket(t, poller, SocketConfig{Local: loopbackAny})
	client, _ := openTestSocket(t, poller, SocketConfig{Remote: address})
	// The kernel enables its timestamps asynchronously, and reports the time of the read until then.
	for deadline := Now().Add(testTimeout); Now() < deadline; {
		sendStart := Now()
		poller.Send([]Message{{Socket: client, Payload: []byte("packet")}})
		time.Sleep(readDelay)
		readStart := Now()
		receivedAt := receivePackets(t, poller, 1)[0].ReceivedAt
		if receivedAt > sendStart.Add(-tolerance) && receivedAt < readStart.Add(-readDelay+tolerance) {
			return
		}
	}
	t.Errorf("no packet within %v had a ReceivedAt at the time of its send", testTimeout)
}

func TestPacketsAreStaleOnlyWhileTheSocketHasNotDrainedForMaxInputDelay(t *testing.T) {
	poller := newTestPoller(t, Options{WakeInterval: time.Millisecond})
	_, address := openTestSocket(t, poller, SocketConfig{Local: loopbackAny})
	client, _ := openTestSocket(t, poller, SocketConfig{Remote: address})
	message := []Message{{Socket: client, Payload: []byte("ping")}}
	for range 2 * receiveBatchSize {
		poller.Send(message)
	}
	var staleAt timeline.Instant
	start, pendingCount := Now(), 2*receiveBatchSize
	for deadline := start.Add(testTimeout); pendingCount > 0; {
		// Until one is stale, each packet causes another, so the socket is never empty.
		err := poller.Poll(deadline, func(packet *Packet) {
			if pendingCount--; packet.IsStale && staleAt == 0 {
				staleAt = Now()
			} else if staleAt == 0 {
				pendingCount++
				poller.Send(message)
			}
		})
		if err != nil || Now() >= deadline {
			t.Fatalf("no packet was stale within %v: %v", testTimeout, err)
		}
	}
	poller.Send(message)
	if isStale := receivePackets(t, poller, 1)[0].IsStale; isStale || staleAt.Sub(start) < MaxInputDelay {
		t.Errorf("packets were stale after %v, and IsStale is %t after the drain; expected %v and false", staleAt.Sub(start), isStale,
			MaxInputDelay)
	}
}
