package replica

import (
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// watchLifetime is how long a watch lasts after the probe that last renewed it.
	watchLifetime = 2 * time.Second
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
	ListArchivedClasses() []class.ID
	GetArchiveVersion(id class.ID) floor.ArchiveVersion
	HasRunningClass() bool
	ListWatchedCores() []link.NodeID
	ReleaseBoard(part *floor.Part)
	HasArchive(part *floor.Part) bool
	HasDeletedFiles(id floor.PartID) bool
	TakeFileChanges() []floor.FileChange
	GetSlideSize(read floor.SlideRead) int
}

// service sends a group's results and events to its clients. It runs on the state machine's goroutine, implements floor.Output, and
// gathers what one batch of tasks has for a client into one floor.Reply. None of its state is replicated: a new leader rebuilds
// the watchers from the next probes.
type service struct {
	group *group
	// encoder has the replica's role at the start of the batch.
	encoder     replyEncoder
	appliedTerm uint64
	// isCurrent is set once a leader has applied an entry of its own term. Before that, its state may
	// lack acknowledged events, and watchers wait.
	isCurrent bool

	watchers   map[class.ID][]*watcher
	nextExpiry timeline.Instant
	// changedClasses holds the watched classes with new events.
	changedClasses []class.ID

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
	return service{group: g, watchers: make(map[class.ID][]*watcher), replies: make(map[link.Address]*floor.Reply)}
}

// updateRole follows a change of encoder or appliedTerm.
func (s *service) updateRole() {
	s.encoder.logEpoch = floor.GetLogEpoch(s.appliedTerm)
	wasCurrent := s.isCurrent
	s.isCurrent = s.encoder.isLeader && s.appliedTerm == s.encoder.term
	if s.isCurrent && !wasCurrent {
		s.changedClasses = slices.Sorted(maps.Keys(s.watchers))
	}
}

func (s *service) setAppliedTerm(term uint64) {
	s.appliedTerm = term
	s.updateRole()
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
	case !s.encoder.isLeader:
	case result.Source != nil:
		// The read follows the changes of files that earlier entries have made.
		s.group.takeFileChanges()
		s.queueResultWithData(to, result)
	default:
		s.getReply(to).AddResult(&result)
	}
}

// acknowledgeBatch follows the results of batch. A replica that has lost the leadership has sent none of those.
func (s *service) acknowledgeBatch(batch *heldBatch) {
	if s.encoder.isLeader {
		reply := s.getReply(batch.sender)
		reply.Acknowledgements = append(reply.Acknowledgements, floor.Acknowledgement{Number: batch.number, Credit: batch.credit})
	}
}

func (s *service) SendDirectoryResult(to link.Address, result directory.Result) {
	if s.encoder.isLeader {
		reply := s.getReply(to)
		reply.Directory = append(reply.Directory, result)
	}
}

func (s *service) NotifyEvent(id class.ID) {
	if s.isCurrent && len(s.watchers[id]) > 0 && !slices.Contains(s.changedClasses, id) {
		s.changedClasses = append(s.changedClasses, id)
	}
}

// renewWatches answers a probe. acceptsFollower is set if the client reaches no quorum, and this replica has caught up.
func (s *service) renewWatches(now timeline.Instant, from link.Address, watches []floor.Watch, acceptsFollower bool) {
	// A follower keeps the watches too, so that it can serve them as soon as it is elected.
	for _, watch := range watches {
		renewed := s.renewWatcher(now, from, watch)
		renewed.needsAnyReplica = acceptsFollower && s.readUpdate(watch.Class, renewed).Head.Index >= max(watch.Next, 1)
		if s.isCurrent || renewed.needsAnyReplica {
			s.addUpdate(now, watch.Class, renewed)
		} else {
			renewed.next = watch.Next
		}
	}
	if s.encoder.isLeader {
		s.getReply(from)
	}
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
	s.group.runOnNode(func(timeline.Instant) { s.group.jobs.addJob(s.newSnapshotJob(id, target)) })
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

// newSnapshotJob returns the job that sends a watcher an update with a snapshot.
func (s *service) newSnapshotJob(id class.ID, target *watcher) job {
	var (
		g        = s.group
		update   floor.Update
		encoding floor.Encoding
		encoder  replyEncoder
		to       link.Address
		message  []byte
	)
	prepare := func() {
		if update = s.readUpdate(id, target); (s.isCurrent || target.needsAnyReplica) && update.First != target.next {
			shard, _ := g.machine.(shardMachine)
			encoding, encoder = shard.PrepareSnapshot(id), s.encoder
			target.next = update.First + class.EventIndex(len(update.Events))
		}
	}
	work := func() {
		if encoding.Encode != nil {
			update.Snapshot = encoding.Encode()
			to, message = encoder.encodeReply(target.address, &floor.Reply{Updates: []floor.Update{update}})
		}
	}
	resumeUpdates := func(now timeline.Instant) {
		target.pausedUntil = 0
		if len(message) > maxAppendSize {
			target.pausedUntil = now.Add(getTransferTimeout(len(message)))
		}
		if message != nil {
			g.node.mesh.Send(to, message)
			s.NotifyEvent(id)
		}
	}
	return job{prepare: prepare, work: work, finish: func(timeline.Instant) { g.runOnMachine(resumeUpdates) }}
}

func getTransferTimeout(size int) time.Duration {
	return time.Duration(size) * time.Second / minTransferRate
}

func (s *service) sendReplies(now timeline.Instant) {
	if now >= s.nextExpiry {
		s.nextExpiry = now.Add(watchLifetime)
		for id, watchers := range s.watchers {
			s.watchers[id] = slices.DeleteFunc(watchers, func(w *watcher) bool { return now >= w.expiry })
		}
		maps.DeleteFunc(s.watchers, func(_ class.ID, watchers []*watcher) bool { return len(watchers) == 0 })
	}
	for _, id := range s.changedClasses {
		for _, target := range s.watchers[id] {
			s.addUpdate(now, id, target)
		}
	}
	for _, to := range s.recipients {
		s.group.node.mesh.Send(s.encoder.encodeReply(to, s.replies[to]))
		delete(s.replies, to)
	}
	s.changedClasses, s.recipients = s.changedClasses[:0], s.recipients[:0]
}
