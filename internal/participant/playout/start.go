package playout

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// startTransit is the age at which the newest frames of a healthy queue have arrived.
	startTransit = 250 * time.Millisecond
	// The timeouts keep a join within 1 s on a clean link, and 3 s on a lossy one.
	startTimeout, lossyStartTimeout = 400 * time.Millisecond, 900 * time.Millisecond
)

// chooseStart drops frames until the teacher's is on time and every voice can go on from it. A joiner's oldest frames
// have little time for repair, and a start that breaks off at once is worse than a later one.
func (p *Player) chooseStart(now timeline.Instant) {
	teacher, timeout := &p.voices[class.TeacherSlot], startTimeout
	if p.goal.IsLossy {
		timeout = lossyStartTimeout
	}
	if p.subscribedAt == 0 && p.gate.hasWatermark {
		p.subscribedAt = p.classNow
	}
	for !p.hasStarted && teacher.frames.Len() > 0 && teacher.frames.Front().Capture <= p.lead.position {
		if p.firstDueAt == 0 && p.subscribedAt != 0 && teacher.frames.Front().Capture > p.subscribedAt {
			// The teacher has begun to speak after the join, so every frame has had its full time.
			p.hasStarted = true
			return
		}
		if p.firstDueAt == 0 {
			p.firstDueAt = now
		}
		p.startPosition = teacher.frames.Front().Capture
		isOnTime := p.goal.IsStage || p.lead.position.Sub(p.startPosition) <= wire.AudioFrameDuration/2 && p.areSpeakersBuffered()
		p.hasStarted = isOnTime && teacher.hasContiguousStart(p.classNow.Sub(p.startPosition)) || now.Sub(p.firstDueAt) > timeout
		if !p.hasStarted {
			p.removeFrame(&teacher.frames)
		}
	}
}

// hasContiguousStart reports whether the queue begins with as many consecutive frames as a healthy one has at delay.
func (v *audioQueue) hasContiguousStart(delay time.Duration) bool {
	count := uint32(max((delay-startTransit)/wire.AudioFrameDuration/2, 0))
	last := v.frames.Start() + count
	return v.frames.Contains(last) && v.frames.At(last).Sequence-v.frames.Front().Sequence == count
}

// areSpeakersBuffered reports whether every speaker on stage plays at the lead, with a healthy queue.
func (p *Player) areSpeakersBuffered() bool {
	end := p.lead.position.Add((p.classNow.Sub(p.lead.position) - startTransit) / 2)
	for slot, grant := range &p.gate.newestGrants {
		v := &p.voices[slot]
		isBuffered := v.state == voicePlaying && p.lead.position.Sub(v.position) < largeError && v.getContiguousEnd() >= end
		if isExpected := grant != 0 && !p.gate.muted[slot]; isExpected && !isBuffered || v.state == voiceWaiting {
			return false
		}
	}
	return p.gate.hasWatermark
}
