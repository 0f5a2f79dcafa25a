package participant

import (
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// restriction remembers when a time without permission to publish ended, because an encoder can deliver a frame long after its capture.
type restriction struct {
	isActive bool
	// endedAt is the local time of the last update that found the restriction active or just ended, or 0.
	endedAt timeline.Instant
}

func (r *restriction) updateState(now timeline.Instant, isActive bool) {
	if isActive || r.isActive {
		r.isActive, r.endedAt = isActive, now
	}
}

// coversCapture exempts the audio frame during which the restriction ended.
func (r *restriction) coversCapture(capture timeline.Instant) bool {
	return r.endedAt != 0 && capture.Add(wire.AudioFrameDuration) < r.endedAt
}

// updateRestrictions follows a student's turn and mute, and the time before a teacher starts the class.
func (p *Participant) updateRestrictions(now timeline.Instant) {
	if p.isTeacher() {
		p.offStage.updateState(now, p.phase == PhaseOnStage && p.isBrowsing())
		return
	}
	p.offStage.updateState(now, p.phase != PhaseOnStage)
	p.muted.updateState(now, p.phase == PhaseOnStage && p.isMuted())
}
