package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// watchLifetime is how long a watch lasts after the probe that last renewed it.
	watchLifetime = 2 * time.Second
	// EndedClassLifetime is how long a class stays in memory after its end, for late requests and reports. Every replica
	// measures it, so a change of leader does not start it again.
	EndedClassLifetime    = 15 * time.Minute
	archivalCheckInterval = 10 * time.Second
	// fullEndedClassLifetime applies while memory is full. It still covers the last reports of visits.
	fullEndedClassLifetime = 2 * floor.MaxReportDelay
	// minTransferRate, in bytes per second, sets the time after which a large snapshot counts as lost.
	minTransferRate = 4 << 20
)

// shardMachine is the part of *floor.Shard that the directory lacks.
type shardMachine interface {
	ReadUpdate(id class.ID, next class.EventIndex) floor.Update
	PrepareSnapshot(id class.ID) floor.Encoding
	PreparePart(id floor.PartID) (floor.Part, floor.Encoding)
	DecodePart(part *floor.Part) (install func() bool, err error)
	ListEndedClasses() []class.ID
	HasRunningClass() bool
	ListWatchedCores() []link.NodeID
	ReleaseBoard(part *floor.Part)
	HasArchive(part *floor.Part) bool
	HasDeletedFiles(id floor.PartID) bool
	TakeFileChanges() []floor.FileChange
	GetSlideSize(read floor.SlideRead) int
}

// service is a replica's side of the client protocol. It implements floor.Output, and gathers what one
// Advance has for a client into one floor.Reply. None of its state is replicated: a new leader rebuilds
// the watchers from the next probes.
type service struct {
	group *group

	watchers   map[class.ID][]*watcher
	nextExpiry timeline.Instant
	// changedClasses holds the watched classes with new events.
	changedClasses []class.ID

	// isCurrent is set once a leader has applied an entry of its own term. Before that, its state may
	// lack acknowledged events, and watchers wait.
	isCurrent bool
	// clients holds the expiry of each recent sender of a probe or proposal. They are told of a change of role.
	clients         map[link.Address]timeline.Instant
	forwardingPaths map[link.Address]forwardingPath

	// endTimes holds the instant at which this replica first saw each ended class.
	endTimes                    map[class.ID]timeline.Instant
	nextArchivalCheck, nextTick timeline.Instant
	// coreStatuses go with the next tick.
	coreStatuses []floor.CoreStatus

	// dataRequests holds the instant until which repetitions of each are ignored.
	dataRequests map[dataRequest]timeline.Instant

	replies map[link.Address]*floor.Reply
	// recipients holds the keys of replies, in a deterministic order.
	recipients []link.Address
}

type watcher struct {
	address    link.Address
	generation uint32
	// next is the first event that has not been sent.
	next       class.EventIndex
	expiry     timeline.Instant
	holderTime timeline.ClassTime
	heardSlots wire.SlotSet
	// needsAnyReplica is set while the watcher reaches no quorum, and lacks an event that this replica has applied.
	needsAnyReplica bool
	// No update is sent before pausedUntil, which is Never while a snapshot is encoded. An update that
	// overtook a large snapshot would make the watcher ask for another.
	pausedUntil timeline.Instant
}

func newService(g *group) service {
	return service{
		group: g, watchers: make(map[class.ID][]*watcher), clients: make(map[link.Address]timeline.Instant),
		forwardingPaths: make(map[link.Address]forwardingPath), replies: make(map[link.Address]*floor.Reply),
		dataRequests: make(map[dataRequest]timeline.Instant),
	}
}

// getReply returns the reply that sendReplies will send to a client.
func (s *service) getReply(to link.Address) *floor.Reply {
	reply := s.replies[to]
	if reply == nil {
		reply = &floor.Reply{}
		s.replies[to] = reply
		s.recipients = append(s.recipients, to)
	}
	return reply
}

func (s *service) SendResult(to link.Address, result floor.Result) {
	switch {
	case !s.group.election.isLeader:
	case result.Source != nil:
		// The read follows the changes of files that earlier entries have made.
		s.group.queueFileChanges()
		s.sendResultWithData(to, result)
	default:
		reply := s.getReply(to)
		reply.Results = append(reply.Results, result)
	}
}

func (s *service) SendDirectoryResult(to link.Address, result floor.DirectoryResult) {
	if s.group.election.isLeader {
		reply := s.getReply(to)
		reply.Directory = append(reply.Directory, result)
	}
}

func (s *service) NotifyEvent(id class.ID) {
	if s.isCurrent && len(s.watchers[id]) > 0 && !slices.Contains(s.changedClasses, id) {
		s.changedClasses = append(s.changedClasses, id)
	}
}

// handleProbe reports whether body was well-formed.
func (s *service) handleProbe(now timeline.Instant, from link.Address, body []byte) bool {
	var probe floor.Probe
	_, isShard := s.group.machine.(shardMachine)
	if floor.DecodeBody(body, &probe) != nil || (!isShard && len(probe.Watches) > 0) {
		return false
	}
	s.recordClient(now, from)
	// A follower keeps the watches too, so that it can serve them as soon as it is elected.
	for _, watch := range probe.Watches {
		renewed := s.renewWatcher(now, from, watch)
		renewed.needsAnyReplica = probe.HasLostQuorum && s.group.recovery.isCaughtUp &&
			s.readUpdate(watch.Class, renewed).Head.Index >= max(watch.Next, 1)
		if s.isCurrent || renewed.needsAnyReplica {
			s.addUpdate(now, watch.Class, renewed)
		} else {
			renewed.next = watch.Next
		}
	}
	if s.group.election.isLeader {
		s.getReply(from)
	}
	return true
}

func (s *service) recordClient(now timeline.Instant, from link.Address) {
	s.clients[from] = now.Add(watchLifetime)
}

func (s *service) renewWatcher(now timeline.Instant, from link.Address, watch floor.Watch) *watcher {
	watchers := s.watchers[watch.Class]
	index := slices.IndexFunc(watchers, func(w *watcher) bool { return w.address == from })
	if index < 0 {
		index, watchers = len(watchers), append(watchers, &watcher{address: from, generation: watch.Generation, next: watch.Next})
		s.watchers[watch.Class] = watchers
	}
	renewed := watchers[index]
	if renewed.generation != watch.Generation {
		renewed.generation, renewed.next = watch.Generation, watch.Next
	}
	if renewed.pausedUntil != timeline.Never && watch.Next >= renewed.next {
		renewed.pausedUntil = 0
	}
	renewed.expiry, renewed.holderTime, renewed.heardSlots = now.Add(watchLifetime), watch.HolderTime, watch.HeardSlots
	return renewed
}

func (s *service) addUpdate(now timeline.Instant, id class.ID, target *watcher) {
	if now < target.pausedUntil {
		return
	}
	if update := s.readUpdate(id, target); update.First == target.next {
		target.next += class.EventIndex(len(update.Events))
		reply := s.getReply(target.address)
		reply.Updates = append(reply.Updates, update)
		return
	}
	target.pausedUntil = timeline.Never
	s.group.queueJob(func(now timeline.Instant) (work func(), finish func(timeline.Instant)) {
		return s.startSnapshot(now, id, target)
	})
}

func (s *service) readUpdate(id class.ID, target *watcher) floor.Update {
	shard, _ := s.group.machine.(shardMachine)
	update := shard.ReadUpdate(id, target.next)
	update.Generation = target.generation
	for _, other := range s.watchers[id] {
		update.HolderTime = max(update.HolderTime, other.holderTime)
		update.HeardSlots |= other.heardSlots
	}
	return update
}

// startSnapshot is the job that sends a watcher an update with a snapshot.
func (s *service) startSnapshot(now timeline.Instant, id class.ID, target *watcher) (work func(), finish func(timeline.Instant)) {
	reply := &floor.Reply{Updates: []floor.Update{s.readUpdate(id, target)}}
	update := &reply.Updates[0]
	if !s.isCurrent && !target.needsAnyReplica || update.First == target.next {
		target.pausedUntil = 0
		return nil, nil
	}
	shard, _ := s.group.machine.(shardMachine)
	encoding, encodeReply := shard.PrepareSnapshot(id), s.addressReply(now, target.address, reply)
	target.next = update.First + class.EventIndex(len(update.Events))
	var (
		to      link.Address
		message []byte
	)
	work = func() {
		update.Snapshot = encoding.Encode()
		to, message = encodeReply()
	}
	return work, func(now timeline.Instant) {
		s.group.node.mesh.Send(to, message)
		target.pausedUntil = 0
		if len(message) > maxAppendSize {
			target.pausedUntil = now.Add(getTransferTimeout(len(message)))
		}
		s.NotifyEvent(id)
	}
}

func getTransferTimeout(size int) time.Duration {
	return time.Duration(size) * time.Second / minTransferRate
}

// announceRole spares the clients the wait for their next probe.
func (s *service) announceRole(now timeline.Instant) {
	s.isCurrent, s.changedClasses = false, nil
	compareAddresses := func(a, b link.Address) int { return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Port, b.Port)) }
	for _, client := range slices.SortedFunc(maps.Keys(s.clients), compareAddresses) {
		if now < s.clients[client] {
			s.getReply(client)
		}
	}
}

// proposeTick proposes nothing on a node without a wall clock, because a tick carries only that.
func (s *service) proposeTick(now timeline.Instant) {
	shard, isShard := s.group.machine.(shardMachine)
	if !isShard || !s.isCurrent || now < s.nextTick {
		return
	}
	s.nextTick = now.Add(floor.TickInterval)
	unixSeconds := s.group.capacity.getGroupConditions(now).UnixSeconds
	if unixSeconds == 0 {
		return
	}
	if tick := (floor.Batch{IsTick: true, CoreStatuses: s.coreStatuses}); len(tick.CoreStatuses) > 0 || shard.HasRunningClass() {
		s.group.handleProposal(now, link.Address{Node: s.group.node.config.Self}, floor.EncodeBody(&tick))
	}
	s.coreStatuses = nil
	s.queryCores(shard, unixSeconds)
}

func (s *service) proposeArchivals(now timeline.Instant) {
	shard, isShard := s.group.machine.(shardMachine)
	if !isShard || now < s.nextArchivalCheck {
		return
	}
	s.nextArchivalCheck = now.Add(archivalCheckInterval)
	lifetime := EndedClassLifetime
	if s.group.capacity.getGroupConditions(now).IsMemoryFull {
		lifetime = fullEndedClassLifetime
	}
	var batch floor.Batch
	endTimes := make(map[class.ID]timeline.Instant)
	for _, id := range shard.ListEndedClasses() {
		endTimes[id] = cmp.Or(s.endTimes[id], now)
		if s.isCurrent && now.Sub(endTimes[id]) >= lifetime {
			batch.Archivals = append(batch.Archivals, id)
		}
	}
	s.endTimes = endTimes
	if len(batch.Archivals) > 0 {
		s.group.handleProposal(now, link.Address{Node: s.group.node.config.Self}, floor.EncodeBody(&batch))
	}
}

func (s *service) sendReplies(now timeline.Instant) {
	if now >= s.nextExpiry {
		s.nextExpiry = now.Add(watchLifetime)
		for id, watchers := range s.watchers {
			s.watchers[id] = slices.DeleteFunc(watchers, func(w *watcher) bool { return now >= w.expiry })
		}
		maps.DeleteFunc(s.watchers, func(_ class.ID, watchers []*watcher) bool { return len(watchers) == 0 })
		maps.DeleteFunc(s.clients, func(_ link.Address, expiry timeline.Instant) bool { return now >= expiry })
		maps.DeleteFunc(s.dataRequests, func(_ dataRequest, expiry timeline.Instant) bool { return now >= expiry })
		maps.DeleteFunc(s.forwardingPaths, func(_ link.Address, path forwardingPath) bool { return now.Sub(path.usedAt) >= watchLifetime })
	}
	g := s.group
	if !s.isCurrent && g.election.isLeader && g.appliedTerm == g.hardState.GetTerm() {
		s.isCurrent, s.changedClasses = true, slices.Sorted(maps.Keys(s.watchers))
		// The reports of visits that have waited for a leader precede the archival of their class.
		s.nextArchivalCheck = now.Add(archivalCheckInterval)
	}
	for _, id := range s.changedClasses {
		for _, target := range s.watchers[id] {
			s.addUpdate(now, id, target)
		}
	}
	for _, to := range s.recipients {
		g.node.mesh.Send(s.addressReply(now, to, s.replies[to])())
		delete(s.replies, to)
	}
	s.changedClasses, s.recipients = s.changedClasses[:0], s.recipients[:0]
}
