package participant

import (
	"errors"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Errors of SetMuted.
var (
	ErrNotTeacher   = errors.New("only the teacher can mute a speaker")
	ErrNotOnStage   = errors.New("the user holds no slot")
	errLaterSession = errors.New("a later session of the teacher has muted or unmuted the user")
)

// SetMuted mutes or unmutes the audio of a student who is invited or on stage, until the slot is released. It does not
// depend on floor control. The change is in Status.PendingMutes until a core enforces it, which Output.HandleMutes then reports.
func (p *Participant) SetMuted(now timeline.Instant, user class.UserID, isMuted bool) error {
	if !p.isTeacher() {
		return ErrNotTeacher
	}
	slot, hasSlot := p.handoff.stage.FindUser(user)
	if !hasSlot {
		return ErrNotOnStage
	}
	newest := p.getNewestMutes()[slot]
	if newest.TeacherStamp > p.epoch.TeacherStamp && !isMuted && !p.hasJoinedAfter(newest.TeacherStamp) {
		return errLaterSession
	}
	mute := class.Mute{
		Invitation: p.handoff.stage[slot].Invitation, Version: newest.Version + 1, IsMuted: isMuted,
		TeacherStamp: max(p.epoch.TeacherStamp, newest.TeacherStamp),
	}
	if p.upstream.Clock.IsSet() {
		mute.Version = max(mute.Version, p.upstream.Clock.GetClassTime(now))
		if !isMuted && !p.isTeacherOfLog() {
			mute.JoinedAt = max(p.upstream.Clock.GetClassTime(p.startedAt), 0)
		}
	}
	p.requestedMutes[slot] = mute
	return nil
}

// hasJoinedAfter reports whether this session, which has no epoch yet, started after stamp.
func (p *Participant) hasJoinedAfter(stamp timeline.ClassTime) bool {
	return !p.isTeacherOfLog() && p.upstream.Clock.IsSet() && p.upstream.Clock.GetClassTime(p.startedAt) > stamp
}

// ResumeMute continues an element of Status.PendingMutes of the teacher's previous session in this class. It keeps its
// version, so it overrides no later decision.
func (p *Participant) ResumeMute(slot class.Slot, mute class.Mute) {
	if p.isTeacher() && slot != class.TeacherSlot && slot < class.SlotCount && mute.IsNewerThan(p.requestedMutes[slot]) {
		p.requestedMutes[slot] = mute
	}
}

// getPendingMutes returns the requested mutes of the slots' present holders that no core has echoed or superseded.
func (p *Participant) getPendingMutes() (pending class.Mutes) {
	confirmed, _ := p.upstream.Merger.GetMutes()
	for slot, mute := range &p.requestedMutes {
		isReleased := mute.Invitation < p.upstream.Merger.GetNextEvent() && mute.Invitation != p.handoff.stage[slot].Invitation
		mayUnmute := p.isTeacherOfLog() && confirmed[slot].TeacherStamp <= p.epoch.TeacherStamp
		if mute.Version > confirmed[slot].Version && (mute.IsMuted || mayUnmute) {
			// The decision was made behind a partition, without knowing the epoch of an earlier one.
			mute.TeacherStamp = max(mute.TeacherStamp, confirmed[slot].TeacherStamp)
		}
		if mute.IsNewerThan(confirmed[slot]) && !isReleased && p.dismissal == 0 {
			pending[slot] = mute
		}
	}
	return pending
}

// getUnsavedMutes returns the enforced mutes of the slots' present holders whose effect differs from that of the stored ones.
// It ignores versions, because a new session of the teacher gives a stored mute its own epoch.
func (p *Participant) getUnsavedMutes() (unsaved class.Mutes) {
	enforced, _ := p.upstream.Merger.GetMutes()
	for slot, mute := range enforced {
		if invitation := p.handoff.stage[slot].Invitation; mute.Silences(invitation) != p.savedMutes[slot].Silences(invitation) {
			unsaved[slot] = mute
		}
	}
	return unsaved
}

func (p *Participant) getNewestMutes() class.Mutes {
	mutes := p.getPendingMutes()
	confirmed, _ := p.upstream.Merger.GetMutes()
	mutes.Merge(confirmed)
	return mutes
}

func (p *Participant) isTeacherOfLog() bool { return p.epoch.Teacher == p.config.Identity.Session }

// getOfferedMutes gives the muted slots this session's epoch, so that no session which it has replaced can unmute them.
func (p *Participant) getOfferedMutes() class.Mutes {
	mutes := p.getNewestMutes()
	for slot, mute := range &mutes {
		if p.isTeacherOfLog() && mute.Silences(p.handoff.stage[slot].Invitation) {
			mutes[slot].TeacherStamp = max(mute.TeacherStamp, p.epoch.TeacherStamp)
		}
	}
	return mutes
}

func (p *Participant) sendMutes() {
	if p.isTeacher() {
		p.upstream.OfferMutes(&wire.SignedMutes{Mutes: p.getOfferedMutes()})
	} else {
		p.upstream.ReturnMutes()
	}
}

func (p *Participant) isMuted() bool {
	mutes, _ := p.upstream.Merger.GetMutes()
	return mutes[p.handoff.slot].Silences(p.handoff.holder.Invitation)
}

func (p *Participant) applyMutes(now timeline.Instant) {
	if mutes, version := p.upstream.Merger.GetMutes(); version != p.mutesVersion {
		p.mutesVersion = version
		p.player.SetMutes(now, mutes)
	}
}
