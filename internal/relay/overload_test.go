package relay

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// The costs of a send and of each datagram in it are about ten times those of a real worker, so that
	// 500 viewers stand for 5,000.
	sendDuration     = 60 * time.Microsecond
	datagramDuration = 20 * time.Microsecond
	smallClassSize   = 3
)

// busyCluster is one worker whose sends take time, a parent for each class, and clean viewers.
type busyCluster struct {
	worker         *Worker
	now, busyUntil timeline.Instant
	hasCPUCost     bool
	wakeDelay      time.Duration
	// The worker has been idle for idleTime since measuredAt.
	idleTime   time.Duration
	measuredAt timeline.Instant
	state      class.State
	// keyframeRatio is the size of a keyframe in other frames.
	keyframeRatio int
	// frameSizes has one element for each layer. If hasTemporalLayers is set, every second frame is discardable.
	frameSizes        []int
	hasTemporalLayers bool
	clock             timeline.Clock
	// A parent's connection is parentConn plus its index, and a viewer's is its index plus 1.
	parents []*peerSession
	viewers []*peerSession
	pending []func()
}

// peerSession is the far end of one of the worker's connections.
type peerSession struct {
	stream.Session
	cluster *busyCluster

	maxAudioAge            time.Duration
	audioCount, videoCount int
}

func (p *peerSession) AcceptsChunk(wire.ChunkKind) bool { return true }

func (p *peerSession) HandleChunk(now timeline.Instant, chunk *wire.Chunk) {
	switch {
	case chunk.Kind != wire.ChunkFrame:
	case chunk.Frame.IsAudio():
		p.audioCount++
		p.maxAudioAge = max(p.maxAudioAge, timeline.ClassTime(max(now, p.cluster.busyUntil)).Sub(chunk.Frame.Capture))
	default:
		p.videoCount++
	}
}

// uplink carries datagrams to the worker, which reads them when it is next free.
type uplink struct{ *busyCluster }

func (u uplink) Send(conn link.ConnID, datagrams [][]byte) {
	for _, datagram := range datagrams {
		copied := append([]byte(nil), datagram...)
		u.pending = append(u.pending, func() { u.worker.HandleDatagram(u.now, conn, copied) })
	}
}

func (c *busyCluster) addPeer(conn link.ConnID, policy stream.Policy) *peerSession {
	return &peerSession{Session: stream.NewSession(c.now, stream.NewHost(uplink{c}), conn, policy), cluster: c}
}

func (c *busyCluster) Dial(link.Address, link.ClassRoute) link.ConnID {
	conn := parentConn + link.ConnID(len(c.parents))
	c.parents = append(c.parents, c.addPeer(conn, stream.Policy{Delay: time.Second, IsProvisioned: true}))
	queueSnapshot(&c.parents[len(c.parents)-1].Session, &c.state)
	c.pending = append(c.pending, func() { c.worker.HandleOpen(c.now, conn, nil) })
	return conn
}

func (c *busyCluster) Close(link.ConnID)           {}
func (c *busyCluster) IsAnswered(link.ConnID) bool { return true }

func (c *busyCluster) SetHandshakePolicy(link.HandshakePolicy) {}

// GetLoad returns the idle share since its last call.
func (c *busyCluster) GetLoad() link.Load {
	idleShare := float64(c.idleTime) / float64(c.now.Sub(c.measuredAt))
	c.idleTime, c.measuredAt = 0, c.now
	return link.Load{IdleShare: idleShare, WakeDelay: c.wakeDelay}
}

func (c *busyCluster) Send(conn link.ConnID, datagrams [][]byte) {
	peers, index := c.viewers, conn-1
	if conn >= parentConn {
		peers, index = c.parents, conn-parentConn
	} else if c.hasCPUCost {
		c.busyUntil = max(c.busyUntil, c.now).Add(sendDuration + time.Duration(len(datagrams))*datagramDuration)
	}
	for _, datagram := range datagrams {
		peers[index].Receive(c.now, datagram, peers[index])
	}
}

func (c *busyCluster) addViewers(count int, route link.ClassRoute) []*peerSession {
	subscription := wire.Subscription{Version: 1, Active: true, Video: wire.AllVideo, Delay: 900 * time.Millisecond, CapacityKbps: 50_000}
	for range count {
		conn := link.ConnID(len(c.viewers) + 1)
		viewer := c.addPeer(conn, stream.Policy{})
		c.viewers = append(c.viewers, viewer)
		c.worker.HandleOpen(c.now, conn, &link.Identity{
			Class: route, Role: link.RoleStudent, User: class.UserID(fmt.Sprint(conn)), Session: uint64(conn),
		})
		viewer.QueueChunk(stream.MessageQueue, wire.AppendSubscription(nil, &subscription), stream.OriginControl)
		viewer.Flush(c.now, stream.Annotations{})
	}
	return c.viewers[len(c.viewers)-count:]
}

// runFor publishes audio and video, by default three layers of 150, 450 and 1,200 kbit/s, and restarts the viewers' counts.
func (c *busyCluster) runFor(duration time.Duration) {
	for _, viewer := range c.viewers {
		viewer.maxAudioAge, viewer.audioCount, viewer.videoCount = 0, 0, 0
	}
	payload := make([]byte, 6000*c.keyframeRatio)
	for range duration / time.Millisecond {
		c.now = c.now.Add(time.Millisecond)
		for _, parent := range c.parents {
			if tick := uint32(c.now / 1000); tick%20 == 0 {
				frame := wire.Frame{Sequence: tick / 20, Capture: timeline.ClassTime(c.now), Payload: payload[:80]}
				parent.QueueChunk(stream.TeacherAudioQueue, wire.AppendFrame(nil, &frame), c.now)
				for layer, size := range c.frameSizes {
					frame.Stream.Track, frame.Sequence, frame.Payload = wire.GetVideoTrack(layer), tick/40, payload[:size]
					frame.ReferenceDistance = uint16(min(frame.Sequence%50, 1))
					if c.hasTemporalLayers {
						frame.ReferenceDistance *= uint16(2 - frame.Sequence%2)
						frame.Discardable = frame.Sequence%2 == 1
					}
					if tick%40 == 0 {
						if frame.IsKeyframe() {
							frame.Payload = payload[:size*c.keyframeRatio]
						}
						track := wire.GetVideoBit(0, layer)
						parent.QueueBlock(c.now, stream.NewBlock([][]byte{wire.AppendFrame(nil, &frame)},
							stream.BlockContent{Tracks: track, References: track}), 0, c.now.Add(time.Second))
					}
				}
				parent.Flush(c.now, stream.Annotations{
					Heartbeat: wire.AppendHeartbeat(nil, &wire.Heartbeat{Time: frame.Capture}), Clock: &c.clock,
				})
			}
		}
		for _, viewer := range c.viewers {
			if c.now >= viewer.GetDeadline() {
				viewer.Flush(c.now, stream.Annotations{})
			}
		}
		if c.now >= c.busyUntil {
			for ; len(c.pending) > 0; c.pending = c.pending[1:] {
				c.pending[0]()
			}
			c.worker.Advance(c.now)
		}
		c.idleTime += min(max(c.now.Add(time.Millisecond).Sub(c.busyUntil), 0), time.Millisecond)
	}
}

func newBusyCluster(hasCPUCost bool, egressLimit congestion.Rate) *busyCluster {
	c := &busyCluster{now: 100e6, hasCPUCost: hasCPUCost, keyframeRatio: 1, frameSizes: []int{750, 2250, 6000}}
	c.clock.Adjust(c.now, 0)
	c.worker = NewWorker(Config{WorkerCount: 1, EgressLimit: egressLimit, GetParents: func(link.ClassRoute) []link.NodeID {
		return []link.NodeID{1}
	}}, c, nil)
	return c
}

func TestOverloadedWorkerShedsTheVideoOfTheLargeClassAndKeepsAudioOnTime(t *testing.T) {
	c := newBusyCluster(true, 0)
	small := c.addViewers(smallClassSize, link.ClassRoute{ID: 1})
	c.addViewers(1, link.ClassRoute{ID: 2})
	c.runFor(3 * time.Second)
	// At the top layer these would need two workers.
	large := c.addViewers(500, link.ClassRoute{ID: 2})
	c.runFor(5 * time.Second)
	stats := c.worker.GetStats()
	var maxAge time.Duration
	for _, viewer := range small {
		maxAge = max(maxAge, viewer.maxAudioAge)
	}
	t.Logf("oldest audio %v, shed level %d, deferred starts %d", maxAge, stats.ShedLevel, stats.DeferredVideoStarts)
	if maxAge > 460*time.Millisecond || stats.ShedLevel == 0 {
		t.Errorf("audio was up to %v old at shed level %d, expected at most a clean viewer's delay", maxAge, stats.ShedLevel)
	}
	for _, viewer := range small {
		if viewer.videoCount < 120 {
			t.Errorf("a viewer of the small class got %d of 125 video frames", viewer.videoCount)
		}
	}
	for _, viewer := range large {
		if viewer.audioCount < 240 {
			t.Fatalf("an added viewer got %d of 250 audio frames", viewer.audioCount)
		}
	}
	c.runFor(2 * time.Second)
	for index, viewer := range large {
		if viewer.videoCount == 0 {
			t.Fatalf("added viewer %d has no video after 7 s", index)
		}
	}
	c.hasCPUCost = false
	if c.runFor(7 * time.Second); c.worker.GetStats().ShedLevel != 0 {
		t.Errorf("shed level = %d after the overload", c.worker.GetStats().ShedLevel)
	}
}

func TestBusyWorkerKeepsEveryLayerThroughTheBacklogOfAKeyframe(t *testing.T) {
	c := newBusyCluster(true, 0)
	c.keyframeRatio = 6
	// These take 95% of the worker's time.
	for range 12 {
		c.addViewers(20, link.ClassRoute{ID: 1})
		c.runFor(500 * time.Millisecond)
	}
	c.runFor(4 * time.Second)
	videoCount := 0
	for range 60 {
		c.runFor(100 * time.Millisecond)
		videoCount += c.viewers[len(c.viewers)-1].videoCount
		if level := c.worker.GetStats().ShedLevel; level != 0 {
			t.Fatalf("shed level = %d at %v", level, c.now)
		}
		for _, viewer := range c.viewers {
			if viewer.maxAudioAge > 200*time.Millisecond {
				t.Fatalf("audio was %v old, at which a viewer starts its standby", viewer.maxAudioAge)
			}
		}
	}
	if videoCount < 145 {
		t.Errorf("the last viewer got %d of 150 video frames", videoCount)
	}
}

func TestOverloadHalvesTheFrameRateOfASingleLayerAndEndsWithinASecond(t *testing.T) {
	c := newBusyCluster(false, 0)
	c.frameSizes, c.hasTemporalLayers = []int{6000}, true
	// At the full frame rate these would need 1.25 workers.
	viewers := c.addViewers(480, link.ClassRoute{ID: 1})
	c.runFor(3 * time.Second)
	c.hasCPUCost = true
	c.runFor(3 * time.Second)
	c.runFor(4 * time.Second)
	for index, viewer := range viewers {
		if viewer.videoCount < 45 || viewer.maxAudioAge > 460*time.Millisecond {
			t.Fatalf("viewer %d got %d of 100 video frames and audio up to %v old, expected half and 460 ms",
				index, viewer.videoCount, viewer.maxAudioAge)
		}
	}
	if c.worker.GetStats().ShedLevel == 0 {
		t.Error("the overloaded worker sheds nothing")
	}
	c.hasCPUCost = false
	if c.runFor(time.Second); c.worker.GetStats().ShedLevel != 0 {
		t.Errorf("shed level = %d one second after the overload", c.worker.GetStats().ShedLevel)
	}
}

func TestWorkerStaysWithinItsEgressLimit(t *testing.T) {
	const limit = 12_000 * congestion.Kbps
	c := newBusyCluster(false, limit)
	viewers := c.addViewers(20, link.ClassRoute{ID: 1})
	c.runFor(8 * time.Second)
	sentBytes := c.worker.GetStats().SentBytes
	c.runFor(20 * time.Second)
	if rate := congestion.Rate(c.worker.GetStats().SentBytes-sentBytes) / 20; rate > 1.02*limit || rate < 0.7*limit {
		t.Errorf("egress is %.0f%% of the limit", 100*rate/limit)
	}
	for _, viewer := range viewers {
		if viewer.audioCount < 995 || viewer.videoCount < 480 {
			t.Fatalf("a viewer got %d of 1,000 audio frames and %d of 500 video frames", viewer.audioCount, viewer.videoCount)
		}
	}
}

func TestLateWorkerKeepsItsLagInTheLargeClass(t *testing.T) {
	c := newBusyCluster(false, 0)
	c.frameSizes = nil
	small, large := c.addViewers(20, link.ClassRoute{ID: 1}), c.addViewers(6000, link.ClassRoute{ID: 2})
	c.runFor(time.Second)
	c.hasCPUCost = true
	c.runFor(3 * time.Second)
	const cleanViewerDelay = 460 * time.Millisecond
	for name, viewers := range map[string][]*peerSession{"small": small, "large": large} {
		var maxAge time.Duration
		for _, viewer := range viewers {
			maxAge = max(maxAge, viewer.maxAudioAge)
		}
		if isLate := maxAge > cleanViewerDelay; isLate != (name == "large") {
			t.Errorf("the %s class's audio was up to %v old, against a delay of %v", name, maxAge, cleanViewerDelay)
		}
	}
}
