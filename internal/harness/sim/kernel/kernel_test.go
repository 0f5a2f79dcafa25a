package kernel_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const sendInterval = 20 * time.Millisecond

var testRoute = link.ClassRoute{ID: 7, Cores: link.Cores{1}}

// echoMachine returns what arrives on accepted connections. If target is set, it also dials target
// and sends its local time every sendInterval.
type echoMachine struct {
	kernel  *kernel.Kernel
	host    *kernel.Host
	target  link.Address
	padding int

	conn       link.ConnID
	isOpen     bool
	nextSend   timeline.Instant
	peers      []link.Identity
	openTimes  []time.Duration
	closeTimes []time.Duration
	roundTrips []time.Duration
	echoCount  int
	messages   []string
	senders    []link.Address
}

func startEchoMachine(k *kernel.Kernel, host *kernel.Host, target link.Address) *echoMachine {
	machine := &echoMachine{kernel: k, host: host, target: target}
	host.Start(machine)
	return machine
}

func (m *echoMachine) Advance(now timeline.Instant) timeline.Instant {
	if m.target.Node != 0 && m.conn == 0 {
		m.conn = m.host.GetNetwork().Dial(m.target, testRoute)
	}
	if !m.isOpen {
		return timeline.Never
	}
	if now >= m.nextSend {
		datagram := binary.BigEndian.AppendUint64(nil, uint64(now))
		m.host.GetNetwork().Send(m.conn, [][]byte{append(datagram, make([]byte, m.padding)...)})
		m.nextSend = now.Add(sendInterval)
	}
	return m.nextSend
}

func (m *echoMachine) HandleOpen(_ timeline.Instant, _ link.ConnID, peer *link.Identity) {
	m.openTimes = append(m.openTimes, m.kernel.GetTime())
	if peer == nil {
		m.isOpen = true
	} else {
		m.peers = append(m.peers, *peer)
	}
}

func (m *echoMachine) HandleDatagram(now timeline.Instant, conn link.ConnID, datagram []byte) {
	if conn == m.conn {
		m.roundTrips = append(m.roundTrips, now.Sub(timeline.Instant(binary.BigEndian.Uint64(datagram))))
		return
	}
	m.echoCount++
	m.host.GetNetwork().Send(conn, [][]byte{datagram})
}

func (m *echoMachine) HandleClose(_ timeline.Instant, conn link.ConnID) {
	m.isOpen = m.isOpen && conn != m.conn
	m.closeTimes = append(m.closeTimes, m.kernel.GetTime())
}

func (m *echoMachine) HandleMessage(_ timeline.Instant, from link.Address, message []byte) {
	m.messages, m.senders = append(m.messages, string(message)), append(m.senders, from)
}

func startNode(k *kernel.Kernel, id link.NodeID, region int, target link.NodeID) *echoMachine {
	return startEchoMachine(k, k.AddNode(id, region, kernel.Clock{}).AddHost(0), link.Address{Node: target})
}

func startClient(k *kernel.Kernel, accessLink *netem.Link) *echoMachine {
	process := k.AddClient(0, kernel.Clock{}, accessLink, link.Identity{Class: testRoute, Role: link.RoleStudent, User: "ada"})
	return startEchoMachine(k, process.AddHost(0), link.Address{Node: 1})
}

func newSymmetricLink(params netem.Params, seed uint64) *netem.Link {
	return netem.NewLink(netem.Profile{Up: params, Down: params}, seed)
}

func TestClientConnectsWithItsIdentityAcrossItsLink(t *testing.T) {
	k := kernel.New(1)
	server := startNode(k, 1, 0, 0)
	accessLink := newSymmetricLink(netem.Params{Delay: 20 * time.Millisecond}, 1)
	client := startClient(k, accessLink)
	k.RunUntil(time.Second)

	roundTrip := 2 * (20*time.Millisecond + kernel.LocalDelay)
	if !slices.Equal(client.openTimes, []time.Duration{3 * roundTrip}) {
		t.Errorf("open times = %v, expected one after three round trips of %v", client.openTimes, roundTrip)
	}
	if len(server.peers) != 1 || server.peers[0].User != "ada" || server.peers[0].Class != testRoute {
		t.Errorf("acceptor's peers = %+v, expected the dialer's identity", server.peers)
	}
	if slices.Min(client.roundTrips) != roundTrip || slices.Max(client.roundTrips) != roundTrip {
		t.Errorf("round trips = %v, expected %v", client.roundTrips, roundTrip)
	}
	before := accessLink.Up.GetStats().SentBytes
	k.RunFor(sendInterval)
	if size := accessLink.Up.GetStats().SentBytes - before; size != 8+28+28 {
		t.Errorf("an 8-byte datagram took %d IP bytes, expected 64", size)
	}
}

func TestHandshakeCompletesUnderLoss(t *testing.T) {
	k := kernel.New(1)
	server := startNode(k, 1, 0, 0)
	var clients []*echoMachine
	for seed := range uint64(200) {
		clients = append(clients, startClient(k, newSymmetricLink(netem.Params{Delay: 50 * time.Millisecond, LossRate: 0.4}, seed)))
	}
	k.RunUntil(kernel.DialTimeout)
	var openTimes []time.Duration
	for _, client := range clients {
		openTimes = append(openTimes, client.openTimes...)
	}
	if len(openTimes) != len(clients) || len(server.peers) != len(clients) {
		t.Fatalf("%d dialers and %d acceptors opened, expected %d of each", len(openTimes), len(server.peers), len(clients))
	}
	if latest := slices.Max(openTimes); latest < 500*time.Millisecond {
		t.Errorf("the slowest handshake took %v, expected retransmissions to delay it", latest)
	}
}

func TestDialFailsForUnknownAndDeadNodes(t *testing.T) {
	k := kernel.New(1)
	k.AddNode(1, 0, kernel.Clock{})
	toDead, toUnknown := startNode(k, 2, 0, 1), startNode(k, 3, 0, 9)
	k.RunUntil(time.Minute)
	if !slices.Equal(toDead.closeTimes, []time.Duration{kernel.DialTimeout}) || !slices.Equal(toUnknown.closeTimes, []time.Duration{0}) {
		t.Errorf("close times = %v (dead node) and %v (unknown node)", toDead.closeTimes, toUnknown.closeTimes)
	}
}

func TestRestartedNodeForgetsItsConnections(t *testing.T) {
	k := kernel.New(1)
	startNode(k, 1, 0, 0)
	oldClient := startClient(k, nil)
	k.RunUntil(time.Second)
	k.GetNode(1).Kill()
	newClient := startClient(k, nil)
	k.RunUntil(2 * time.Second)
	restarted := startEchoMachine(k, k.GetNode(1).AddHost(0), link.Address{})
	k.RunUntil(time.Minute)

	if len(restarted.peers) != 1 || !newClient.isOpen {
		t.Errorf("the restarted node accepted %d connections, expected only the pending dial", len(restarted.peers))
	}
	if len(oldClient.closeTimes) != 1 || (oldClient.closeTimes[0]-time.Second-kernel.IdleTimeout).Abs() > 3*time.Second {
		t.Errorf("close times = %v, expected the idle timeout after the kill at 1s", oldClient.closeTimes)
	}
}

func TestIdleConnectionStaysOpenUntilClose(t *testing.T) {
	k := kernel.New(1)
	server := startNode(k, 1, 0, 0)
	client := startClient(k, nil)
	k.RunUntil(time.Second)
	client.isOpen = false
	k.RunUntil(3 * kernel.IdleTimeout)
	client.host.Call(func(timeline.Instant) { client.host.GetNetwork().Close(client.conn) })
	k.RunFor(2 * kernel.IdleTimeout)
	if expected := 3*kernel.IdleTimeout + kernel.LocalDelay; !slices.Equal(server.closeTimes, []time.Duration{expected}) ||
		len(client.closeTimes) != 0 {
		t.Errorf("close times = %v at the peer and %v at the closer, expected only %v at the peer", server.closeTimes,
			client.closeTimes, expected)
	}
}

func TestPauseDelaysAndKeepsInput(t *testing.T) {
	k := kernel.New(1)
	server := startNode(k, 1, 0, 0)
	client := startClient(k, nil)
	k.RunUntil(time.Second)
	k.GetNode(1).Pause()
	echoCount := server.echoCount
	k.RunUntil(2 * time.Second)
	if server.echoCount != echoCount {
		t.Errorf("the paused node handled %d datagrams", server.echoCount-echoCount)
	}
	k.GetNode(1).Resume()
	k.RunUntil(3 * time.Second)
	if len(client.roundTrips) != 150 || slices.Max(client.roundTrips) < time.Second-sendInterval {
		t.Errorf("%d echoes with a longest round trip of %v, expected 150 and about 1s", len(client.roundTrips),
			slices.Max(client.roundTrips))
	}
}

func TestOneWayPartitionBlocksOneDirection(t *testing.T) {
	k := kernel.New(1)
	first, second := startNode(k, 1, 0, 0), startNode(k, 2, 0, 1)
	k.RunUntil(time.Second)
	k.SetBlocked(k.GetNode(1), k.GetNode(2), true)
	first.host.GetMesh().Send(link.Address{Node: 2}, []byte("blocked"))
	second.host.GetMesh().Send(link.Address{Node: 1}, []byte("delivered"))
	k.RunUntil(2 * time.Second)
	k.SetBlocked(k.GetNode(1), k.GetNode(2), false)
	k.RunUntil(3 * time.Second)
	if first.echoCount != 150 || len(second.roundTrips) != 100 {
		t.Errorf("%d datagrams arrived and %d echoes, expected 150 and 100", first.echoCount, len(second.roundTrips))
	}
	if len(first.messages) != 1 || len(second.messages) != 0 {
		t.Errorf("messages = %q and %q, expected only the one to node 1", first.messages, second.messages)
	}
	if expected := (link.Identity{Class: testRoute, Role: link.RoleNode, Node: 2}); first.peers[0] != expected {
		t.Errorf("node identity = %+v, expected %+v", first.peers[0], expected)
	}
}

func TestMeshIsOrderedAndDelayedByRegion(t *testing.T) {
	k := kernel.New(1)
	k.SetRegionParams(0, 1, netem.Params{Delay: 30 * time.Millisecond, LossRate: 0.2, ReorderRate: 0.2})
	sender, receiver := startNode(k, 1, 0, 0), startNode(k, 2, 1, 0)
	var expected []string
	for index := range 200 {
		message := bytes.Repeat([]byte{'m'}, index)
		expected = append(expected, string(message))
		k.Schedule(time.Duration(index)*7*time.Millisecond, func() { sender.host.GetMesh().Send(link.Address{Node: 2}, message) })
	}
	k.RunUntil(25 * time.Millisecond)
	if len(receiver.messages) != 0 {
		t.Errorf("%d messages arrived before the regions' delay", len(receiver.messages))
	}
	k.RunUntil(5 * time.Second)
	if !slices.Equal(receiver.messages, expected) || receiver.senders[0] != (link.Address{Node: 1}) {
		t.Errorf("%d of %d messages arrived, or in the wrong order or from the wrong sender", len(receiver.messages), len(expected))
	}
}

func TestWorkersShareClientsAndConnectInProcess(t *testing.T) {
	k := kernel.New(1)
	node := k.AddNode(1, 0, kernel.Clock{})
	home := startEchoMachine(k, node.AddHost(0), link.Address{})
	other := startEchoMachine(k, node.AddHost(1), link.Address{Node: 1, Port: 0})
	for range 100 {
		startClient(k, nil)
	}
	k.RunUntil(time.Second)
	if len(home.peers)+len(other.peers) != 101 || len(other.peers) < 30 || len(other.peers) > 70 {
		t.Errorf("the workers accepted %d and %d connections, expected about half of 101 each", len(home.peers), len(other.peers))
	}
	if roundTrip := slices.Max(other.roundTrips); roundTrip >= kernel.LocalDelay {
		t.Errorf("in-process round trip = %v, expected below %v", roundTrip, kernel.LocalDelay)
	}
	other.host.Call(func(timeline.Instant) { other.host.GetNetwork().Close(other.conn) })
	k.RunFor(time.Millisecond)
	if len(home.closeTimes) != 1 || len(other.closeTimes) != 0 {
		t.Errorf("HandleClose calls = %d at the peer and %d at the closer, expected 1 and 0", len(home.closeTimes), len(other.closeTimes))
	}
}

func TestTimersFollowTheProcessClock(t *testing.T) {
	k := kernel.New(1)
	server := startNode(k, 1, 0, 0)
	process := k.AddClient(0, kernel.Clock{Offset: -3 * time.Second, DriftPPM: 10000}, nil, link.Identity{})
	client := startEchoMachine(k, process.AddHost(0), link.Address{Node: 1})
	k.RunUntil(100 * time.Second)
	if server.echoCount != 5050 {
		t.Errorf("a clock that is 1%% fast sent %d datagrams, expected 5050", server.echoCount)
	}
	if elapsed := client.host.GetInstant().Sub(kernel.Origin); elapsed != 98*time.Second {
		t.Errorf("the clock reads %v after its origin, expected 98s", elapsed)
	}
}

func TestOversizeDatagramPanics(t *testing.T) {
	k := kernel.New(1)
	startNode(k, 1, 0, 0)
	startClient(k, nil).padding = link.LargeDatagramSize - 7
	defer func() {
		if recover() == nil {
			t.Error("a datagram of link.LargeDatagramSize+1 bytes did not panic")
		}
	}()
	k.RunUntil(time.Second)
}

func runEchoTraffic(seed uint64, clientCount uint64, duration time.Duration) *kernel.Kernel {
	k := kernel.New(seed)
	startNode(k, 1, 0, 0)
	for index := range clientCount {
		linkSeed := seed*clientCount + index
		startClient(k, netem.NewLink(netem.DrawProfile(netem.Class(index%netem.ClassCount), linkSeed), linkSeed)).padding = 500
	}
	k.RunUntil(duration)
	return k
}

func TestSeedDeterminesTrace(t *testing.T) {
	first, repeated, other := runEchoTraffic(1, 20, 5*time.Second), runEchoTraffic(1, 20, 5*time.Second),
		runEchoTraffic(2, 20, 5*time.Second)
	if first.GetTraceHash() != repeated.GetTraceHash() || first.GetTraceHash() == other.GetTraceHash() {
		t.Errorf("trace hashes of seeds 1, 1 and 2 = %x, %x and %x", first.GetTraceHash(), repeated.GetTraceHash(), other.GetTraceHash())
	}
}

func BenchmarkEchoTraffic(b *testing.B) {
	var eventCount uint64
	for b.Loop() {
		eventCount += runEchoTraffic(1, 2000, 5*time.Second).GetStats().EventCount
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(eventCount), "ns/event")
}

func TestAddressChangeLosesRepliesUntilTheAcceptorLearnsIt(t *testing.T) {
	k := kernel.New(1)
	server := startNode(k, 1, 0, 0)
	client := startClient(k, newSymmetricLink(netem.Params{Delay: 50 * time.Millisecond}, 1))
	k.RunUntil(time.Second)
	rebinder, _ := client.host.GetNetwork().(interface{ Rebind() error })
	if err := rebinder.Rebind(); err != nil {
		t.Fatal(err)
	}
	k.RunUntil(2 * time.Second)
	client.isOpen = false
	k.RunUntil(3 * time.Second)
	// The replies of one round trip go to the old address.
	if lostCount := server.echoCount - len(client.roundTrips); lostCount != 5 || len(client.closeTimes) > 0 {
		t.Errorf("%d replies were lost, expected 5; close times = %v", lostCount, client.closeTimes)
	}
}

func TestClientCutSparesOtherNodes(t *testing.T) {
	k := kernel.New(1)
	server, peer, client := startNode(k, 1, 0, 0), startNode(k, 2, 0, 1), startClient(k, nil)
	k.RunUntil(time.Second + sendInterval/2)
	k.GetNode(1).SetClientLoss(1, 0)
	echoCount, peerCount, clientCount := server.echoCount, len(peer.roundTrips), len(client.roundTrips)
	k.RunFor(10 * sendInterval)
	if server.echoCount != echoCount+20 || len(peer.roundTrips) != peerCount+10 || len(client.roundTrips) != clientCount {
		t.Errorf("after an outbound cut the server got %d datagrams, the other node %d and the client %d, expected 20, 10 and 0",
			server.echoCount-echoCount, len(peer.roundTrips)-peerCount, len(client.roundTrips)-clientCount)
	}
}
