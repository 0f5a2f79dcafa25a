package stream

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/selection"
	"zuhra.academy/classroom/internal/timeline"
)

// transitMeter measures the queue before a child. The parent's acknowledgements are exact but rare, so its
// heartbeats, whose transit includes the path from the core, supply the changes between them.
type transitMeter struct {
	// transit is that of the newest heartbeat, or 0. It includes the offset of the class clock.
	transit, queueDelay time.Duration
}

func (m *transitMeter) addHeartbeat(now timeline.Instant, sentAt timeline.ClassTime) {
	transit := timeline.ClassTime(now).Sub(sentAt)
	m.transit, m.queueDelay = transit, max(m.queueDelay+transit-cmp.Or(m.transit, transit), 0)
}

// GetSource returns the source of a parent that was dialed with Upstream.AddSource, or nil if parent is nil.
func GetSource(parent *selection.Parent) *Source {
	if parent == nil {
		return nil
	}
	return parent.Connection.(*Source)
}

// Observe implements selection.Connection.
func (s *Source) Observe(now timeline.Instant) selection.Observation {
	observation := selection.Observation{
		IsOpen: s.Session != nil, IsResponsive: s.IsResponsive(now), IsReleased: s.isReleased(now), State: s.parentState,
		Heartbeat: &s.heartbeat, HeartbeatAt: s.heartbeatAt, RepeatedAt: s.repeatedAt,
	}
	if s.Session == nil {
		observation.IsAnswered = s.conn != 0 && s.upstream.host.Network.IsAnswered(s.conn)
		return observation
	}
	observation.RoundTripTime, observation.IsLossy = s.Session.Path.GetRoundTripTime(), s.Session.IsLossy()
	if !s.policy.IsProvisioned {
		observation.QueueDelay = s.downlink.queueDelay + s.Session.Path.GetMeasuredQueueDelay() + s.Session.Path.GetInitialQueueDelay(now)
		if age := now.Sub(s.heartbeatAt); s.expectsMedia() && age < s.upstream.GetStallTimeout(now) {
			// The next heartbeat is most likely waiting in a stalled link.
			observation.QueueDelay = max(observation.QueueDelay, age)
		}
	}
	if s.expectsMedia() {
		observation.ActiveSince = s.activeSince
	}
	return observation
}

// Close implements selection.Connection.
func (s *Source) Close() { s.upstream.RemoveSource(s) }

// isReleased reports whether the parent knows that the subscription is inactive, cannot be told, or sends on a link
// with room to spare. The transport's alert is not repeated until acknowledged, so closing alone may leave it sending.
func (s *Source) isReleased(now timeline.Instant) bool {
	return s.policy.IsProvisioned || !s.IsResponsive(now) || !s.subscription.Active && s.Session.GetQueueLength(MessageQueue) == 0
}

// IsAckDue reports whether a Flush at now sends an acknowledgement in any case.
func (s *Session) IsAckDue(now timeline.Instant) bool {
	return s.acknowledger.dueAt != 0 && now >= s.acknowledger.dueAt
}

// minNodeLossRate is far above the loss of a healthy link between nodes, and low enough to be measured within seconds.
const minNodeLossRate = 0.06

// LosesPacketsFromEveryParent reports whether the connection to each active parent loses packets. The cause is then most
// likely this node's own machine, and its children lose packets too.
func (u *Upstream) LosesPacketsFromEveryParent(now timeline.Instant) (isLosing bool) {
	for _, source := range u.sources {
		if source.Session == nil || !source.IsDelivering(now, MaxAudioAge) {
			continue
		}
		if source.policy.IsInProcess {
			return source.heartbeat.LosesPackets
		}
		if isLosing = source.Session.GetReceiveLoss().GetRate() >= minNodeLossRate; !isLosing {
			break
		}
	}
	return isLosing
}

// Probe pings the parent once in each interval, and reports whether it has answered one of the last two. A parent that does not hear
// this child can still be sending, so only an acknowledgement counts, or a heartbeat, which it would withhold.
func (s *Source) Probe(now timeline.Instant, interval time.Duration) (isAnswering bool) {
	if s.Session == nil {
		return false
	}
	answeredAt := max(s.Session.ackedAt, s.heartbeatAt, s.activeSince)
	if now.Sub(max(s.pingedAt, s.heartbeatAt)) >= interval {
		s.Session.QueuePing(0)
		s.pingedAt, s.needsFlush = now, true
	}
	return now.Sub(answeredAt) <= 2*interval+s.Session.Path.GetRoundTripTime()+interval/2
}
