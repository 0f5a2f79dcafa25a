package fanout

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// periodInterval is the resolution of a attendance.NodePeriod.
const periodInterval = 500 * time.Millisecond

// VisitRecorder records attendance. floorclient.Client documents its methods.
type VisitRecorder interface {
	StartVisit(now timeline.Instant, conn link.ConnID, student *link.Identity, clock *timeline.Clock) bool
	EndVisit(now timeline.Instant, conn link.ConnID, student *link.Identity, heardAt timeline.Instant)
	RequestReport(now timeline.Instant, route link.ClassRoute, clock *timeline.Clock, maxDelay time.Duration)
	RecordPeriod(route link.ClassRoute, clock *timeline.Clock, node link.NodeID, start, end timeline.Instant)
}

// recordChildren tells floor control which relays, cores and gateways take the channel, because they may be unable to.
func (s *Server) recordChildren(now timeline.Instant, channel *Channel) {
	recorder, clock := s.Admission.Visits, channel.clock
	if now < channel.recordAt || recorder == nil || !clock.IsSet() {
		return
	}
	channel.recordAt = now.Add(periodInterval)
	route := channel.replication.Route
	route.Cores = cmp.Or(channel.admissionState.cores, route.Cores)
	recorder.RequestReport(now, route, clock, attendance.VisitCheckpointInterval)
	for _, child := range channel.nodes {
		hasAudience := child.Identity.Role == link.RoleNode || child.Identity.Role == link.RoleModerator && child.audience.ViewerCount > 0
		if hasAudience && child.Feed.IsActive() && !child.Session.HasLostUplink(now) {
			recorder.RecordPeriod(route, clock, child.Identity.Node, max(child.openedAt, now.Add(-2*periodInterval)), now)
		}
	}
}

// EndVisits ends every visit, because the node is about to exit.
func (s *Server) EndVisits(now timeline.Instant) {
	for _, subscriber := range s.subscribers {
		subscriber.setAttending(now, false)
	}
}

// setAttending starts or ends a student's visit. It runs when a subscription changes, never for a datagram.
func (s *Subscriber) setAttending(now timeline.Instant, isAttending bool) {
	recorder := s.channel.admissionState.visits
	switch {
	case isAttending == s.isAttending || recorder == nil || s.Identity.Role != link.RoleStudent:
	case isAttending:
		s.isAttending = recorder.StartVisit(now, s.Session.GetConn(), &s.Identity, s.channel.clock)
		if _, hasSlot := s.channel.GetState(now).Stage.FindUser(s.Identity.User); hasSlot && s.channel.clock.IsSet() {
			// Until floor control knows this session, an earlier one's request can release the slot.
			recorder.RequestReport(now, s.Identity.Class, s.channel.clock, 0)
		}
	default:
		s.isAttending = false
		recorder.EndVisit(now, s.Session.GetConn(), &s.Identity, now.Add(-s.Session.GetSilence(now)))
	}
}
