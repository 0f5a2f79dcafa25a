package relay

import (
	"math/bits"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// parentCount parents send audio and events all the time, so losing one loses no frame.
	parentCount = 2
	// parentTimeout is the heartbeat age at which video moves to the other parent.
	parentTimeout = 150 * time.Millisecond
	// idleTimeout keeps a class without children, for viewers who reconnect.
	idleTimeout = 10 * time.Second
)

// relayedClass is a worker's part of one class's tree.
type relayedClass struct {
	worker   *Worker
	id       class.ID
	upstream *stream.Upstream
	channel  *fanout.Channel
	// parents[0] sends the video.
	parents []*stream.Source

	subscriberCount int
	idleSince       timeline.Instant
	// demandCounts holds, for each track, the number of active children that accept it.
	demandCounts [class.SlotCount * wire.LayerCount]int
	demand       wire.VideoSet
}

func newRelayedClass(w *Worker, route link.ClassRoute) *relayedClass {
	c := &relayedClass{worker: w, id: route.ID}
	c.upstream = stream.NewUpstream(w.host, route, c)
	c.channel = fanout.NewChannel(&c.upstream.Clock, c, nil)
	home := link.Address{Node: w.config.Self.Node, Port: uint8(int(route.ID) % max(w.config.WorkerCount, 1))}
	candidates := []link.Address{home}
	if home == w.config.Self {
		candidates = nil
		for _, node := range w.config.GetParents(route) {
			candidates = append(candidates, link.Address{Node: node})
		}
	}
	for range min(parentCount, len(candidates)) {
		c.parents = append(c.parents, c.upstream.AddSource(candidates, stream.Policy{IsProvisioned: true}))
	}
	return c
}

func (c *relayedClass) advance(now timeline.Instant) timeline.Instant {
	if len(c.parents) == parentCount && c.parents[0].GetHeartbeatAge(now) > parentTimeout && c.parents[1].IsDelivering(now, parentTimeout/2) {
		c.parents[0], c.parents[1] = c.parents[1], c.parents[0]
	}
	video := c.demand
	for _, parent := range c.parents {
		parent.SetDemand(stream.Demand{Active: true, Video: video, Delay: stream.MaxAudioAge})
		video = 0
	}
	c.worker.server.ServeChannel(now, c.channel)
	return c.upstream.Advance(now)
}

func (c *relayedClass) closeIfIdle(now timeline.Instant) bool {
	isIdle := c.subscriberCount == 0 && now.Sub(c.idleSince) > idleTimeout
	if isIdle {
		c.upstream.Close()
	}
	return isIdle
}

// countDemand adds delta to the counts of what subscription asks for.
func (c *relayedClass) countDemand(subscriber *fanout.Subscriber, subscription *wire.Subscription, delta int) {
	if !subscription.Active {
		return
	}
	if subscriber.Identity.Role != link.RoleNode {
		c.worker.viewerCount += delta
	}
	for rest := uint32(subscription.Video); rest != 0; rest &= rest - 1 {
		bit := bits.TrailingZeros32(rest)
		c.demand &^= 1 << bit
		if c.demandCounts[bit] += delta; c.demandCounts[bit] > 0 {
			c.demand |= 1 << bit
		}
	}
}

// HandleSubscription implements fanout.Owner.
func (c *relayedClass) HandleSubscription(_ timeline.Instant, subscriber *fanout.Subscriber, previous *wire.Subscription) {
	c.countDemand(subscriber, previous, -1)
	c.countDemand(subscriber, &subscriber.Subscription, 1)
}

// HandleLeave implements fanout.Owner.
func (c *relayedClass) HandleLeave(now timeline.Instant, subscriber *fanout.Subscriber) {
	c.countDemand(subscriber, &subscriber.Subscription, -1)
	c.subscriberCount--
	c.idleSince = now
}

// HandleRequest implements fanout.Owner.
func (c *relayedClass) HandleRequest(now timeline.Instant, subscriber *fanout.Subscriber, request class.Request) {
	c.worker.floor.Submit(now, subscriber.Session.GetConn(), &subscriber.Identity, request)
}

// HandleFrame implements stream.Sink.
func (c *relayedClass) HandleFrame(now timeline.Instant, frame *wire.Frame) {
	c.channel.AddFrame(now, frame, false)
}

// HandleEvent implements stream.Sink.
func (c *relayedClass) HandleEvent(now timeline.Instant, event *class.Event) {
	c.channel.AddEvent(now, event)
}

// HandleSnapshot implements stream.Sink.
func (c *relayedClass) HandleSnapshot(_ timeline.Instant, _ *class.State, snapshot []byte) {
	if c.channel.SetSnapshot(snapshot) != nil {
		c.worker.host.Stats.MalformedDatagrams++
	}
}

// HandleHeartbeat implements stream.UpstreamOwner.
func (c *relayedClass) HandleHeartbeat(_ timeline.Instant, _ *stream.Source, heartbeat *wire.Heartbeat) {
	c.channel.SetHeartbeat(heartbeat)
}

// HandleAnswer implements stream.UpstreamOwner. Requests do not travel up the tree, so no answer comes down.
func (c *relayedClass) HandleAnswer(timeline.Instant, *class.Answer) {}

// GetOldestNeeded implements stream.UpstreamOwner.
func (c *relayedClass) GetOldestNeeded(now timeline.Instant) timeline.ClassTime {
	return c.upstream.GetOldestPlayable(now)
}
