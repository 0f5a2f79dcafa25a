package participant

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant/playout"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// catchUpTimeout bounds the wait for the stage delay, on a link that cannot reach it.
	catchUpTimeout = 5 * time.Second
	// returnTimeout bounds the time on the core after a release. The core stops serving soon after it.
	returnTimeout = 4300 * time.Millisecond
	// targetMargin is how close to its new delay playout must be before a grant is requested, or a relay takes over.
	targetMargin = 60 * time.Millisecond
	// acceptRetryInterval repeats an acceptance that floor control refused for want of a quorum.
	acceptRetryInterval = 500 * time.Millisecond
)

// role is where a student's media belongs. It leads the Phase, which follows playout and the person's consent.
type role uint8

const (
	roleAudience role = iota
	// roleStage lasts from the arrival of an invitation until playout reaches the release.
	roleStage
	// roleReturning stays on the core until playout can depend on a relay again.
	roleReturning
)

// handoff tracks a student's slot. It acts on events as they arrive, ahead of playout, so that the
// connections to the cores open while the invitation is still in the buffer.
type handoff struct {
	stage class.Stage
	// slot is the student's slot and holder its state, or both are zero. They changed at changedAt.
	slot      class.Slot
	holder    class.SlotState
	changedAt timeline.Instant
	role      role
	// releaseStamp is the stamp of the last release. Playout keeps the stage delay until it.
	releaseStamp timeline.ClassTime

	// consentedInvitation is the invitation that the person accepted. acceptSequence is the
	// RequestAccept for it that was not refused, or 0.
	consentedInvitation class.EventIndex
	acceptSequence      uint32
	acceptAt            timeline.Instant
	// reportedInvitation is the invitation that the last reported phase refers to.
	reportedInvitation class.EventIndex
}

func (h *handoff) hasSlot() bool { return h.slot != class.TeacherSlot }

// hasConsent is false for a speaker who has rejoined, because consent belongs to one session.
func (h *handoff) hasConsent() bool { return h.consentedInvitation == h.holder.Invitation }

// findSlot updates the student's slot after a change of the stage at stamp.
func (h *handoff) findSlot(now timeline.Instant, identity *link.Identity, stamp timeline.ClassTime) {
	slot, hasSlot := h.stage.FindUser(identity.User)
	if !hasSlot || identity.Role != link.RoleStudent {
		slot = class.TeacherSlot
	}
	if holder := h.stage[slot]; holder != h.holder {
		h.role = roleStage
		if slot == class.TeacherSlot {
			h.releaseStamp = stamp
		}
		if holder.Invitation != h.holder.Invitation {
			h.acceptSequence = 0
		}
		h.slot, h.holder, h.changedAt = slot, holder, now
	}
}

func (h *handoff) handleAnswer(now timeline.Instant, answer *class.Answer) {
	if answer.Sequence == h.acceptSequence && answer.Outcome == class.OutcomeRefused {
		h.acceptSequence, h.acceptAt = 0, now.Add(acceptRetryInterval)
	}
}

// Accept gives the person's consent to the invitation of PhaseInvited, and has no effect in another phase. The participant asks for the
// grant once it plays at the stage's delay.
func (p *Participant) Accept(timeline.Instant) {
	if p.phase == PhaseInvited {
		p.handoff.consentedInvitation = p.handoff.reportedInvitation
	}
}

func (p *Participant) needsCores() bool { return p.isTeacher() || p.handoff.role != roleAudience }

// updateRole makes the transitions that playout causes. findSlot makes the one to roleStage.
func (p *Participant) updateRole(now timeline.Instant, goal playout.Goal) {
	switch h := &p.handoff; h.role {
	case roleStage:
		if !h.hasSlot() && p.player.GetPosition() >= h.releaseStamp {
			h.role = roleReturning
		}
	case roleReturning:
		if !p.routes.isOnCore() || p.getDelay(now) > goal.Target-targetMargin || now.Sub(h.changedAt) > returnTimeout {
			h.role = roleAudience
		}
	case roleAudience:
	}
}

func (p *Participant) updatePhase(now timeline.Instant, goal playout.Goal) {
	p.updateRole(now, goal)
	h := &p.handoff
	phase := PhaseAudience
	switch {
	case p.player.HasEnded() || p.dismissal != 0:
		phase = PhaseEnded
	case p.player.GetPosition() == 0:
		phase = PhaseConnecting
	case p.isTeacher() || h.holder.Grant != 0 && h.hasConsent() && (p.phase == PhaseOnStage || p.routes.isOnCore()):
		phase = PhaseOnStage
	case h.hasSlot():
		phase = PhaseInvited
		p.probeUplink(now)
		p.requestGrantIfReady(now, goal)
	case h.role != roleAudience || p.routes.isOnCore():
		phase = PhaseReturning
	}
	// A release and a new invitation can arrive together. The new one needs its own consent, so the
	// output must see the old one end.
	if phase == PhaseInvited && p.phase == PhaseInvited && h.reportedInvitation != h.holder.Invitation {
		p.setPhase(now, PhaseReturning)
	}
	h.reportedInvitation = h.holder.Invitation
	p.setPhase(now, phase)
}

func (p *Participant) setPhase(now timeline.Instant, phase Phase) {
	if phase != p.phase {
		p.phase = phase
		p.output.HandlePhase(now, phase)
	}
}

// probeUplink measures the uplink while it is still idle, so that the first words and the first
// keyframe are sent with the redundancy that it allows.
func (p *Participant) probeUplink(now timeline.Instant) {
	if source := p.routes.getSource(); p.routes.isOnCore() && source.Session != nil && source.Session.IsNarrow() {
		if source.Session.ProbeCapacity(now) {
			source.RequestFlush()
		}
	}
}

func (p *Participant) requestGrantIfReady(now timeline.Instant, goal playout.Goal) {
	h := &p.handoff
	hasCaughtUp := p.getDelay(now) <= max(goal.Target+targetMargin, playout.StageLimit) || now.Sub(h.changedAt) > catchUpTimeout
	isReady := goal.IsStage && hasCaughtUp
	if !isReady || !h.hasConsent() || h.acceptSequence != 0 || now < h.acceptAt {
		return
	}
	if p.upstream.Clock.GetClassTime(now) < h.holder.Since {
		// Some clients may still play the slot's last speaker, so this one would not be heard yet.
		return
	}
	// A full outbox leaves acceptSequence 0, so the next Advance tries again.
	h.acceptSequence, _ = p.outbox.Add(now, class.Request{Kind: class.RequestAccept, Fence: h.holder.Invitation})
}
