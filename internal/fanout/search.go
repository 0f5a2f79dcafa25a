package fanout

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func (s *Subscriber) setCandidates(candidates wire.NodeList) {
	if s.search == nil {
		s.search, s.channel.searchers = &stream.NodeLists{}, append(s.channel.searchers, s)
	}
	s.search.AddReceived(candidates)
}

// SendLeads tells each subscriber of channel that searches for the teacher which of its candidates satisfy isLead. It sends only changes.
// isAsked reports whether any subscriber has listed a candidate.
func (s *Server) SendLeads(now timeline.Instant, channel *Channel, isLead func(timeline.Instant, link.NodeID) bool) (isAsked bool) {
	channel.searchers = slices.DeleteFunc(channel.searchers, func(subscriber *Subscriber) bool { return subscriber.search == nil })
	var leads []link.NodeID
	for _, subscriber := range channel.searchers {
		if subscriber.Session.GetSilence(now) > stream.SilenceTimeout {
			continue
		}
		leads = append(leads[:0], subscriber.search.Received.Nodes...)
		isAsked = isAsked || len(leads) > 0
		leads = slices.DeleteFunc(leads, func(node link.NodeID) bool { return !isLead(now, node) })
		if subscriber.search.QueueChange(&subscriber.Session, leads) {
			s.Wake(now, subscriber)
		}
	}
	return isAsked
}
