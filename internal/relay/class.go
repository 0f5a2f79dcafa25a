package relay

import (
	"math/bits"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// idleTimeout keeps a class without children, for viewers who reconnect.
const idleTimeout = 10 * time.Second

// relayedClass is a worker's part of one class's tree.
type relayedClass struct {
	worker   *Worker
	id       class.ID
	route    link.ClassRoute
	upstream *stream.Upstream
	channel  *fanout.Channel
	parents  *parentSet

	// heartbeat is the last that was forwarded. It is marked as stale at heartbeatExpiry, which is then 0.
	heartbeat       wire.Heartbeat
	heartbeatExpiry timeline.Instant
	recordTeacherAt timeline.Instant

	subscriberCount int
	idleSince       timeline.Instant
	// home is the worker of this relay that subscribes to the parents.
	home   link.Address
	search search
	// demandCounts holds, for each track, the number of active children that accept it.
	demandCounts [class.SlotCount * wire.LayerCount]int
	demand       wire.VideoSet
}

func newRelayedClass(w *Worker, route link.ClassRoute) *relayedClass {
	c := &relayedClass{worker: w, id: route.ID, route: route}
	c.search = search{probes: map[link.NodeID]*probe{}, listed: map[link.NodeID]bool{}}
	c.upstream = stream.NewUpstream(w.host, route, c)
	c.channel = fanout.NewChannel(&c.upstream.Clock, c, nil)
	c.channel.ReplicateState(c.upstream, fanout.Signer{Route: route, CoreKeys: w.config.CoreKeys})
	c.channel.RunJob = c.worker.config.RunJob
	c.upstream.Slides.HandleSlide = c.channel.AddSlide
	c.home = link.Address{Node: w.config.Self.Node, Port: uint8(int(route.ID) % max(w.config.WorkerCount, 1))}
	if c.home != w.config.Self {
		c.parents = newParentSet(c.upstream, w.config.Self, []link.Address{c.home})
		return c
	}
	if w.config.ListCores != nil {
		c.upstream.SignedLog = stream.NewSignedLog()
		c.upstream.SignedLog.IsCore = func(node link.NodeID) bool { return slices.Contains(w.config.ListCores(), node) }
	}
	var candidates []link.Address
	for _, node := range w.config.GetParents(route) {
		candidates = append(candidates, link.Address{Node: node})
	}
	c.parents = newParentSet(c.upstream, w.config.Self, candidates)
	c.search.isEdge = len(candidates) > 0 && !slices.Contains(route.Cores[:], candidates[0].Node)
	for _, other := range w.classes {
		// A partition can keep a change of the cores from this relay, and the new cores too.
		if other.route.EqualsExceptCores(route) {
			c.parents.addFallbacks(other.route.Cores.GetNodes())
		}
	}
	return c
}

func (c *relayedClass) advance(now timeline.Instant) timeline.Instant {
	c.upstream.TakeRewind(now)
	c.advanceSearch(now)
	deadline := c.parents.updateDemand(now, c.demand)
	c.expireHeartbeat(now)
	if source := c.parents.getVideoSource(); source != nil {
		c.channel.ExchangeState(now, c.upstream, source)
	}
	c.worker.server.ServeChannel(now, c.channel)
	return min(deadline, c.upstream.Advance(now))
}

// expireHeartbeat keeps a new or idle child from taking the last heartbeat of a lost path for a fresh one.
func (c *relayedClass) expireHeartbeat(now timeline.Instant) {
	if c.heartbeatExpiry != 0 && now >= c.heartbeatExpiry {
		c.heartbeatExpiry, c.heartbeat.TeacherAge = 0, stream.MaxAudioAge
		c.channel.SetHeartbeat(&c.heartbeat)
	}
}

func (c *relayedClass) closeIfIdle(now timeline.Instant) bool {
	isIdle := c.subscriberCount == 0 && now.Sub(c.idleSince) > idleTimeout
	if isIdle {
		c.upstream.Close()
	}
	return isIdle
}

func (c *relayedClass) closeIfRolledBack(now timeline.Instant) bool {
	isRolledBack := c.upstream.IsRolledBack || c.worker.floor.IsRolledBack(now, c.route)
	if isRolledBack {
		c.upstream.Close()
		c.worker.server.DismissChannel(now, c.channel, c.worker.floor.SelectLogEpoch(now, c.route, c.upstream.NewLogEpoch))
	}
	return isRolledBack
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
		c.demandCounts[bit] += delta
		if c.demandCounts[bit] > 0 {
			c.demand |= 1 << bit
		}
	}
}

// HandleSubscription implements fanout.Owner.
func (c *relayedClass) HandleSubscription(now timeline.Instant, subscriber *fanout.Subscriber, previous *wire.Subscription) {
	if subscriber.Identity.Role == link.RoleNode {
		c.upstream.FollowRelayClock(now, subscriber.Subscription.Clock)
	}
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
	if subscriber.Identity.Role.IsStaff() {
		// Floor control would discard the whole batch, with the students' requests in it.
		subscriber.Session.CountMalformed()
		return
	}
	request.HasCleanLink = !subscriber.Session.IsLossy() && subscriber.Session.Path.Loss.IsProbablyClean()
	c.worker.floor.Submit(now, subscriber.Session.GetConn(), &subscriber.Identity, request)
}

// HandleFrame implements stream.Sink.
func (c *relayedClass) HandleFrame(now timeline.Instant, frame *wire.Frame) {
	c.channel.AddFrame(now, frame, false)
}

// HandleEvent implements stream.Sink.
func (c *relayedClass) HandleEvent(now timeline.Instant, event *class.Event) {
	c.parents.hasEnded = event.Kind == class.EventEnd
	c.channel.AddEvent(now, event)
}

// HandleSnapshot implements stream.Sink.
func (c *relayedClass) HandleSnapshot(_ timeline.Instant, header *class.State, snapshot []byte) {
	c.parents.hasEnded = header.Ended
	if c.channel.SetSnapshot(snapshot) != nil {
		c.worker.host.Stats.MalformedDatagrams++
	}
}

// HandlePage implements stream.Sink.
func (c *relayedClass) HandlePage(now timeline.Instant, page *class.PageImage) {
	c.channel.AddPage(now, page)
}

// HandleHeartbeat implements stream.UpstreamOwner.
func (c *relayedClass) HandleHeartbeat(now timeline.Instant, _ *stream.Source, heartbeat *wire.Heartbeat) {
	c.recordTeacher(now, heartbeat)
	c.channel.ConfirmEvents(now, heartbeat.EventIndex)
	c.channel.ConfirmExclusions(now, heartbeat)
	c.heartbeat, c.heartbeatExpiry = c.parents.mergeHeartbeat(now, heartbeat), now.Add(2*lateAge)
	c.heartbeat.LosesPackets = c.upstream.LosesPacketsFromEveryParent(now)
	c.heartbeat.HasQuorum = c.heartbeat.HasQuorum && c.worker.floor.ReachesQuorum(now, c.route)
	c.heartbeat.RefusesPromotions, c.heartbeat.SplitsStage = false, false
	c.channel.SetHeartbeat(&c.heartbeat)
}

// HandleAnswer implements stream.UpstreamOwner. Requests do not travel up the tree, so no answer comes down.
func (c *relayedClass) HandleAnswer(timeline.Instant, *class.Answer) {}

// GetOldestNeeded implements stream.UpstreamOwner.
func (c *relayedClass) GetOldestNeeded(now timeline.Instant) timeline.ClassTime {
	return c.upstream.GetOldestPlayable(now)
}
