package playout

import (
	"bytes"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// maxAudioLateness is how far behind the position a frame may arrive and still play.
	maxAudioLateness = wire.AudioFrameDuration / 2
	// idleVoiceTimeout is the time without a frame after which a speaker does not prevent trimming.
	idleVoiceTimeout = time.Second
	// startTransit is the age at which the newest frames of a healthy queue have arrived.
	startTransit = 250 * time.Millisecond
	startTimeout = 400 * time.Millisecond
)

// voice is the audio of one slot.
type voice struct {
	frames ring.Queue[wire.Frame]
	// The last frame that was played or trimmed.
	lastStream   wire.StreamID
	lastSequence uint32
	lastCapture  timeline.ClassTime
	// missedCount counts the sequence numbers that were passed over.
	missedCount uint32
	firstDueAt  timeline.ClassTime
	// lag is how far the last frame played behind the position. The next one may start at lagEnd.
	lag    time.Duration
	lagEnd timeline.ClassTime
}

func (v *voice) addFrame(frame *wire.Frame, position timeline.ClassTime, maxLag time.Duration) {
	if frame.Capture > v.lastCapture && position.Sub(frame.Capture) <= maxLag && v.frames.Len() < maxQueueLength {
		stored := *frame
		stored.Payload = bytes.Clone(frame.Payload)
		insertFrame(&v.frames, &stored)
	}
}

func (v *voice) popFrame() {
	frame := v.frames.Front()
	if frame.Stream == v.lastStream && v.lastCapture != 0 {
		v.missedCount += uint32(max(int32(frame.Sequence-v.lastSequence-1), 0))
	}
	v.lastStream, v.lastSequence, v.lastCapture = frame.Stream, frame.Sequence, frame.Capture
	v.frames.Pop()
}

// findMissingFrame returns the capture time of the first frame before limit that has not arrived.
func (v *voice) findMissingFrame(limit timeline.ClassTime) (expected timeline.ClassTime, isMissing bool) {
	if v.lastCapture == 0 {
		return 0, false
	}
	expected, sequence := v.lastCapture.Add(wire.AudioFrameDuration), v.lastSequence+1
	for index := v.frames.Start(); expected <= limit && index != v.frames.End(); index++ {
		frame := v.frames.At(index)
		if frame.Stream == v.lastStream && frame.Sequence != sequence {
			break
		}
		expected, sequence = frame.Capture.Add(wire.AudioFrameDuration), frame.Sequence+1
	}
	return expected, expected <= limit
}

// canStart reports whether the queue begins with as many consecutive frames as a healthy one has at this
// delay, or has been refused for startTimeout. A joiner's oldest frames have little time for repair, and a
// start that breaks off at once is worse than a later one.
func (v *voice) canStart(position timeline.ClassTime, delay time.Duration) bool {
	if v.firstDueAt == 0 {
		v.firstDueAt = position
	}
	count := uint32(max((delay-startTransit)/wire.AudioFrameDuration/2, 0))
	last := v.frames.Start() + count
	isContiguous := v.frames.Contains(last) && v.frames.At(last).Sequence-v.frames.Front().Sequence == count
	return isContiguous || position.Sub(v.firstDueAt) > startTimeout
}

// isNextSilent reports whether the frame that follows the last one has arrived and holds no speech.
func (v *voice) isNextSilent() bool {
	if v.frames.Len() == 0 {
		return false
	}
	next := v.frames.Front()
	return next.Silent && next.Stream == v.lastStream && next.Sequence == v.lastSequence+1
}

func (p *Player) playNextAudio(now timeline.Instant, classNow timeline.ClassTime, slot class.Slot) {
	voice := &p.voices[slot]
	if slot == class.TeacherSlot && voice.lastCapture == 0 && !voice.canStart(p.position, classNow.Sub(p.position)) {
		voice.frames.Pop()
		return
	}
	frame := voice.frames.Front()
	lag, maxLag := p.position.Sub(frame.Capture), p.getMaxLag(slot)
	isOnTime := lag <= maxLag+maxStep+wire.AudioFrameDuration && (lag <= maxAudioLateness || classNow.Sub(frame.Capture) <= maxFrameAge)
	isPlayed := frame.Capture > voice.lastCapture && p.gate.admitFrame(now, frame) == admissionPlay && isOnTime
	if !isPlayed {
		voice.popFrame()
		return
	}
	isLagging, isSilent, rate := slot != class.TeacherSlot && lag > maxAudioLateness, frame.Silent, p.pace.rate
	if isLagging {
		rate = fastRate
	}
	p.output.PlayAudio(now, frame, rate)
	if slot == class.TeacherSlot {
		p.pace.teacherDelay = classNow.Sub(p.position)
	}
	p.pace.mayTrim = isSilent && (p.pace.mayTrim || slot == class.TeacherSlot)
	voice.popFrame()
	if voice.lag, voice.lagEnd = 0, 0; isLagging {
		voice.continueLag(p.position, min(lag, maxLag), p.pace.rate, isSilent)
	}
}

// trimSilence skips one frame of every voice if all of them are silent. At most every second frame is
// trimmed, so a pause stays a pause.
func (p *Player) trimSilence() bool {
	p.pace.mayTrim = false
	end := p.position.Add(wire.AudioFrameDuration)
	if p.gate.events.Len() > 0 && p.hasStageChangeBefore(end) {
		return false
	}
	var trimmed [class.SlotCount]bool
	for slot := range class.Slot(class.SlotCount) {
		holder, voice := &p.gate.stage[slot], &p.voices[slot]
		isIdle := voice.frames.Len() == 0 && p.position.Sub(max(voice.lastCapture, holder.Since)) > idleVoiceTimeout
		if slot != class.TeacherSlot && (holder.Grant == 0 || holder.User == p.gate.self || isIdle) {
			continue
		}
		if !voice.isNextSilent() {
			return false
		}
		trimmed[slot] = true
	}
	for slot, isTrimmed := range trimmed {
		if isTrimmed {
			voice := &p.voices[slot]
			voice.popFrame()
			voice.lagEnd = voice.lagEnd.Add(wire.AudioFrameDuration)
		}
	}
	p.position = end
	return true
}

func (p *Player) hasStageChangeBefore(end timeline.ClassTime) bool {
	for index := p.gate.events.Start(); index != p.gate.events.End() && p.gate.events.At(index).stamp <= end; index++ {
		if event := p.gate.events.At(index).event; event == nil || event.Kind != class.EventBoard {
			return true
		}
	}
	return false
}
