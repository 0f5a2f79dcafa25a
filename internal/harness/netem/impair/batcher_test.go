package impair

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/hotmemory"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	testStart    timeline.Instant = 1e6
	testDuration                  = 20 * time.Second
	testConn     link.ConnID      = 1
	testSocket   udp.SocketID     = 1
	// The first byte of an SRTP packet, and of a DTLS alert.
	srtpMarker, alertMarker = 0x80, 21
)

// testDriver is a transport on a virtual clock: the socket below a Poller and the endpoint above it.
type testDriver struct {
	udp.Poller
	now                  timeline.Instant
	poller               *Poller
	inbound              []udp.Packet
	unsent               []udp.Message
	wireLog              []string
	machine              link.Machine
	deadline             timeline.Instant
	isAnswered, isClosed bool
	// readDuration, unless 0, passes before each packet of a Poll is read.
	readDuration time.Duration
}

func (*testDriver) Open(udp.SocketConfig) (udp.SocketID, netip.AddrPort, error) {
	return testSocket, netip.AddrPort{}, nil
}

func (d *testDriver) Send(messages []udp.Message) {
	for _, message := range messages {
		d.wireLog = append(d.wireLog, fmt.Sprintf("%d: %q", d.now, message.Payload))
	}
}

func (d *testDriver) Poll(_ timeline.Instant, receive func(*udp.Packet)) error {
	for _, packet := range d.inbound {
		packet.Socket = testSocket
		if d.readDuration > 0 {
			d.now, packet.BatchRemotes = d.now.Add(d.readDuration), make([]netip.AddrPort, 1)
		}
		receive(&packet)
	}
	d.inbound = nil
	return nil
}

type testEndpoint struct{ *testDriver }

func (testEndpoint) Dial(link.Address, link.ClassRoute) link.ConnID { return testConn }
func (e testEndpoint) IsAnswered(link.ConnID) bool                  { return e.isAnswered }
func (e testEndpoint) Close(link.ConnID)                            { e.isClosed = true }
func (e testEndpoint) Schedule()                                    { e.deadline = 0 }

func (e testEndpoint) Send(_ link.ConnID, datagrams [][]byte) {
	e.unsent = append(e.unsent, udp.Message{Socket: testSocket, Payload: datagrams[0]})
}

func (e testEndpoint) Flush() {
	e.poller.Send(e.unsent)
	e.unsent = nil
}

// loggingMachine records its calls. It sends every 20 ms, and 3 ms after a datagram.
type loggingMachine struct {
	network                 link.Network
	log                     []string
	tickAt, replyAt, sentAt timeline.Instant
	// closeAt is when it closes its connection.
	closeAt timeline.Instant
	// isSteady reports a network deadline, and adds a timer every 7 ms that sends nothing.
	isSteady bool
}

func (*loggingMachine) HandleOpen(timeline.Instant, link.ConnID, *link.Identity) {}

func (*loggingMachine) ListHotMemory(*hotmemory.List, time.Duration) {}

func (m *loggingMachine) HandleClose(now timeline.Instant, _ link.ConnID) {
	m.log = append(m.log, fmt.Sprintf("%d: close", now))
}

func (m *loggingMachine) HandleDatagram(now timeline.Instant, _ link.ConnID, datagram []byte) {
	m.log = append(m.log, fmt.Sprintf("%d: %.8q", now, datagram))
	if !m.isSteady || now > m.sentAt {
		m.replyAt = min(m.replyAt, now.Add(3*time.Millisecond))
	}
}

func (m *loggingMachine) Advance(now timeline.Instant) timeline.Instant {
	m.log = append(m.log, fmt.Sprintf("%d: advance", now))
	if !m.network.IsAnswered(testConn) {
		m.log = append(m.log, "unanswered")
	}
	if now >= m.closeAt {
		m.network.Close(testConn)
		return timeline.Never
	}
	if now >= min(m.tickAt, m.replyAt) {
		m.network.Send(testConn, [][]byte{fmt.Appendf(nil, "after %d calls", len(m.log))})
		m.replyAt, m.sentAt = timeline.Never, now
	}
	if now >= m.tickAt {
		m.tickAt = now.Add(20 * time.Millisecond)
	}
	deadline := min(m.tickAt, m.replyAt, m.closeAt)
	if playInterval := 7 * tickDuration; m.isSteady {
		deadline = min(deadline, (now/playInterval+1)*playInterval)
	}
	return deadline
}

func (m *loggingMachine) AdvancePlayout(now timeline.Instant) timeline.Instant {
	m.log = append(m.log, fmt.Sprintf("%d: play", now))
	return now.Add(20 * time.Millisecond)
}

func (m *loggingMachine) GetNetworkDeadline() timeline.Instant {
	if !m.isSteady {
		return 0
	}
	return min(m.tickAt, m.replyAt, m.closeAt)
}

type clientRun struct {
	profile             netem.Profile
	isBatched, isSteady bool
	// alertAt is when the server closes the connection, and closeAt when the machine does.
	alertAt, closeAt timeline.Instant
	// stall stops the loop at the start of each second.
	stall time.Duration
	// hasReceiveTimes gives each packet the kernel's receive time.
	hasReceiveTimes bool
	defersAdvance   bool
}

// runClient sends seeded bursts to a loggingMachine, and also returns the number of ticks in which the machine ran.
func runClient(t *testing.T, run clientRun) (machineLog, wireLog []string, visitCount int) {
	t.Helper()
	d := &testDriver{now: testStart}
	d.poller = NewPoller(d, testStart)
	d.poller.readClock, d.poller.wheel.nextTick = func() timeline.Instant { return d.now }, int64(testStart/tickDuration)
	clientLink, endpoint := netem.NewLink(run.profile, 1), testEndpoint{d}
	access, machine := NewAccess(clientLink), &loggingMachine{network: endpoint, replyAt: timeline.Never, closeAt: run.closeAt}
	d.machine, machine.isSteady = machine, run.isSteady
	if run.isBatched {
		batcher := d.poller.NewBatcher(access, clientLink, endpoint)
		batcher.DefersAdvance = run.defersAdvance
		batcher.SetMachine(testStart, machine)
		d.machine, machine.network = batcher, batcher
	}
	if _, _, err := d.poller.Open(udp.SocketConfig{Remote: netip.MustParseAddrPort("127.0.0.1:1"), Tag: access}); err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for end := testStart.Add(testDuration); d.now < end; d.now += tickDuration {
		if random.IntN(40) == 0 {
			for range 1 + random.IntN(8) {
				packet := udp.Packet{Payload: fmt.Appendf([]byte{srtpMarker}, "%-*d", random.IntN(1100), random.Uint32())}
				if run.hasReceiveTimes {
					packet.ReceivedAt = d.now
				}
				d.inbound = append(d.inbound, packet)
			}
		}
		if d.now == run.alertAt {
			d.inbound = append(d.inbound, udp.Packet{Payload: []byte{alertMarker}})
		}
		if d.now > testStart && d.now.Sub(testStart)%time.Second < run.stall {
			continue
		}
		logLength := len(machine.log)
		_ = d.poller.Poll(d.now, func(packet *udp.Packet) {
			d.isAnswered = true
			if d.isClosed {
				return
			}
			d.deadline = 0
			if packet.Payload[0] == alertMarker {
				d.isClosed = true
				d.machine.HandleClose(d.now, testConn)
			} else {
				d.machine.HandleDatagram(d.now, testConn, packet.Payload)
			}
		})
		if d.now >= d.deadline {
			d.deadline = d.machine.Advance(d.now)
			endpoint.Flush()
		}
		if len(machine.log) > logLength {
			visitCount++
		}
	}
	return machine.log, d.wireLog, visitCount
}

func TestBatcherChangesNoCallAndNoPacket(t *testing.T) {
	// The runs end at different points of the machine's time.
	const endLength = 40
	profiles := []netem.Profile{{
		Up: netem.Params{Delay: time.Millisecond}, Down: netem.Params{Delay: 90 * time.Millisecond, DuplicateRate: 0.1},
	}}
	for seed := range uint64(16) {
		profiles = append(profiles, netem.DrawProfile(netem.Class(seed%netem.ClassCount), seed))
	}
	for _, profile := range profiles {
		run := clientRun{profile: profile, closeAt: timeline.Never}
		expectedCalls, expectedPackets, unbatchedCount := runClient(t, run)
		run.isBatched = true
		calls, packets, batchCount := runClient(t, run)
		for _, pair := range [][2][]string{{expectedCalls, calls}, {expectedPackets, packets}} {
			for index, expected := range pair[0][:len(pair[0])-endLength] {
				if pair[1][index] != expected {
					t.Fatalf("%+v: entry %d is %s, expected %s", profile, index, pair[1][index], expected)
				}
			}
		}
		window := min(profile.Up.GetMinDelay(), MaxSkew) + min(profile.Down.GetMinDelay(), MaxSkew) - 4*time.Millisecond
		if limit := int(testDuration / window); batchCount > limit || batchCount >= unbatchedCount {
			t.Errorf("%+v: %d batches, expected at most %d and fewer than %d", profile, batchCount, limit, unbatchedCount)
		}
	}
}

func TestSteadyMachineGetsItsCallsAndSendsAtTheSameTimes(t *testing.T) {
	const endLength = 100
	// Two bursts that meet in one tick cause a second Advance, which changes the order of the log and the text of the packets.
	normalizeLogs := func(calls, packets []string, _ int) [2][]string {
		for index := range packets {
			packets[index], _, _ = strings.Cut(packets[index], ":")
		}
		for index, call := range calls {
			calls[index] = strings.Repeat("0", 10-strings.Index(call, ":")) + call
		}
		slices.Sort(calls)
		return [2][]string{slices.CompactFunc(calls, func(a, b string) bool { return a == b && strings.HasSuffix(a, "advance") }), packets}
	}
	for seed := range uint64(16) {
		run := clientRun{profile: netem.DrawProfile(netem.Class(seed%netem.ClassCount), seed), isSteady: true, closeAt: timeline.Never}
		expectedLogs := normalizeLogs(runClient(t, run))
		run.isBatched = true
		for logIndex, log := range normalizeLogs(runClient(t, run)) {
			for index, expected := range expectedLogs[logIndex][:len(expectedLogs[logIndex])-endLength] {
				if log[index] != expected {
					t.Fatalf("seed %d: entry %d of log %d is %s, expected %s", seed, index, logIndex, log[index], expected)
				}
			}
		}
	}
}

func TestDeferredAdvanceFollowsEveryDatagramInTime(t *testing.T) {
	params := netem.Params{Delay: 30 * time.Millisecond, BitsPerSecond: 3_000_000}
	run := clientRun{profile: netem.Profile{Up: params, Down: params}, isBatched: true, isSteady: true, closeAt: timeline.Never}
	expectedArrivals := listArrivals(t, run)
	undeferredCalls, _, _ := runClient(t, run)
	run.defersAdvance = true
	calls, _, _ := runClient(t, run)
	if !maps.Equal(listArrivals(t, run), expectedArrivals) || len(calls) >= len(undeferredCalls) {
		t.Errorf("%d calls, expected fewer than %d and the same arrivals", len(calls), len(undeferredCalls))
	}
	dueAt := timeline.Never
	for _, call := range calls {
		var at timeline.Instant
		if _, _ = fmt.Sscanf(call, "%d:", &at); at > dueAt {
			t.Fatalf("the call %s precedes the Advance that was due at %d", call, dueAt)
		}
		if strings.HasSuffix(call, ": advance") {
			dueAt = timeline.Never
		} else if strings.HasSuffix(call, `"`) {
			dueAt = min(dueAt, at.Add(maxAdvanceDelay))
		}
	}
}

// listArrivals returns the time at which the machine got each datagram.
func listArrivals(t *testing.T, run clientRun) map[string]timeline.Instant {
	t.Helper()
	calls, _, _ := runClient(t, run)
	arrivals := map[string]timeline.Instant{}
	for _, call := range calls {
		var at timeline.Instant
		var datagram string
		if _, err := fmt.Sscanf(call, "%d: %q", &at, &datagram); err == nil {
			arrivals[datagram] = at
		}
	}
	return arrivals
}

func TestStalledLoopMakesNoPacketEarlier(t *testing.T) {
	const delay, stall = 30 * time.Millisecond, 300 * time.Millisecond
	params := netem.Params{Delay: delay}
	for _, run := range []clientRun{{}, {isBatched: true}, {isBatched: true, isSteady: true}} {
		isBatched := run.isBatched
		run.profile, run.closeAt = netem.Profile{Up: params, Down: params}, timeline.Never
		timely := listArrivals(t, run)
		run.stall = stall
		delayedCount := 0
		for datagram, at := range listArrivals(t, run) {
			earliest := timely[datagram]
			if sinceStall := earliest.Add(-delay).Sub(testStart) % time.Second; sinceStall < stall &&
				earliest.Sub(testStart) > time.Second {
				earliest, delayedCount = earliest.Add(stall-sinceStall), delayedCount+1
			}
			if at < earliest {
				t.Fatalf("batched %v: %q arrived at %d, before its read and the link's delay at %d", isBatched, datagram, at, earliest)
			}
		}
		if delayedCount == 0 {
			t.Errorf("batched %v: no datagram was sent during a stall", isBatched)
		}
		_, packets, _ := runClient(t, run)
		for _, packet := range packets {
			var at timeline.Instant
			if _, err := fmt.Sscanf(packet, "%d:", &at); err != nil || at.Sub(testStart)%time.Second < stall {
				t.Fatalf("batched %v: %s left during a stall (%v)", isBatched, packet, err)
			}
		}
	}
}

// The links lose and drop packets. A stall must neither rescue one nor add a drop, and must make none earlier.
func TestStallWithReceiveTimesOnlyDelaysPacketsUntilTheirRead(t *testing.T) {
	const stall = 300 * time.Millisecond
	down := netem.Params{Delay: 30 * time.Millisecond, LossRate: 0.2, BitsPerSecond: 600_000, QueueDepth: 100 * time.Millisecond}
	for _, run := range []clientRun{{}, {isBatched: true}, {isBatched: true, isSteady: true}} {
		run.profile, run.closeAt, run.hasReceiveTimes = netem.Profile{Up: down, Down: down}, timeline.Never, true
		timely := listArrivals(t, run)
		run.stall = stall
		stalled, delayedCount := listArrivals(t, run), 0
		for datagram := range stalled {
			if timely[datagram] == 0 {
				t.Fatalf("%+v: %q arrived only with the stalls", run, datagram)
			}
		}
		for datagram, earliest := range timely {
			if earliest > testStart.Add(testDuration-stall) {
				continue
			}
			// A packet that is due later than maxDelay after the start of a stall entered the link during the stall, so it was unread.
			maxDelay := down.Delay + down.QueueDepth
			if sinceStall := earliest.Sub(testStart) % time.Second; sinceStall > maxDelay && sinceStall < stall {
				earliest, delayedCount = earliest.Add(stall-sinceStall), delayedCount+1
			}
			if at := stalled[datagram]; at < earliest {
				t.Fatalf("%+v: %q arrived at %d (0 is never), expected %d or later", run, datagram, at, earliest)
			}
		}
		if delayedCount == 0 {
			t.Errorf("%+v: no datagram was due during a stall", run)
		}
	}
}

// The machine may act on the first maxUnreadDuration of a stall, and must play throughout.
func TestMachineOnlyPlaysWhileItsDatagramsAreUnread(t *testing.T) {
	const delay, stall = 30 * time.Millisecond, 600 * time.Millisecond
	params := netem.Params{Delay: delay}
	for _, isSteady := range []bool{false, true} {
		calls, _, _ := runClient(t, clientRun{
			profile: netem.Profile{Up: params, Down: params}, isBatched: true, isSteady: isSteady, closeAt: timeline.Never, stall: stall,
		})
		counts := map[string]int{}
		for _, call := range calls {
			var at timeline.Instant
			var name string
			_, _ = fmt.Sscanf(call, "%d: %s", &at, &name)
			switch offset := at.Sub(testStart) % time.Second; {
			case at.Sub(testStart) < time.Second: // The connection has no keys yet.
			case offset > maxUnreadDuration+delay && offset < stall:
				counts[name+" in a stall"]++
			case offset > stall+delay && offset < time.Second-2*delay: // A later call can wait for a batch after the next stall.
				counts[name]++
			}
		}
		minPlayCount := int(testDuration/time.Second-1) * int((stall-maxUnreadDuration-delay)/(20*time.Millisecond))
		if counts["advance in a stall"] > 0 || counts["play in a stall"] < minPlayCount || counts["play"] > 0 || counts["advance"] == 0 {
			t.Errorf("steady %v: Advance ran %d times in stalls and %d outside, AdvancePlayout %d and %d", isSteady,
				counts["advance in a stall"], counts["advance"], counts["play in a stall"], counts["play"])
		}
	}
}

func TestStallWithinAPollMakesNoPacketEarlier(t *testing.T) {
	const delay = 30 * time.Millisecond
	d := &testDriver{now: testStart, readDuration: 100 * time.Millisecond}
	d.inbound = []udp.Packet{{Payload: []byte{srtpMarker, 1}}, {Payload: []byte{srtpMarker, 2}}}
	poller := NewPoller(d, testStart)
	poller.readClock, poller.wheel.nextTick = func() timeline.Instant { return d.now }, int64(testStart/tickDuration)
	access := NewAccess(netem.NewLink(netem.Profile{Down: netem.Params{Delay: delay}}, 1))
	if _, _, err := poller.Open(udp.SocketConfig{Remote: netip.MustParseAddrPort("127.0.0.1:1"), Tag: access}); err != nil {
		t.Fatal(err)
	}
	var arrivals []time.Duration
	for ; d.now < testStart.Add(time.Second); d.now += tickDuration {
		_ = poller.Poll(d.now, func(*udp.Packet) { arrivals = append(arrivals, d.now.Sub(testStart)) })
	}
	if expected := []time.Duration{2 * d.readDuration, 2*d.readDuration + delay}; !slices.Equal(arrivals, expected) {
		t.Errorf("arrivals = %v, expected the end of the Poll, then the second read plus the delay: %v", arrivals, expected)
	}
}

func TestBatcherDropsDatagramsThatArriveAfterClose(t *testing.T) {
	// The reordered packets are in flight, and already decrypted, when the connection closes.
	down := netem.Params{Delay: time.Second, ReorderRate: 0.5, ReorderDelay: time.Second}
	run := clientRun{profile: netem.Profile{Up: netem.Params{Delay: 30 * time.Millisecond}, Down: down}}
	run.alertAt, run.closeAt = testStart.Add(testDuration/2), timeline.Never
	expected, _, _ := runClient(t, run)
	run.isBatched = true
	if calls, _, _ := runClient(t, run); !slices.Equal(calls[:len(expected)-5], expected[:len(expected)-5]) {
		t.Errorf("the calls around the server's close differ from those without batching")
	}

	run.alertAt, run.closeAt = 0, testStart.Add(testDuration/2)
	calls, _, _ := runClient(t, run)
	if last, expected := calls[len(calls)-1], fmt.Sprintf("%d: advance", run.closeAt); last != expected {
		t.Errorf("the last call is %s, expected %s, in which the machine closed", last, expected)
	}
}
