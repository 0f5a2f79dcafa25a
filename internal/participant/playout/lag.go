package playout

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// A speaker's missing frame stops only that voice, which then lags behind the position and catches up
// by itself. Stopping the position would interrupt the teacher, and going on would cost words.

// getMaxLag returns how far behind the position a frame of slot may still start. A lag beyond the goal's
// limit is caught up, not skipped.
func (p *Player) getMaxLag(slot class.Slot) time.Duration {
	voice := &p.voices[slot]
	// A joiner's oldest frames are late only because they were requested late.
	if slot == class.TeacherSlot || voice.lastCapture == 0 && p.gate.stage[slot].Since < p.startPosition {
		return maxAudioLateness
	}
	return max(p.lagLimit, min(voice.lag, MaxDelay-p.delay), maxAudioLateness)
}

// getAudioDueTime returns the position at which the first queued frame of slot leaves its queue.
func (p *Player) getAudioDueTime(slot class.Slot) timeline.ClassTime {
	voice := &p.voices[slot]
	frame := voice.frames.Front()
	due := frame.Capture
	if voice.expectsFrameBefore(frame) {
		due = max(due, due.Add(p.getMaxLag(slot)-wire.AudioFrameDuration))
	}
	return max(due, voice.lagEnd)
}

// expectsFrameBefore reports whether frames that directly precede next have yet to arrive. A longer
// interval than those frames fill is a mute, whose frames never come.
func (v *voice) expectsFrameBefore(next *wire.Frame) bool {
	distance := int64(next.Sequence - v.lastSequence)
	return v.lastCapture != 0 && next.Stream == v.lastStream && distance > 1 && next.Capture.Sub(v.lastCapture) < time.Duration(distance+1)*wire.AudioFrameDuration
}

// continueLag records a frame that started at position, lag late and at fastRate, while the position moves
// at positionRate. It trims every second frame of a pause.
func (v *voice) continueLag(position timeline.ClassTime, lag time.Duration, positionRate float64, isSilent bool) {
	v.lag, v.lagEnd = lag, position.Add(time.Duration(float64(wire.AudioFrameDuration)*positionRate/fastRate))
	if isSilent && lag > trimThreshold && v.isNextSilent() {
		v.popFrame()
	}
}
