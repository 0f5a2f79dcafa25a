package fanout

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// setCandidates ignores the list at a core, which gets one from a relay that probes it.
func (s *Subscriber) setCandidates(candidates wire.NodeList) {
	if s.channel.ingest != nil {
		return
	}
	if s.Identity.Role != link.RoleNode && len(candidates.Nodes) > wire.MaxNodeListLength {
		s.Session.CountMalformed()
		return
	}
	if s.search == nil {
		s.search, s.channel.searchers = &stream.NodeLists{}, append(s.channel.searchers, s)
	}
	s.search.AddReceived(candidates)
}

func (s *Subscriber) isSearching(now timeline.Instant) bool {
	return s.search.Received.Depth > 0 && s.Session.GetSilence(now) <= stream.SilenceTimeout
}

// GetSearch returns what the subscribers ask for together.
func (c *Channel) GetSearch(now timeline.Instant) (search wire.Search) {
	c.searchers = slices.DeleteFunc(c.searchers, func(subscriber *Subscriber) bool { return subscriber.search == nil })
	for _, subscriber := range c.searchers {
		if list := &subscriber.search.Received; subscriber.isSearching(now) {
			search.Depth = max(search.Depth, list.Depth)
			search.IsDelegated = search.IsDelegated || list.IsDelegated && subscriber.Identity.Role == link.RoleNode
		}
	}
	return search
}

// SendLeads follows Channel.GetSearch. It tells each subscriber of channel which of its candidates satisfy isLead, and sends only changes.
func (s *Server) SendLeads(now timeline.Instant, channel *Channel, isLead func(link.NodeID) bool) {
	var leads []link.NodeID
	for _, subscriber := range channel.searchers {
		if leads = leads[:0]; subscriber.isSearching(now) {
			leads = append(leads, subscriber.search.Received.Nodes...)
			leads = slices.DeleteFunc(leads, func(node link.NodeID) bool { return !isLead(node) })
		}
		if subscriber.search.QueueChange(&subscriber.Session, leads, wire.Search{}) {
			s.Wake(now, subscriber)
		}
	}
}
