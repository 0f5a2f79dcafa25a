package stream

import (
	"time"

	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// A person's connection has a window: the data in flight is limited to what the sender has sent in one round trip plus windowMargin.
// The limit thus follows the rate, and needs no estimate of the capacity. While the window is full, only new audio, messages and
// at first events leave, and no packet times out, because a radio link that stalls queues its packets and delivers them later.
// journal/decisions/congestion-control.md has the measurements.
const (
	// windowMargin is the queueing delay from which the window is full.
	windowMargin = 120 * time.Millisecond
	// maxWindowRoundTrip bounds the window's round trip, whose minimum includes any queue that has stood for several seconds.
	maxWindowRoundTrip = 200 * time.Millisecond

	// A link counts as stalling while it has recently queued packets for minStallDelay longer than the sender predicted. A lossy link
	// needs minLossyStallDelay, because its window also fills in every burst of loss, which is when it needs its repairs most.
	minStallDelay, minLossyStallDelay = 200 * time.Millisecond, 600 * time.Millisecond
	// On a stalling link, a silence of stallTimeoutFactor times the longest recent queue is not yet a failure of the peer.
	stallTimeoutFactor = 5

	// The estimate of a stalling link is mostly that of its last stall, so an open window overrules it. Each flush may then send
	// windowBurstSize bytes, and the lowest layer continues down to an estimate of minWindowVideoCapacity. Video also stays within
	// the estimator's byte window, because a link that has just passed one packet may not pass a second.
	windowBurstSize        = 4000
	minWindowVideoCapacity = 130 * congestion.Kbps
)

// isStall reports whether peak, the longest recent queue on a link, shows that the link stalls.
func isStall(peak time.Duration, isLossy bool) bool {
	return peak > minLossyStallDelay || peak > minStallDelay && !isLossy
}

// isLinkStalling reports whether the link to the peer has recently stalled.
func (s *Session) isLinkStalling(now timeline.Instant) bool {
	return !s.Policy.IsProvisioned && isStall(s.Path.PeakQueue.GetDelay(now), s.IsLossy())
}

// isPacedByWindow reports whether the window overrules the estimate. It does not on stage, which has no time for the
// queue of a full window, nor at a shared bottleneck.
func (s *Session) isPacedByWindow(now timeline.Instant) bool {
	return s.isLinkStalling(now) && !s.Policy.IsUrgent && !s.Path.IsShared()
}

// hasWindow reports whether an overdue acknowledgement suggests a queue that the sender's repairs and video would lengthen.
func (s *Session) hasWindow(now timeline.Instant) bool {
	switch {
	case s.Policy.IsProvisioned || !s.Path.HasSample():
		return false
	case s.Policy.IsPeerWaiting || s.HasMinimalService():
		// A full relay sends too few packets to fill a queue.
		return false
	case s.isLinkStalling(now):
		return true
	case s.Policy.IsPublisher || s.audioRate.rate == 0 && s.blocks.End() == 0:
		// A publisher's late video would freeze the picture of every viewer, and messages alone fill no queue.
		return false
	default:
		// On a lossy link, a burst of loss is more likely.
		return !s.IsLossy() || s.Path.GetMeasuredQueueDelay() > minStallDelay
	}
}

// getOverdueTime returns for how long the acknowledgement of the oldest packet in flight has been overdue, or 0 without a window.
func (s *Session) getOverdueTime(now timeline.Instant) time.Duration {
	s.unackedFrom = s.sent.ClampIndex(s.unackedFrom)
	for s.unackedFrom != s.sent.End() && !s.sent.At(s.unackedFrom).elicitsAck() {
		s.unackedFrom++
	}
	if s.unackedFrom == s.sent.End() || !s.hasWindow(now) {
		return 0
	}
	packet := s.sent.At(s.unackedFrom)
	overdue := now.Sub(packet.SentAt) - min(s.Path.GetMinRoundTripTime(), maxWindowRoundTrip)
	if !packet.hasImmediateAck {
		overdue -= wire.LazyAckDelay
	}
	return overdue
}

// updateWindow starts a flush, and reports whether the window is full.
func (s *Session) updateWindow(now timeline.Instant) (isFull bool) {
	overdue := s.getOverdueTime(now)
	if (overdue > 0 || s.isLinkStalling(now)) && s.hasPendingData() {
		s.requestImmediateAcks(now)
	}
	if overdue <= windowMargin {
		return false
	}
	// If every packet in flight is lost, only the acknowledgement of a new one opens the window. The pings back off as the wait grows.
	s.pingSize = min(s.pingSize, 1)
	if s.hasPendingData() && now.Sub(s.elicitedAt) > min(overdue/2, pingInterval) {
		s.QueuePing(0)
	}
	return true
}

// GetSilenceTimeout returns the time without a datagram after which a parent gives up the connection.
func (s *Session) GetSilenceTimeout(now timeline.Instant) time.Duration {
	if s.isLinkStalling(now) {
		return SilenceTimeout + stallTimeoutFactor*s.Path.PeakQueue.GetDelay(now)
	}
	return SilenceTimeout
}

// GetStallDelay returns the longest recent queue of a person's downlink, or 0 if that link does not stall.
func (u *Upstream) GetStallDelay(now timeline.Instant) time.Duration {
	if peak := u.peakQueue.GetDelay(now); isStall(peak, u.lossRate > CleanLossRate) {
		return peak
	}
	return 0
}

// GetStallTimeout returns the silence of a parent that a stall of the person's own link can explain. A standby or a new
// connection would share that link, and their handshakes and audio would only lengthen its queue.
func (u *Upstream) GetStallTimeout(now timeline.Instant) time.Duration {
	return stallTimeoutFactor * u.GetStallDelay(now)
}

// CanStartVideo reports whether a viewer's link has room for a first keyframe, which otherwise delays the audio by most of a second.
// The bound of a shared bottleneck is no such limit, because that link passes each packet quickly.
func (s *Session) CanStartVideo(now timeline.Instant) bool {
	return s.Path.GetLinkCapacity(now) >= MinVideoCapacity || s.Path.IsAtSharedBound() || s.getWindowVideoRate(now) > 0
}

// getWindowVideoRate returns the budget that video has whatever the estimate.
func (s *Session) getWindowVideoRate(now timeline.Instant) congestion.Rate {
	if s.isPacedByWindow(now) && s.Path.GetLinkCapacity(now) > minWindowVideoCapacity {
		return congestion.MinVideoBudget
	}
	return 0
}

// getStandbyPingDeadline returns when an idle source is pinged because the primary is silent on a link that stalls. An answer proves
// that the link works, and so starts the failover long before GetStallTimeout. The pings back off as the silence lasts.
func (s *Source) getStandbyPingDeadline(now timeline.Instant) timeline.Instant {
	if s.demand.Active || s.upstream.GetStallDelay(now) == 0 {
		return timeline.Never
	}
	primary := s.upstream.getPrimarySession()
	if primary == nil || primary.GetSilence(now) < activeOverdueSilence {
		return timeline.Never
	}
	return s.pingedAt.Add(primary.GetSilence(now) / 2)
}
