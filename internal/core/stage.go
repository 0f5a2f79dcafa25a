package core

import (
	"math"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stamping"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// InvitationTimeout frees the slot of a student who does not answer.
	InvitationTimeout = 30 * time.Second
	// SpeakerGracePeriod keeps the slot of a speaker who has lost the connection.
	SpeakerGracePeriod = 15 * time.Second
	// returnPeriod lets a student who has left the stage stretch back to the audience delay.
	returnPeriod = 8 * time.Second
	// releaseRetryInterval repeats a release that floor control has not carried out.
	releaseRetryInterval = 2 * time.Second
	// maxFrameAge allows for a cached keyframe.
	maxFrameAge = 5 * time.Second
)

// person is the connection of a teacher or a student.
type person struct {
	*fanout.Subscriber
	// accessUntil is when a student stops receiving from this core.
	accessUntil timeline.Instant
	isSilent    bool
	// headSender and hasHeldEpoch belong to a teacher.
	headSender   stream.LatestSender
	hasHeldEpoch bool
}

// grant is the interval of capture times in which user may publish in slot. It outlives its release,
// because frames from before the release are still arriving.
type grant struct {
	index, invitation class.EventIndex
	slot              class.Slot
	user              class.UserID
	from, until       timeline.ClassTime
}

type slotTimers struct {
	// heardAt is when the slot's holder was last heard from, through either core.
	heardAt, releasedAt timeline.Instant
	limit               publishLimit
}

// updateGrants makes grants agree with the stage, which changed at stamp.
func (h *hostedClass) updateGrants(now timeline.Instant, stamp timeline.ClassTime) {
	for index := range h.grants {
		if g := &h.grants[index]; h.stage[g.slot].Grant != g.index {
			g.until = min(g.until, stamp)
		}
	}
	h.grants = slices.DeleteFunc(h.grants, func(g grant) bool { return g.until < stamp.Add(-maxFrameAge) })
	for slot, holder := range &h.stage {
		if holder.Grant != 0 && h.findGrant(holder.Grant) == nil {
			h.grants = append(h.grants, grant{
				index: holder.Grant, invitation: holder.Invitation, slot: class.Slot(slot), user: holder.User, from: holder.Since,
				until: math.MaxInt64,
			})
			h.slots[slot].heardAt = now
		}
	}
	h.updateAccess(now)
}

func (h *hostedClass) findGrant(index class.EventIndex) *grant {
	if found := slices.IndexFunc(h.grants, func(g grant) bool { return g.index == index }); found >= 0 {
		return &h.grants[found]
	}
	return nil
}

// hasEnded leaves clients time to receive the last event.
func (h *hostedClass) hasEnded(now timeline.Instant) bool {
	return h.endedAt != 0 && now.Sub(h.endedAt) > returnPeriod
}

// updateAccess serves the teacher and the students who hold a slot or are returning from one. Of two
// sessions of one person, or of two teachers between whom the log has yet to decide, only the newer is served.
func (h *hostedClass) updateAccess(now timeline.Instant) {
	h.dismissReplacedTeachers(now)
	for _, p := range h.people {
		isTeacher := p.Identity.Role == link.RoleTeacher
		p.isSilent = p.Session.HasLostUplink(now)
		if slot, isOnStage := h.stage.FindUser(p.Identity.User); isOnStage && !isTeacher {
			p.accessUntil = now.Add(returnPeriod)
			if h.stage[slot].Grant != 0 {
				p.Feed.IsPublisher, p.Feed.OwnGrant = true, h.stage[slot].Grant
			}
			h.slots[slot].heardAt = max(h.slots[slot].heardAt, now.Add(-p.Session.GetSilence(now)))
		}
		// Any student can connect, so only those with access cost a search.
		p.SetSuspended(now, h.hasEnded(now) || !isTeacher && (now >= p.accessUntil || h.isAwaitingMutes(now)) || h.hasNewerSession(p))
	}
}

func (h *hostedClass) hasNewerSession(p *person) bool {
	return slices.ContainsFunc(h.people, func(other *person) bool {
		mine, theirs := &p.Identity, &other.Identity
		isSamePublisher := theirs.Role == mine.Role && (mine.Role == link.RoleTeacher || theirs.User == mine.User)
		return isSamePublisher && theirs.Session > mine.Session && !other.IsDismissed()
	})
}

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

// HandlePublishedFrame implements fanout.Ingest.
func (h *hostedClass) HandlePublishedFrame(now timeline.Instant, subscriber *fanout.Subscriber, frame *wire.Frame) {
	age := h.upstream.Clock.GetClassTime(now).Sub(frame.Capture)
	if !h.upstream.Clock.IsSet() || age < -stamping.MaxCaptureLead || age > maxFrameAge || !h.isPublisher(&subscriber.Identity, frame) {
		h.core.refusedFrames++
		return
	}
	h.isIngesting = true
	h.upstream.Merger.AddFrame(now, frame)
	h.isIngesting = false
}

func (h *hostedClass) isPublisher(identity *link.Identity, frame *wire.Frame) bool {
	if frame.Stream.Slot == class.TeacherSlot {
		return identity.Role == link.RoleTeacher
	}
	g := h.findGrant(frame.Stream.Grant)
	return g != nil && g.user == identity.User && g.slot == frame.Stream.Slot && frame.Stream.Track <= wire.GetVideoTrack(0) &&
		frame.Capture >= g.from && frame.Capture < g.until
}
