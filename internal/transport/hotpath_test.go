//go:build linux && !portableudp

package transport

import (
	"fmt"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

// counter is a machine that counts datagrams.
type counter struct {
	opened        []link.ConnID
	datagramCount int
}

func (*counter) Advance(timeline.Instant) timeline.Instant { return timeline.Never }
func (*counter) HandleClose(timeline.Instant, link.ConnID) {}

func (c *counter) HandleDatagram(timeline.Instant, link.ConnID, []byte) { c.datagramCount++ }

func (c *counter) HandleOpen(_ timeline.Instant, conn link.ConnID, _ *link.Identity) {
	c.opened = append(c.opened, conn)
}

// audience is a worker and its viewers, each with its own socket and keys. The test's goroutine
// steps both loops, so that time and allocations can be attributed to one side.
type audience struct {
	worker, viewers                   *Endpoint
	workerMachine, viewersMachine     counter
	receiveAtWorker, receiveAtViewers func(*udp.Packet)
}

func connectAudience(t testing.TB, viewerCount int, options udp.Options) *audience {
	t.Helper()
	server := newTestServer(t, ServerConfig{NewPoller: func() (udp.Poller, error) { return udp.NewPoller(options) }})
	client := newTestClient(t, newPoller(t, options))
	t.Cleanup(func() {
		requireNoError(t, client.releaseResources())
		requireNoError(t, server.Close())
	})
	a := &audience{worker: server.GetEndpoint(0)}
	a.viewers = client.NewEndpoint(DialConfig{Certificate: client.certificate,
		Resolve: func(link.Address, link.ClassRoute) (DialTarget, error) {
			target, _ := server.issueTicket(getFingerprint(client.certificate))
			return target, nil
		}})
	a.receiveAtWorker, a.receiveAtViewers = a.worker.loop.receivePacket, client.receivePacket
	a.worker.Attach(&a.workerMachine)
	a.viewers.Attach(&a.viewersMachine)
	for range viewerCount {
		a.viewers.Dial(serverAddress, testRoute)
	}
	waitUntil(t, "all viewers are connected", func() bool {
		for range 10 {
			stepLoop(t, client.Loop, a.receiveAtViewers)
			stepLoop(t, a.worker.loop, a.receiveAtWorker)
		}
		return len(a.viewersMachine.opened) == viewerCount
	})
	return a
}

func stepLoop(t testing.TB, l *Loop, receive func(*udp.Packet)) {
	if err := l.poller.Poll(0, receive); err != nil {
		t.Fatal(err)
	}
	l.drainInbox()
	l.advanceEndpoints()
	l.flushBatch()
}

func sendToAll(e *Endpoint, connections []link.ConnID, datagrams [][]byte) {
	for _, conn := range connections {
		e.Send(conn, datagrams)
	}
	e.loop.flushBatch()
}

// receiveUntil polls e's loop, without running its timers, until machine has expectedCount datagrams.
func receiveUntil(t testing.TB, e *Endpoint, receive func(*udp.Packet), machine *counter, expectedCount int) {
	for deadline := udp.Now().Add(testTimeout); machine.datagramCount < expectedCount; {
		if err := e.loop.poller.Poll(deadline, receive); err != nil || udp.Now() >= deadline {
			t.Fatalf("received %d datagrams, expected %d: %v", machine.datagramCount, expectedCount, err)
		}
	}
}

func TestSendAndReceiveDoNotAllocate(t *testing.T) {
	const viewerCount = 4
	a := connectAudience(t, viewerCount, udp.Options{})
	datagrams := slices.Repeat([][]byte{make([]byte, link.MaxDatagramSize)}, 8)
	expectedCount := 0
	allocationCount := testing.AllocsPerRun(200, func() {
		expectedCount += viewerCount * len(datagrams)
		sendToAll(a.worker, a.workerMachine.opened, datagrams)
		receiveUntil(t, a.viewers, a.receiveAtViewers, &a.viewersMachine, expectedCount)
		sendToAll(a.viewers, a.viewersMachine.opened, datagrams)
		receiveUntil(t, a.worker, a.receiveAtWorker, &a.workerMachine, expectedCount)
	})
	if allocationCount != 0 {
		t.Errorf("a round trip allocates %v times, expected 0", allocationCount)
	}
}

const benchmarkViewerCount = 1000

// BenchmarkViewerSend reports the worker's time for one Send of full datagrams to one viewer, kernel
// and loopback delivery included, and beside it the viewer's time to receive and decrypt them.
func BenchmarkViewerSend(b *testing.B) {
	for _, variant := range []struct {
		name    string
		options udp.Options
	}{{"gro", udp.Options{}}, {"no-gro", udp.Options{DisableGRO: true}}, {"no-gso", udp.Options{DisableGSO: true}}} {
		a := connectAudience(b, benchmarkViewerCount, variant.options)
		for _, segmentCount := range []int{1, 4, 8, 16} {
			datagrams := slices.Repeat([][]byte{make([]byte, link.MaxDatagramSize)}, segmentCount)
			b.Run(fmt.Sprintf("%s/segments=%d", variant.name, segmentCount), func(b *testing.B) {
				start := udp.Now()
				for remaining := b.N; remaining > 0; remaining -= benchmarkViewerCount {
					viewers := a.workerMachine.opened[:min(remaining, benchmarkViewerCount)]
					sendToAll(a.worker, viewers, datagrams)
					b.StopTimer()
					receiveUntil(b, a.viewers, a.receiveAtViewers, &a.viewersMachine,
						a.viewersMachine.datagramCount+len(viewers)*segmentCount)
					b.StartTimer()
				}
				b.ReportMetric(float64(udp.Now().Sub(start)-b.Elapsed())/float64(b.N), "receiver-ns/op")
			})
		}
	}
}

// BenchmarkFeedbackReceive reports the worker's time to receive one small datagram from a viewer.
func BenchmarkFeedbackReceive(b *testing.B) {
	a := connectAudience(b, benchmarkViewerCount, udp.Options{})
	datagrams := [][]byte{make([]byte, 40)}
	b.ResetTimer()
	for remaining := b.N; remaining > 0; remaining -= benchmarkViewerCount {
		viewers := a.viewersMachine.opened[:min(remaining, benchmarkViewerCount)]
		b.StopTimer()
		sendToAll(a.viewers, viewers, datagrams)
		b.StartTimer()
		receiveUntil(b, a.worker, a.receiveAtWorker, &a.workerMachine, a.workerMachine.datagramCount+len(viewers))
	}
}
