// Package relay is a hub or an edge in any number of classes' trees. A relay process runs one Worker
// per core. Workers share nothing: a class's home worker subscribes to the parents, and the other
// workers subscribe to it as any child does.
package relay

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/fanout/feed"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement"
	"zuhra.academy/classroom/internal/placement/reroute"
	"zuhra.academy/classroom/internal/selection"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Config describes a worker and its place in the cluster.
type Config struct {
	// RunJob is optional. See feed.Buffer.
	RunJob feed.JobRunner
	// Self.Port is the worker's index, below WorkerCount.
	Self        link.Address
	WorkerCount int
	Floor       floorclient.Config
	// CoreKeys needs no private key.
	CoreKeys link.CoreKeys
	// GetParents returns the relay's parents for a class: two to use, then fallbacks.
	GetParents func(link.ClassRoute) []link.NodeID
	// ListCores, if set, returns every core of the cluster. Without it, the worker keeps no stream.SignedLog.
	ListCores func() []link.NodeID
	// HasRelayDeparted, if set, reports whether a relay is no longer a member.
	HasRelayDeparted func(link.NodeID) bool
	// EgressLimit is the relay's bandwidth, or 0 if it is unlimited. Several workers must then share AddEgress (see fanout.Server).
	EgressLimit congestion.Rate
	AddEgress   func(size uint64) uint64
	// Renew, GetEndpoint and GetRevokedNodes are optional. See fanout.Admission.
	Renew           func(*link.Identity) []wire.Notice
	GetEndpoint     func(link.NodeID) wire.Endpoint
	GetRevokedNodes func() []link.NodeID
}

// Stats describes a worker.
type Stats struct {
	stream.Stats
	// ViewerCount counts people with an active subscription, ConnectionCount also standbys and nodes.
	ViewerCount, ConnectionCount, ClassCount int
	// ShedLevel is 0 unless the worker is overloaded. 1 sheds students' video, 2 and 3 the teacher's upper
	// layers and discardable frames, and 4 all video.
	ShedLevel int
	// WaitingCount counts those of ViewerCount who get no media, because audio alone fills the worker.
	WaitingCount int
	// DrainingCount is 1 while the worker drains.
	DrainingCount int
	// ChangeDigest is that of the last list of core changes from a gateway.
	ChangeDigest placement.ChangeDigest
	Floor        floorclient.Stats
}

// Worker serves its share of a relay's children. It implements link.Machine and link.MessageHandler.
type Worker struct {
	config      Config
	host        *stream.Host
	mesh        link.Mesh
	server      *fanout.Server
	floor       *floorclient.Client
	classes     []*relayedClass
	viewerCount int
	coreChanges reroute.Table
	banReads    banReads
	// runningAt is the argument of the last detectGap.
	runningAt timeline.Instant
}

// NewWorker returns a worker without classes. It joins a class's tree when the first child connects.
func NewWorker(config Config, network link.Network, mesh link.Mesh) *Worker {
	w := &Worker{config: config, host: stream.NewHost(network), mesh: mesh}
	w.server = fanout.NewServer(w.host)
	w.server.Admission = fanout.Admission{Mesh: mesh, Renew: config.Renew, GetEndpoint: config.GetEndpoint}
	w.server.Node, w.server.EgressLimit, w.server.AddEgress = config.Self.Node, config.EgressLimit, config.AddEgress
	config.Floor.IsRelay = true
	w.floor = floorclient.New(config.Floor, mesh, answerSink{server: w.server, banReads: &w.banReads})
	w.server.Admission.ReadBan, w.banReads.callbacks = w.readBan, map[uint32]func(){}
	w.server.Admission.Visits, w.server.Admission.GetRevokedNodes = w.floor, config.GetRevokedNodes
	return w
}

// GetStats returns the worker's counters.
func (w *Worker) GetStats() Stats {
	stats := Stats{
		Stats: w.host.Stats, ViewerCount: w.viewerCount, ConnectionCount: w.server.GetSubscriberCount(), ClassCount: len(w.classes),
		ShedLevel: w.server.GetShedLevel(), ChangeDigest: w.coreChanges.Digest, WaitingCount: w.server.GetWaitingCount(),
		Floor: w.floor.GetStats(),
	}
	if w.host.State.IsDraining {
		stats.DrainingCount = 1
	}
	return stats
}

// HandleOpen implements link.Machine.
func (w *Worker) HandleOpen(now timeline.Instant, conn link.ConnID, peer *link.Identity) {
	if peer == nil {
		_ = slices.ContainsFunc(w.classes, func(c *relayedClass) bool { return c.upstream.HandleOpen(now, conn) })
		return
	}
	if w.server.DeferOpen(conn, peer) {
		return
	}
	c := w.joinClass(now, peer.Class)
	c.subscriberCount++
	w.server.AddSubscriber(now, conn, w.coreChanges.UpdateIdentity(peer), c.channel)
}

// findClass returns the class of route, or nil. Any relay can seal a ticket with any route, so only equal routes share a class.
// A signed change of the cores overrides those of both.
func (w *Worker) findClass(route link.ClassRoute) *relayedClass {
	for _, c := range w.classes {
		if c.route == route || c.route.EqualsExceptCores(route) && w.coreChanges.GetChange(route.ID).Generation > 0 {
			return c
		}
	}
	return nil
}

// joinClass returns the class of route, and joins its tree if necessary.
func (w *Worker) joinClass(now timeline.Instant, route link.ClassRoute) *relayedClass {
	c := w.findClass(route)
	if c == nil {
		c = newRelayedClass(w, route)
		w.classes = append(w.classes, c)
		w.floor.FindLeader(now, route)
		w.changeCores(now, w.coreChanges.GetChange(route.ID))
	}
	return c
}

// HandleDatagram implements link.Machine.
func (w *Worker) HandleDatagram(now timeline.Instant, conn link.ConnID, datagram []byte) {
	w.detectGap(now)
	if peer := w.server.CompleteOpen(conn, datagram); peer != nil {
		w.HandleOpen(now, conn, peer)
	}
	if !w.server.HandleDatagram(now, conn, datagram) {
		w.host.HandleParentDatagram(now, conn, datagram)
	}
}

// PrefetchReceivers implements link.ReceivePrefetcher.
func (w *Worker) PrefetchReceivers(conns []link.ConnID) { w.server.PrefetchSubscribers(conns) }

// HandleMigration implements link.MigrationHandler.
func (w *Worker) HandleMigration(now timeline.Instant, conn link.ConnID) {
	w.server.HandleMigration(now, conn)
}

// HandleClose implements link.Machine.
func (w *Worker) HandleClose(now timeline.Instant, conn link.ConnID) {
	if !w.server.HandleClose(now, conn) {
		_ = slices.ContainsFunc(w.classes, func(c *relayedClass) bool { return c.upstream.HandleClose(now, conn) })
	}
}

// HandleMessage implements link.MessageHandler.
func (w *Worker) HandleMessage(now timeline.Instant, from link.Address, message []byte) {
	if !w.server.HandleMessage(now, message) && !w.coreChanges.HandleMessage(now, message, w.changeCores) {
		w.floor.HandleMessage(now, from, message)
	}
}

func (w *Worker) changeCores(now timeline.Instant, change link.CoreChange) {
	for _, c := range w.classes {
		if c.id == change.Class && change.Generation > 0 {
			// Any other worker keeps the cores of its first ticket, which its home worker may lack as candidates.
			if c.parents.ownHopCount > 0 {
				c.parents.selector.ReplaceCores(c.upstream.SwapCores(change.Cores), change.Cores)
				c.parents.selector.AddReplacedCores(w.listReplacedCores(&change), selection.TierTree)
			}
			w.server.ChangeCores(now, c.channel, change)
		}
	}
}

// Advance implements link.Machine.
func (w *Worker) Advance(now timeline.Instant) timeline.Instant {
	w.detectGap(now)
	deadline := w.floor.Advance(now)
	w.classes = slices.DeleteFunc(w.classes, func(c *relayedClass) bool { return c.closeIfIdle(now) || c.closeIfRolledBack(now) })
	for _, c := range w.classes {
		w.coreChanges.AddAttestation(now, c.route, &c.upstream.Attestations[wire.AttestationCores], w.changeCores)
		deadline = min(deadline, c.advance(now))
	}
	return min(deadline, w.server.Advance(now))
}

// answerSink returns floor control's answers to viewers. A relay watches no class, so it gets nothing else.
type answerSink struct {
	server   *fanout.Server
	banReads *banReads
}

func (s answerSink) HandleAnswer(now timeline.Instant, origin link.ConnID, answer *class.Answer) {
	if origin == 0 {
		s.banReads.handleAnswer(answer)
	} else {
		s.server.SendAnswer(now, origin, answer)
	}
}

func (answerSink) HandleEvent(timeline.Instant, class.ID, *class.Event) {}
func (answerSink) HandleSnapshot(timeline.Instant, class.ID, []byte)    {}
func (answerSink) HandleProgress(timeline.Instant, *floor.Update)       {}
func (answerSink) HandleHandCount(timeline.Instant, class.ID, uint32)   {}

// StartDrain asks every child to move to another parent. The worker serves each until it has.
func (w *Worker) StartDrain(timeline.Instant) { w.host.State.IsDraining = true }

// IsDrained reports whether no child outside this process has an active subscription.
func (w *Worker) IsDrained() bool {
	return !w.server.HasActiveSubscriber(func(identity *link.Identity) bool {
		return identity.Role != link.RoleNode || identity.Node != w.config.Self.Node
	})
}

// GetLoad returns the load of a relay whose workers have these stats, all but Load.Utilization.
func GetLoad(workers []Stats) (load placement.Load) {
	for index := range workers {
		stats := &workers[index]
		load.ViewerCount += stats.ViewerCount
		load.StandbyCount += stats.ConnectionCount - stats.ViewerCount
		load.IsOverloaded = load.IsOverloaded || stats.ShedLevel > 0
		load.IsDraining = load.IsDraining || stats.DrainingCount > 0
		load.ChangeDigest = stats.ChangeDigest
	}
	if slices.ContainsFunc(workers, func(stats Stats) bool { return stats.ChangeDigest != load.ChangeDigest }) {
		load.ChangeDigest = placement.ChangeDigest{}
	}
	return load
}
