package participant

import (
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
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

// reportState sends the mutes and the student's presence, and requests the missing pages.
func (p *Participant) reportState(now timeline.Instant) {
	source, isWaiting := p.routes.getSource(), p.routes.selector.IsPrimaryFull()
	if isWaiting {
		// A full relay counts the student, and sends the board's pages.
		source = stream.GetSource(p.routes.selector.GetPrimary())
	}
	var audience wire.Audience
	p.sendMutes()
	if !p.isTeacher() && source != nil {
		audience = p.proxied
		if p.config.Identity.Role == link.RoleStudent {
			audience.ViewerCount, audience.OnTimeCount = 1, 1
		}
		if !p.hearing.update(now, p.player.GetMissedFrameCount(), isWaiting || p.isSourceStalled(now, source)) {
			audience.OnTimeCount = 0
		}
	}
	p.upstream.ReportState(source, audience, false)
}

// isSourceStalled reports whether the heartbeats of source are missing, or arrive too late for the audio beside them to play. The
// player counts a missed frame only when a later one plays. Heartbeats do not depend on the teacher.
func (p *Participant) isSourceStalled(now timeline.Instant, source *stream.Source) bool {
	silence := source.GetHeartbeatAge(now)
	return silence > stream.MaxAudioAge ||
		source.IsDelivering(now, stream.MaxAudioAge) && source.GetHeartbeat().Time < p.upstream.GetOldestPlayable(now).Add(-silence)
}

func (p *Participant) addStateStatus(status *Status) {
	status.MissedAudio = time.Duration(p.player.GetMissedFrameCount()) * wire.AudioFrameDuration
	status.PendingMutes, status.UnsavedMutes = p.getPendingMutes(), p.getUnsavedMutes()
	status.IsMuted, status.MissingPageCount = p.isMuted(), p.upstream.Merger.GetMissingPages().Len()
	if source := p.routes.getSource(); source != nil {
		status.ViewerCount, status.OnTimeCount = source.GetAudience().ViewerCount, source.GetAudience().OnTimeCount
	}
}
