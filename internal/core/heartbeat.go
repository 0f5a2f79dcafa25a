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

// announcePeriod outlasts nearly all bursts of loss.
const announcePeriod = 600 * time.Millisecond

// inputTimeout is three missed heartbeats.
const inputTimeout = 3 * wire.HeartbeatInterval

// pathState is what a core's heartbeats say about its paths to the teacher and to the other nodes.
type pathState struct {
	// connectedAt is when another node was last in contact.
	connectedAt timeline.Instant
	// teacherCore is that of the last heartbeat. Idle people get heartbeats until announceUntil.
	teacherCore   link.NodeID
	announceUntil timeline.Instant
	// teacherTime is the newest capture time of the teacher's frames.
	teacherTime timeline.ClassTime
}

// recordFrame receives every merged frame.
func (s *pathState) recordFrame(frame *wire.Frame) {
	if frame.Stream.Slot == class.TeacherSlot {
		s.teacherTime = max(s.teacherTime, frame.Capture)
	}
}

func (h *hostedClass) sendHeartbeat(now timeline.Instant, classNow timeline.ClassTime) {
	h.updateIsolation(now)
	if h.hasLostInput(now) {
		return
	}
	h.announceLostPeer(now, h.getTeacherCore(now))
	h.channel.SetHeartbeat(&wire.Heartbeat{
		Time: classNow, EventIndex: h.channel.GetEventIndexAt(classNow), HandCount: h.handCount, UplinkDelay: h.getUplinkDelay(now),
		TeacherCore: h.path.teacherCore, HasChildren: h.subscriberCount > 0,
	})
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

// announceLostPeer sends heartbeats to the idle people too, for announcePeriod after a peer has lost the
// teacher or has failed. Those who depend on that peer can then tell its failure from a burst of loss.
func (h *hostedClass) announceLostPeer(now timeline.Instant, teacherCore link.NodeID) {
	if previous := h.path.teacherCore; teacherCore != previous && previous != 0 && previous != h.core.config.Self {
		h.path.announceUntil = now.Add(announcePeriod)
	}
	h.path.teacherCore, h.hasSeenTeacher = teacherCore, h.hasSeenTeacher || teacherCore != 0
	for index := 0; now < h.path.announceUntil && index < len(h.people); index++ {
		if p := h.people[index]; !p.IsSuspended() {
			h.core.server.PushHeartbeat(now, p.Subscriber)
		}
	}
}

// hasLostInput reports whether every peer and child has just gone silent, as after a partition of the
// inbound direction. The core then sends no heartbeats, so that its children leave before they miss frames.
func (h *hostedClass) hasLostInput(now timeline.Instant) bool {
	hadPeer := slices.ContainsFunc(h.peers, func(p peer) bool { return p.IsDelivering(now, stream.MaxAudioAge) })
	return hadPeer && !slices.ContainsFunc(h.peers, func(p peer) bool { return p.IsDelivering(now, inputTimeout) }) && !h.channel.HasHeardChild(now, inputTimeout)
}

// updateIsolation makes publishers leave a core that still reaches them, but no other node.
func (h *hostedClass) updateIsolation(now timeline.Instant) {
	if len(h.peers) == 0 || h.channel.HasLiveNode(now) {
		h.path.connectedAt = now
	}
	h.channel.IsIsolated = now.Sub(max(h.path.connectedAt, h.createdAt.Add(clockAdoptionTimeout))) > peerTimeout
}
