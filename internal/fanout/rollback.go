package fanout

import (
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// DismissChannel sends wire.DismissalRolledBack to every person and node of channel, which its owner no longer serves.
func (s *Server) DismissChannel(now timeline.Instant, channel *Channel) {
	for _, conn := range slices.Sorted(maps.Keys(s.subscribers)) {
		if subscriber := s.subscribers[conn]; subscriber.channel == channel {
			s.Dismiss(now, subscriber, wire.DismissalRolledBack)
		}
	}
}

// DismissConnection answers the accepted connection conn with wire.DismissalRolledBack alone.
func (s *Server) DismissConnection(now timeline.Instant, conn link.ConnID, identity *link.Identity) {
	channel := NewChannel(&timeline.Clock{}, absentOwner{}, nil)
	s.Dismiss(now, s.AddSubscriber(now, conn, identity, channel), wire.DismissalRolledBack)
}

// absentOwner is the Owner of a channel without a class.
type absentOwner struct{}

func (absentOwner) HandleRequest(timeline.Instant, *Subscriber, class.Request)           {}
func (absentOwner) HandleSubscription(timeline.Instant, *Subscriber, *wire.Subscription) {}
func (absentOwner) HandleLeave(timeline.Instant, *Subscriber)                            {}
