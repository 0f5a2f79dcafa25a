package core

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// InvitationTimeout frees the slot of a student who does not answer.
	InvitationTimeout = 30 * time.Second
	// SpeakerGracePeriod keeps the slot of a speaker who has lost the connection.
	SpeakerGracePeriod = 15 * time.Second
	// releaseRetryInterval repeats a release that floor control has not carried out.
	releaseRetryInterval = 2 * time.Second
)

// releaseAbandonedSlots asks floor control to free expired invitations and the slots of lost speakers.
func (h *hostedClass) releaseAbandonedSlots(now timeline.Instant, classNow timeline.ClassTime) {
	if !h.core.floor.HasQuorum(now, h.route.ID) {
		h.withoutQuorumAt = now
	}
	h.releaseUnmoderatedSlots(now)
	if h.findTeacher() == nil && (h.rank > 0 || !h.hasEveryPeer(now) || h.findTeacherPeer(now) != nil) {
		// A core that is cut off from the others cannot tell who is still speaking.
		return
	}
	// An acceptance that has waited for a quorum gets time to arrive.
	canExpire := now.Sub(h.withoutQuorumAt) > releaseRetryInterval
	for slot := class.Slot(1); slot < class.SlotCount; slot++ {
		if holder := &h.stage[slot]; holder.Grant == 0 && canExpire && classNow.Sub(holder.Since) > InvitationTimeout {
			h.requestRelease(now, slot, class.ReleaseExpired)
		} else if holder.Grant != 0 && now.Sub(h.slots[slot].heardAt) > SpeakerGracePeriod {
			h.requestRelease(now, slot, class.ReleaseDisconnected)
		}
	}
}

// requestRelease asks floor control to free slot, unless it is free or that was asked recently.
func (h *hostedClass) requestRelease(now timeline.Instant, slot class.Slot, reason class.ReleaseReason) {
	fence, timers := h.stage[slot].GetFence(), &h.slots[slot]
	if fence == 0 || timers.releasedAt != 0 && now.Sub(timers.releasedAt) < releaseRetryInterval {
		return
	}
	timers.releasedAt = now
	request := class.Request{Kind: class.RequestRelease, Sequence: uint32(fence), Slot: slot, Fence: fence, Reason: reason}
	h.core.floor.Submit(now, 0, &link.Identity{Class: h.route, Role: link.RoleNode, Node: h.core.config.Self}, request)
}
