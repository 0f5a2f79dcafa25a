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

// GetHopDelay returns the least round trip plus the downlink's queue, which exclude any delay before the parent. isKnown is false
// unless a heartbeat has arrived after since.
func (s *Source) GetHopDelay(since timeline.Instant) (delay time.Duration, isKnown bool) {
	if s.Session == nil || s.heartbeatAt <= since || !s.Session.Path.HasSample() {
		return 0, false
	}
	return s.Session.Path.GetMinRoundTripTime() + s.downlink.queueDelay, true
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
	observation.RoundTripTime = s.Session.Path.GetRoundTripTime()
	if !s.policy.IsProvisioned {
		observation.QueueDelay = s.downlink.queueDelay + s.Session.Path.GetMeasuredQueueDelay() + s.Session.Path.GetInitialQueueDelay(now)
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
