package fanout

import (
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// VisitRecorder records attendance. floorclient.Client documents its methods.
type VisitRecorder interface {
	StartVisit(now timeline.Instant, conn link.ConnID, student *link.Identity, clock *timeline.Clock) bool
	EndVisit(now timeline.Instant, conn link.ConnID, student *link.Identity, heardAt timeline.Instant)
}

// setAttending starts or ends a student's visit. It runs when a subscription changes, never for a datagram.
func (s *Subscriber) setAttending(now timeline.Instant, isAttending bool) {
	recorder := s.channel.admissionState.visits
	switch {
	case isAttending == s.isAttending || recorder == nil || s.Identity.Role != link.RoleStudent:
	case isAttending:
		s.isAttending = recorder.StartVisit(now, s.Session.GetConn(), &s.Identity, s.channel.clock)
	default:
		s.isAttending = false
		recorder.EndVisit(now, s.Session.GetConn(), &s.Identity, now.Add(-s.Session.GetSilence(now)))
	}
}
