package classtest

import (
	"bytes"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// rawClient speaks the stream protocol to one node without a participant's rules. It records
// everything that the node forwards, and sends any frame.
type rawClient struct {
	client
	upstream *stream.Upstream
	source   *stream.Source
	frames   []wire.Frame
}

// connectRaw connects with the identity of base.
func connectRaw(base client, node link.NodeID) *rawClient {
	c := base.cluster
	r := &rawClient{client: base}
	r.process = c.AddClient(0, c.clock, r.link, r.identity)
	r.host = r.process.AddHost(0)
	r.upstream = stream.NewUpstream(stream.NewHost(r.host.GetNetwork()), c.route, r)
	r.source = r.upstream.AddSource(link.Address{Node: node}, stream.Policy{Delay: time.Second, IsProvisioned: true})
	r.source.SetDemand(stream.Demand{Active: true, Video: wire.AllVideo, Delay: time.Second})
	r.host.Start(r)
	c.waitUntil("the raw client has the class clock", 5*time.Second, r.upstream.Clock.IsSet)
	return r
}

// addObserver returns a student that records what the first relay forwards.
func (c *cluster) addObserver() *rawClient {
	return connectRaw(c.addClient(link.RoleStudent, "observer", cleanLink), firstRelay)
}

// sendFrame sets the capture time of frame to now plus its Capture, and a payload filled with marker.
func (r *rawClient) sendFrame(frame wire.Frame, marker byte, size int) {
	r.host.Call(func(now timeline.Instant) {
		frame.Capture += r.upstream.Clock.GetClassTime(now)
		frame.Payload = bytes.Repeat([]byte{marker}, size)
		if encoded := wire.AppendFrame(nil, &frame); frame.IsAudio() {
			r.source.Session.QueueChunk(stream.StageAudioQueue, encoded, now)
		} else {
			r.source.Session.QueueBlock(now, stream.NewBlock([][]byte{encoded}, stream.BlockContent{}), 0, now.Add(time.Second))
		}
		r.source.RequestFlush()
	})
}

// publishAs sends a second of audio and keyframes that claim to belong to id.
func (r *rawClient) publishAs(id wire.StreamID, marker byte) {
	for index := range uint32(25) {
		for _, id.Track = range []wire.Track{wire.TrackAudio, wire.GetVideoTrack(0)} {
			r.sendFrame(wire.Frame{Stream: id, Sequence: uint32(marker)<<16 + index}, marker, 40)
		}
		r.cluster.RunFor(40 * time.Millisecond)
	}
}

func (r *rawClient) countFrames(marker byte) (count int) {
	for _, frame := range r.frames {
		if frame.Payload[0] == marker {
			count++
		}
	}
	return count
}

func (r *rawClient) Advance(now timeline.Instant) timeline.Instant { return r.upstream.Advance(now) }

func (r *rawClient) HandleOpen(now timeline.Instant, conn link.ConnID, _ *link.Identity) {
	r.upstream.HandleOpen(now, conn)
}

func (r *rawClient) HandleDatagram(now timeline.Instant, conn link.ConnID, datagram []byte) {
	r.upstream.HandleDatagram(now, conn, datagram)
}

func (r *rawClient) HandleClose(now timeline.Instant, conn link.ConnID) {
	r.upstream.HandleClose(now, conn)
}

func (r *rawClient) HandleFrame(_ timeline.Instant, frame *wire.Frame) {
	stored := *frame
	stored.Payload = bytes.Clone(frame.Payload)
	r.frames = append(r.frames, stored)
}

func (*rawClient) HandleEvent(timeline.Instant, *class.Event)                        {}
func (*rawClient) HandlePage(timeline.Instant, *class.PageImage)                     {}
func (*rawClient) HandleSnapshot(timeline.Instant, *class.State, []byte)             {}
func (*rawClient) HandleHeartbeat(timeline.Instant, *stream.Source, *wire.Heartbeat) {}
func (*rawClient) HandleAnswer(timeline.Instant, *class.Answer)                      {}
func (*rawClient) GetOldestNeeded(timeline.Instant) timeline.ClassTime               { return 0 }
