package relay

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout/feed"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Viewers have the connections from 1 to their count.
const parentConn link.ConnID = 1 << 32

// scriptedViewer acknowledges everything without decoding it, at the lazy rate unless a packet asks for an immediate acknowledgement.
type scriptedViewer struct {
	packetNumber, largest uint32
	largestSentAt         timeline.Instant
}

// harness drives one Worker on a null network: a parent with 1 Mbit/s of video and audio, and clean viewers.
type harness struct {
	worker    *Worker
	now       timeline.Instant
	parent    stream.Session
	clock     timeline.Clock
	viewers   []scriptedViewer
	stepCount int
	// observeBatch, if set, gets each batch of the first viewer.
	observeBatch func(datagrams [][]byte)

	payload, datagram []byte
	ack               wire.Ack
	// immediateAcks holds the indexes of the viewers that have been asked for an immediate acknowledgement.
	immediateAcks []int
}

// parentNetwork is the parent's side of its connection.
type parentNetwork struct{ *harness }

func (n parentNetwork) Send(_ link.ConnID, datagrams [][]byte) {
	for _, datagram := range datagrams {
		n.worker.HandleDatagram(n.now, parentConn, datagram)
	}
}

func (h *harness) Dial(link.Address, link.ClassRoute) link.ConnID { return parentConn }
func (h *harness) IsAnswered(link.ConnID) bool                    { return true }
func (h *harness) Close(link.ConnID)                              {}
func (h *harness) AcceptsChunk(wire.ChunkKind) bool               { return true }
func (h *harness) HandleChunk(timeline.Instant, *wire.Chunk)      {}

func (h *harness) Send(conn link.ConnID, datagrams [][]byte) {
	if conn != parentConn {
		header, _, _ := wire.ReadHeader(datagrams[len(datagrams)-1])
		h.viewers[conn-1].largest, h.viewers[conn-1].largestSentAt = header.PacketNumber, h.now
		if header.ImmediateAck {
			h.immediateAcks = append(h.immediateAcks, int(conn-1))
		}
		if conn == 1 && h.observeBatch != nil {
			h.observeBatch(datagrams)
		}
		return
	}
	for _, datagram := range datagrams {
		h.parent.Receive(h.now, datagram, h)
	}
}

func queueEmptySnapshot(parent *stream.Session) { queueSnapshot(parent, &class.State{}) }

func queueSnapshot(parent *stream.Session, state *class.State) {
	parent.QueueChunk(stream.MessageQueue, wire.AppendBody(nil, wire.ChunkSnapshot, class.AppendStateHeader(nil, state)),
		stream.OriginControl)
}

func newHarness(viewerCount int) *harness { return newHarnessWithCapacity(viewerCount, 10_000) }

func newHarnessWithCapacity(viewerCount int, capacityKbps uint32) *harness {
	h := &harness{
		now: 100e6, viewers: make([]scriptedViewer, viewerCount), payload: make([]byte, 30_000),
		ack: wire.Ack{Bitmap: bytes.Repeat([]byte{0xff}, 16), Arrivals: make([]wire.Arrival, 1)},
	}
	h.clock.Adjust(h.now, 0)
	h.worker = NewWorker(Config{WorkerCount: 1, GetParents: func(link.ClassRoute) []link.NodeID { return []link.NodeID{1} }}, h, nil)
	h.parent = stream.NewSession(h.now, stream.NewHost(parentNetwork{h}), 1, stream.Policy{Delay: time.Second, IsProvisioned: true})
	queueEmptySnapshot(&h.parent)
	subscription := wire.Subscription{
		Version: 1, Active: true, Video: wire.AllVideo, Delay: 400 * time.Millisecond, CapacityKbps: capacityKbps,
	}
	for index := range h.viewers {
		h.worker.HandleOpen(h.now, link.ConnID(index+1), &link.Identity{
			Class: link.ClassRoute{ID: 1}, Role: link.RoleStudent, User: class.UserID(fmt.Sprint(index)),
		})
		h.worker.HandleDatagram(h.now, link.ConnID(index+1), wire.AppendSubscription(h.startDatagram(index), &subscription))
	}
	h.worker.Advance(h.now)
	h.worker.HandleOpen(h.now, parentConn, nil)
	h.runFor(12 * time.Second)
	return h
}

func (h *harness) startDatagram(index int) []byte {
	h.viewers[index].packetNumber++
	return wire.AppendHeader(h.datagram[:0], wire.Header{PacketNumber: h.viewers[index].packetNumber - 1})
}

func (h *harness) runFor(duration time.Duration) {
	const ackPeriod = int(wire.LazyAckDelay / time.Millisecond)
	for range duration / time.Millisecond {
		h.now = h.now.Add(time.Millisecond)
		h.stepCount++
		if h.stepCount%20 == 0 {
			h.publishFrames(uint32(h.stepCount / 20))
		}
		for index := h.stepCount % ackPeriod; index < len(h.viewers); index += ackPeriod {
			h.sendAck(index)
		}
		for _, index := range h.immediateAcks {
			h.sendAck(index)
		}
		h.immediateAcks = h.immediateAcks[:0]
		for deadline := h.now; deadline <= h.now; {
			deadline = h.worker.Advance(h.now)
		}
	}
}

// publishFrames sends an audio frame, and with every second one a video frame.
func (h *harness) sendAck(index int) {
	if viewer := &h.viewers[index]; viewer.largestSentAt != 0 {
		h.ack.Largest, h.ack.SentAt, h.ack.Arrivals[0].Age = viewer.largest, h.now, h.now.Sub(viewer.largestSentAt)
		h.datagram = wire.AppendAck(h.startDatagram(index), &h.ack)
		h.worker.HandleDatagram(h.now, link.ConnID(index+1), h.datagram)
	}
}

func (h *harness) publishFrames(sequence uint32) {
	frame := wire.Frame{Sequence: sequence, Capture: timeline.ClassTime(h.now), Payload: h.payload[:80]}
	h.parent.QueueChunk(stream.TeacherAudioQueue, wire.AppendFrame(nil, &frame), h.now)
	if sequence%2 == 0 {
		frame.Stream.Track, frame.Sequence, frame.Payload = wire.GetVideoTrack(0), sequence/2, h.payload
		if frame.Sequence%50 != 1 {
			frame.ReferenceDistance, frame.Payload = 1, h.payload[:4500]
		}
		track := wire.GetVideoBit(0, 0)
		h.parent.QueueBlock(h.now, stream.NewBlock([][]byte{wire.AppendFrame(nil, &frame)},
			stream.BlockContent{Tracks: track, References: track}), 0, h.now.Add(time.Second))
	}
	h.parent.Flush(h.now, stream.Annotations{Heartbeat: wire.AppendHeartbeat(nil, &wire.Heartbeat{Time: frame.Capture}), Clock: &h.clock})
}

// checkSteadyState fails unless every viewer gets the whole stream without repairs.
func (h *harness) checkSteadyState(tb testing.TB) {
	before := h.worker.GetStats()
	h.runFor(2 * time.Second)
	after := h.worker.GetStats()
	kbps := float64(after.SentBytes-before.SentBytes) / 2 / float64(len(h.viewers)) / float64(congestion.Kbps)
	if after.ViewerCount != len(h.viewers) || kbps < 1030 || kbps > 1250 || after.MalformedDatagrams > 0 {
		tb.Fatalf("each viewer is sent %.0f kbit/s for 1,030 of media; stats = %+v", kbps, after)
	}
}

func TestSteadySendPathAllocatesNothingPerViewer(t *testing.T) {
	countAllocations := func(viewerCount int) float64 {
		h := newHarness(viewerCount)
		h.checkSteadyState(t)
		return testing.AllocsPerRun(2, func() { h.runFor(2 * time.Second) })
	}
	// Frames and blocks allocate once for each phase, and 400 viewers have every phase that differs. One allocation
	// in each tick would add 3,000.
	if few, many := countAllocations(400), countAllocations(600); many > few+20 {
		t.Errorf("two seconds take %.0f allocations with 400 viewers and %.0f with 600", few, many)
	}
}

// BenchmarkViewerTick includes the viewers' acknowledgements, and neither encryption nor system calls.
func BenchmarkViewerTick(b *testing.B) {
	h := newHarness(8000)
	h.checkSteadyState(b)
	for b.Loop() {
		h.runFor(feed.CleanTick)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(h.viewers)), "ns/viewer-tick")
}
