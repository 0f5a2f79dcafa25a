package replica

import (
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// watchLifetime is how long a watch lasts after the probe that last renewed it.
const watchLifetime = 2 * time.Second

// service is a replica's side of the client protocol. It implements floor.Output, and gathers what one
// Advance has for a client into one floor.Reply. None of its state is replicated: a new leader rebuilds
// the watchers from the next probes.
type service struct {
	group *group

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
	next   class.EventIndex
	expiry timeline.Instant
}

// getReply returns the reply that sendReplies will send to a client.
func (s *service) getReply(to link.Address) *floor.Reply {
	reply := s.replies[to]
	if reply == nil {
		if s.replies == nil {
			s.replies = make(map[link.Address]*floor.Reply)
		}
		reply = &floor.Reply{}
		s.replies[to] = reply
		s.recipients = append(s.recipients, to)
	}
	return reply
}

func (s *service) SendResult(to link.Address, result floor.Result) {
	if s.group.election.isLeader {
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
	if len(s.watchers[id]) > 0 && !slices.Contains(s.changedClasses, id) {
		s.changedClasses = append(s.changedClasses, id)
	}
}

// handleProbe reports whether body was well-formed.
func (s *service) handleProbe(now timeline.Instant, from link.Address, body []byte) bool {
	var probe floor.Probe
	_, isShard := s.group.machine.(*floor.Shard)
	if floor.DecodeBody(body, &probe) != nil || (!isShard && len(probe.Watches) > 0) {
		return false
	}
	if !s.group.election.isLeader {
		return true
	}
	s.getReply(from)
	// Until it has applied an entry of its own term, a leader's state may lack acknowledged events.
	if s.group.appliedTerm == s.group.hardState.GetTerm() {
		for _, watch := range probe.Watches {
			s.addUpdate(watch.Class, s.renewWatcher(now, from, watch))
		}
	}
	return true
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
	renewed.expiry = now.Add(watchLifetime)
	return renewed
}

func (s *service) addUpdate(id class.ID, target *watcher) {
	shard, _ := s.group.machine.(*floor.Shard)
	update := shard.ReadUpdate(id, target.next)
	update.Generation = target.generation
	target.next = update.First + class.EventIndex(len(update.Events))
	reply := s.getReply(target.address)
	reply.Updates = append(reply.Updates, update)
}

func (s *service) discardWatchers() { s.watchers = make(map[class.ID][]*watcher) }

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
			s.addUpdate(id, target)
		}
	}
	g := s.group
	for _, to := range s.recipients {
		reply := s.replies[to]
		reply.Term, reply.IsLeader, reply.HasQuorum = g.hardState.GetTerm(), g.election.isLeader, g.election.hasQuorum(now)
		g.node.mesh.Send(to, floor.EncodeMessage(floor.MessageReply, g.id, reply))
		delete(s.replies, to)
	}
	s.changedClasses, s.recipients = s.changedClasses[:0], s.recipients[:0]
}
