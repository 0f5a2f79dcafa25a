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
func (s *Server) DismissChannel(now timeline.Instant, channel *Channel, epoch link.LogEpoch) {
	for _, conn := range slices.Sorted(maps.Keys(s.subscribers)) {
		if subscriber := s.subscribers[conn]; subscriber.channel == channel {
			s.announceRollback(now, subscriber, epoch)
		}
	}
}

// DismissConnection answers the accepted connection conn with wire.DismissalRolledBack alone.
func (s *Server) DismissConnection(now timeline.Instant, conn link.ConnID, identity *link.Identity, epoch link.LogEpoch) {
	channel := NewChannel(&timeline.Clock{}, absentOwner{}, nil)
	s.announceRollback(now, s.AddSubscriber(now, conn, identity, channel), epoch)
}

// announceRollback gives a person a ticket that proves the session and the new epoch to a gateway. It has no certificate, and so
// opens no connection.
func (s *Server) announceRollback(now timeline.Instant, subscriber *Subscriber, epoch link.LogEpoch) {
	notice, identity := wire.Notice{Dismissal: wire.DismissalRolledBack, LogEpoch: epoch}, subscriber.Identity
	if s.Admission.Renew != nil && identity.Role != link.RoleNode {
		identity.Class.LogEpoch = epoch
		clear(identity.Certificate[:])
		if renewals := s.Admission.Renew(&identity); len(renewals) > 0 {
			notice.Ticket = renewals[0].Ticket
		}
	}
	s.sendDismissal(now, subscriber, &notice)
}

// absentOwner is the Owner of a channel without a class.
type absentOwner struct{}

func (absentOwner) HandleRequest(timeline.Instant, *Subscriber, class.Request)           {}
func (absentOwner) HandleSubscription(timeline.Instant, *Subscriber, *wire.Subscription) {}
func (absentOwner) HandleLeave(timeline.Instant, *Subscriber)                            {}
