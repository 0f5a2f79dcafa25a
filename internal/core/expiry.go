package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// InvitationTimeout frees the slot of a student who does not answer.
	InvitationTimeout = 30 * time.Second
	// SpeakerGracePeriod keeps the slot of a speaker who has lost the connection.
	SpeakerGracePeriod = 15 * time.Second
	// releaseRetryInterval repeats a release that floor control has not carried out.
	releaseRetryInterval = 2 * time.Second
	// heardLifetime is how long a core reports a speaker after a datagram. It spans several probes of floor control.
	heardLifetime = 500 * time.Millisecond
	// maxCheckInterval is exceeded only by a pause of the process, after which its view of the class is out of date.
	maxCheckInterval = time.Second
)

// speakerReports is what a core exchanges with the others about the speakers whom they hear.
type speakerReports struct {
	// reportedSlots comes from floor control, and peerSlots, by rank, from the peers that do not reach it.
	reportedSlots wire.SlotSet
	peerSlots     [link.MaxCoreCount]wire.SlotSet
	// unreportedSlots goes to the peers.
	unreportedSlots wire.SlotSet
	checkedAt       timeline.Instant
}

func (h *hostedClass) recordPeerSlots(node link.NodeID, slots wire.SlotSet) {
	if rank := slices.Index(h.route.Cores[:], node); rank >= 0 {
		h.speakers.peerSlots[rank] = slots
	}
}

// exchangeHeardSlots reports the speakers whom this core hears, and returns those whom any core does.
func (h *hostedClass) exchangeHeardSlots(now timeline.Instant) (heard wire.SlotSet) {
	for slot := class.Slot(1); slot < class.SlotCount; slot++ {
		if h.stage[slot].Grant != 0 && now.Sub(h.slots[slot].heardAt) < heardLifetime {
			heard |= 1 << slot
		}
	}
	h.speakers.unreportedSlots = 0
	if h.core.floor.HasLostQuorum(now, h.route) && !h.isCutOffFromQuorum(now) {
		h.speakers.unreportedSlots = heard
	}
	for _, p := range h.peers {
		if rank := slices.Index(h.route.Cores[:], p.GetTarget().Node); rank >= 0 && p.isAlive(now) {
			heard |= h.speakers.peerSlots[rank]
		}
	}
	h.core.floor.ReportHeardSlots(h.route.ID, heard)
	return heard | h.speakers.reportedSlots
}

// releaseAbandonedSlots asks floor control to free expired invitations and the slots of lost speakers. Every core with a quorum does so.
func (h *hostedClass) releaseAbandonedSlots(now timeline.Instant, classNow timeline.ClassTime) {
	elapsed := now.Sub(h.speakers.checkedAt)
	h.speakers.checkedAt = now
	if elapsed > maxCheckInterval || !h.core.floor.HasQuorum(now, h.route.ID) {
		h.withoutQuorumAt, elapsed = now, 0
	}
	h.releaseUnmoderatedSlots(now, elapsed)
	heard := h.exchangeHeardSlots(now)
	for slot := class.Slot(1); slot < class.SlotCount; slot++ {
		holder, timers := &h.stage[slot], &h.slots[slot]
		// A speaker may be with the teacher at a core that is cut off. TeacherGracePeriod then frees the slot.
		mayBeWithTeacher := holder.Invitation < h.absence.epoch && !h.hasEveryPeer(now)
		timers.silence += elapsed
		if heard&(1<<slot) != 0 || mayBeWithTeacher {
			timers.silence = 0
		}
		switch {
		case now.Sub(h.withoutQuorumAt) <= releaseRetryInterval:
			// An acceptance or a report that has waited for a quorum gets time to arrive.
		case timers.invitedAt != 0 && now.Sub(timers.invitedAt) <= InvitationTimeout && holder.Grant == 0:
		case holder.Grant == 0 && classNow.Sub(holder.Since) > InvitationTimeout:
			h.requestRelease(now, slot, class.ReleaseExpired)
		case holder.Grant != 0 && timers.silence+heardLifetime > SpeakerGracePeriod:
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
	command := h.newCommand(&class.Request{Kind: class.RequestRelease, Sequence: uint32(fence), Slot: slot, Fence: fence, Reason: reason})
	if h.core.floor.SendTimeout(now, &command) {
		timers.releasedAt = now
	}
}

func (h *hostedClass) newCommand(request *class.Request) floor.Command {
	return floor.NewCommand(&link.Identity{Class: h.route, Role: link.RoleNode, Node: h.core.config.Self}, request)
}
