package participant

import (
	"errors"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Errors of SetMuted.
var (
	ErrNotTeacher = errors.New("only the teacher can mute a speaker")
	ErrNotOnStage = errors.New("the user holds no slot")
)

// A student hears on time with at most maxMissedCount frames missing in hearingWindow, which is 1%.
const (
	hearingWindow  = 4 * time.Second
	maxMissedCount = 2
)

// hearingMeter judges the teacher's audio as played. It fails at once and recovers after a good
// window, so its result changes at most twice in a window.
type hearingMeter struct {
	windowStart      timeline.Instant
	startMissedCount uint32
	isBad, wasBad    bool
}

func (m *hearingMeter) update(now timeline.Instant, missedCount uint32, isStalled bool) (isOnTime bool) {
	m.isBad = m.isBad || isStalled || missedCount-m.startMissedCount > maxMissedCount
	if now.Sub(m.windowStart) > hearingWindow {
		*m = hearingMeter{windowStart: now, startMissedCount: missedCount, wasBad: m.isBad}
	}
	return !m.isBad && !m.wasBad
}

// SetMuted mutes or unmutes the audio of a student who is invited or on stage, until the slot is
// released. It does not depend on floor control. Output.HandleMutes reports the result.
func (p *Participant) SetMuted(now timeline.Instant, user class.UserID, isMuted bool) error {
	if !p.isTeacher() {
		return ErrNotTeacher
	}
	slot, hasSlot := p.handoff.stage.FindUser(user)
	if !hasSlot {
		return ErrNotOnStage
	}
	known, _ := p.upstream.Merger.GetMutes()
	var mutes class.Mutes
	mutes[slot] = class.Mute{Invitation: p.handoff.stage[slot].Invitation, Version: known[slot].Version + 1, IsMuted: isMuted}
	if p.upstream.Clock.IsSet() {
		mutes[slot].Version = max(mutes[slot].Version, p.upstream.Clock.GetClassTime(now))
	}
	p.upstream.Merger.AddMutes(&mutes)
	return nil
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

// reportState sends the teacher's mutes or the student's presence, and requests the missing pages.
func (p *Participant) reportState(now timeline.Instant) {
	source := p.routes.getSource()
	var audience wire.Audience
	if p.isTeacher() {
		p.upstream.SendMutes()
	} else if source != nil {
		audience = p.proxied
		if p.config.Identity.Role == link.RoleStudent {
			audience.ViewerCount, audience.OnTimeCount = 1, 1
		}
		if !p.hearing.update(now, p.player.GetMissedFrameCount(), source.GetHeartbeatAge(now) > stream.MaxAudioAge) {
			audience.OnTimeCount = 0
		}
	}
	p.upstream.ReportState(source, audience, false)
}

func (p *Participant) addStateStatus(status *Status) {
	status.IsMuted, status.MissingPageCount = p.isMuted(), p.upstream.Merger.GetMissingPages().Len()
	if source := p.routes.getSource(); source != nil {
		status.ViewerCount, status.OnTimeCount = source.GetAudience().ViewerCount, source.GetAudience().OnTimeCount
	}
}
