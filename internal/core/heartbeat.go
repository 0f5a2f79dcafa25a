package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// pushPeriod outlasts nearly all bursts of loss.
	pushPeriod = 600 * time.Millisecond
	// pushBackoffDivisor keeps the full rate for the first 100 ms.
	pushBackoffDivisor = 5
	// inputTimeout is three missed heartbeats.
	inputTimeout = 3 * wire.HeartbeatInterval
)

// pathSummary holds what changes only with a fault or a move of the teacher.
type pathSummary struct {
	teacherCore   link.NodeID
	epoch         class.EventIndex
	hasQuorum     bool
	reach         wire.Reach
	livePeerCount int

	refusesPromotions bool
}

// pathState is what a core's heartbeats say about its paths to the teacher, the other nodes and floor control.
type pathState struct {
	// summary is that of the last heartbeat. It changed at changedAt, and idle people get their next heartbeat at pushAt.
	summary           pathSummary
	changedAt, pushAt timeline.Instant
	// frameTime is the newest capture time of the teacher's frames, and teacherTime the newest time from the
	// teacher that a heartbeat has covered.
	frameTime, teacherTime timeline.ClassTime
	// completeAt is the last time at which this core missed nothing of the teacher.
	completeAt timeline.ClassTime
}

// recordFrame receives every merged frame.
func (s *pathState) recordFrame(frame *wire.Frame) {
	if frame.Stream.Slot == class.TeacherSlot {
		s.frameTime = max(s.frameTime, frame.Capture)
	}
}

func (h *hostedClass) sendHeartbeat(now timeline.Instant, classNow timeline.ClassTime) {
	h.updateCompleteness(now, classNow)
	h.updatePeerLinks(now)
	if h.hasLostInput(now) {
		return
	}
	summary := pathSummary{teacherCore: h.getTeacherCore(now), epoch: h.getEpoch(), hasQuorum: h.core.floor.ReachesQuorum(now, h.route)}
	summary.livePeerCount = h.countPeers(now, inputTimeout)
	summary.reach = h.getReach(now, classNow)
	summary.refusesPromotions = !h.core.floor.AcceptsPromotions(now, h.route)
	h.hasSeenTeacher = h.hasSeenTeacher || summary.teacherCore != 0
	heartbeat := wire.Heartbeat{
		Time: classNow, EventIndex: h.channel.GetEventIndexAt(classNow), HandCount: h.handCount,
		TeacherAge: classNow.Sub(h.path.completeAt), TeacherCore: summary.teacherCore, Epoch: summary.epoch,
		HasQuorum: summary.hasQuorum, Reach: summary.reach, HasChildren: h.subscriberCount > 0, Watermark: h.stamping.Stamps.Watermark,
		MissesCore: summary.livePeerCount < len(h.peers), RefusesPromotions: summary.refusesPromotions,
		LacksRelays: h.upstream.Attestations[wire.AttestationCores].Version > 0 && !h.channel.HasLiveRelay(now),
	}
	heartbeat.LosesPackets, heartbeat.SplitsStage = h.upstream.LosesPacketsFromEveryParent(now), h.splitsStage()
	if p := h.findTeacherPeer(now); p != nil {
		heartbeat.DelaysVideo = p.GetHeartbeat().DelaysVideo
	}
	if heartbeat.MissesCore {
		h.describeTeacher(now, &heartbeat)
	}
	h.channel.SetHeartbeat(&heartbeat)
	h.channel.ConfirmExclusions(now, &heartbeat)
	h.pushChange(now, summary)
}

// updateCompleteness counts a frame's arrival and not its capture, so that a teacher's long uplink looks no staler.
// A slow link from a peer does.
func (h *hostedClass) updateCompleteness(now timeline.Instant, classNow timeline.ClassTime) {
	s := &h.path
	teacherTime, hasTeacher := s.frameTime, h.findTeacher() != nil
	if hasTeacher {
		// A watermark shows that a teacher without media is there. It also reaches the cores that its audio does not.
		teacherTime = max(teacherTime, h.stamping.teacherTime)
	}
	if teacherTime > s.teacherTime {
		s.teacherTime, s.completeAt = teacherTime, classNow
		if !hasTeacher {
			s.completeAt = min(classNow, teacherTime.Add(wire.TransitAllowance))
		}
	}
	// A peer passes on all of the teacher's audio that it gets.
	oldestHeardAt := classNow
	for index := range h.peers {
		if p := &h.peers[index]; p.IsDelivering(now, stream.MaxAudioAge) {
			s.completeAt = max(s.completeAt, min(p.GetHeartbeat().Time.Add(-p.GetHeartbeat().TeacherAge), classNow))
			oldestHeardAt = min(oldestHeardAt, classNow.Add(-p.GetHeartbeatAge(now)), p.GetHeartbeat().Time.Add(wire.TransitAllowance))
		} else {
			oldestHeardAt = 0
		}
	}
	s.completeAt = max(s.completeAt, oldestHeardAt)
}

// getTeacherCore returns wire.Heartbeat.TeacherCore.
func (h *hostedClass) getTeacherCore(now timeline.Instant) link.NodeID {
	if h.findTeacher() != nil {
		return h.core.config.Self
	}
	if p := h.findTeacherPeer(now); p != nil && p.IsDelivering(now, inputTimeout) {
		return p.GetTarget().Node
	}
	return 0
}

// describeTeacher sets the fields of heartbeat that describe the teacher's newest session, at this core or at a peer.
func (h *hostedClass) describeTeacher(now timeline.Instant, heartbeat *wire.Heartbeat) {
	if p := h.findTeacherPeer(now); p != nil {
		heartbeat.TeacherSession, heartbeat.AwaitsEpoch = p.GetHeartbeat().TeacherSession, p.GetHeartbeat().AwaitsEpoch
	}
	for _, teacher := range h.teachers {
		if session := teacher.Identity.Session; teacher.carriesMedia() && session > heartbeat.TeacherSession {
			heartbeat.TeacherSession, heartbeat.AwaitsEpoch = session, !teacher.hasHeldEpoch
		}
	}
}

// getReach relies on a peer withholding its heartbeats from a core that it does not hear. A peer whose heartbeats take
// longer than wire.TransitAllowance does not count, because the publishers' own copies of their audio arrive sooner.
func (h *hostedClass) getReach(now timeline.Instant, classNow timeline.ClassTime) wire.Reach {
	isTimely := func(p peer) bool {
		return p.IsDelivering(now, inputTimeout) && classNow.Sub(p.GetHeartbeat().Time) <= wire.TransitAllowance
	}
	switch {
	case slices.ContainsFunc(h.peers, isTimely):
		return wire.ReachCores
	case h.channel.HasLiveNode(now):
		return wire.ReachRelays
	default:
		return wire.ReachNone
	}
}

// countPeers returns the number of peers whose heartbeat is at most maxAge old.
func (h *hostedClass) countPeers(now timeline.Instant, maxAge time.Duration) (count int) {
	for index := range h.peers {
		if h.peers[index].IsDelivering(now, maxAge) {
			count++
		}
	}
	return count
}

// pushChange sends heartbeats to the idle people too, for pushPeriod after a change. They can then compare
// their cores without asking, and so tell a failure from a burst of loss.
func (h *hostedClass) pushChange(now timeline.Instant, summary pathSummary) {
	if summary != h.path.summary {
		h.path.summary, h.path.pushAt, h.path.changedAt = summary, now, now
	}
	age := now.Sub(h.path.changedAt)
	if now < h.path.pushAt || age >= pushPeriod {
		return
	}
	// At the full rate, two idle cores would take a quarter of a narrow link for the whole failover.
	h.path.pushAt = now.Add(min(age/pushBackoffDivisor, inputTimeout))
	for _, p := range h.people {
		if !p.IsSuspended() {
			h.core.server.PushHeartbeat(now, p.Subscriber)
		}
	}
}

// hasLostInput reports whether every peer and child has just gone silent, as after a partition of the
// inbound direction. The core then sends no heartbeats, so that its children leave before they miss frames.
func (h *hostedClass) hasLostInput(now timeline.Instant) bool {
	return h.countPeers(now, stream.MaxAudioAge) > 0 && h.countPeers(now, inputTimeout) == 0 && !h.channel.HasHeardChild(now, inputTimeout)
}
