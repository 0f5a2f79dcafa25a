package playout

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// expiryTolerance is how far beyond the goal's limit a frame still plays. It covers one interval between polls.
	expiryTolerance = wire.AudioFrameDuration + 5*time.Millisecond
	// Audio is sent before video, so video that is maxVideoLead ahead of all audio means a closed microphone.
	maxVideoLead = 300 * time.Millisecond
	// historyLength frames cover maxVideoLateness at any rate.
	historyLength = 16
	// replacementTimeout is the silence of a stream after which the one that it has replaced plays again.
	replacementTimeout = 400 * time.Millisecond
)

type voiceState uint8

const (
	// voiceIdle expects no frame. Its position serves only the slot's picture.
	voiceIdle voiceState = iota
	// voicePlaying has its next frame.
	voicePlaying
	// voiceWaiting lacks its next frame, or the event that admits it. The position stops at that frame.
	voiceWaiting
)

// audioQueue is the audio of one slot. Its position is never ahead of the player's lead.
type audioQueue struct {
	cursor
	state  voiceState
	frames ring.Queue[wire.Frame]
	path   pathMeter
	// The last frame that was played, trimmed or discarded.
	lastStream   wire.StreamID
	lastSequence uint32
	lastCapture  timeline.ClassTime
	// delays holds those of the last frames, indexed by getHistoryIndex.
	delays [historyLength]time.Duration
	// mayTrim is set by a silent frame, and cleared by speech and by a trim. So a pause stays a pause.
	mayTrim bool
	// newestSpeech is the latest capture time of a received frame that is not silent.
	newestSpeech timeline.ClassTime
	// missedCount counts the sequence numbers that were passed over.
	missedCount uint32
}

func (p *Player) addAudioFrame(v *audioQueue, frame *wire.Frame) {
	if frame.Capture > v.lastCapture && v.frames.Len() < maxQueueLength {
		if !frame.Silent {
			v.newestSpeech = max(v.newestSpeech, frame.Capture)
		}
		p.insertFrame(&v.frames, frame)
	}
}

func (p *Player) dropFramesBefore(v *audioQueue, capture timeline.ClassTime) {
	for v.frames.Len() > 0 && v.frames.Front().Capture < capture {
		p.removeFrame(&v.frames)
	}
}

func getHistoryIndex(capture timeline.ClassTime) int {
	return int(capture.Sub(0) / wire.AudioFrameDuration % historyLength)
}

// getLateness returns how long ago the voice passed capture. A stall or a change of the rate makes that differ
// from the distance to its position.
func (v *audioQueue) getLateness(capture, classNow timeline.ClassTime) time.Duration {
	distance := v.position.Sub(capture)
	if v.state == voiceIdle || distance < wire.AudioFrameDuration || distance >= (historyLength-2)*wire.AudioFrameDuration {
		return distance
	}
	return classNow.Sub(capture) - v.delays[getHistoryIndex(capture)]
}

// popFrame removes the first frame of v, which begins at p.classNow.
func (p *Player) popFrame(v *audioQueue) {
	frame := v.frames.Front()
	v.delays[getHistoryIndex(frame.Capture)] = p.classNow.Sub(frame.Capture)
	if frame.Stream == v.lastStream && v.lastCapture != 0 {
		v.missedCount += uint32(max(int32(frame.Sequence-v.lastSequence-1), 0))
	}
	v.lastStream, v.lastSequence, v.lastCapture, v.mayTrim = frame.Stream, frame.Sequence, frame.Capture, false
	p.removeFrame(&v.frames)
}

// lacksSilentFrame reports whether the voice's next frame is missing, and is known to be silent.
func (v *audioQueue) lacksSilentFrame() bool {
	if v.frames.Len() == 0 {
		return false
	}
	next := v.frames.Front()
	missingCount := next.Sequence - v.lastSequence - 1
	return missingCount > 0 && missingCount <= uint32(next.PauseLength) && next.Stream == v.lastStream && v.getEnd() < next.Capture
}

// passSilentFrame is popFrame for the frame that lacksSilentFrame has reported.
func (v *audioQueue) passSilentFrame(classNow timeline.ClassTime) {
	v.lastSequence, v.lastCapture = v.lastSequence+1, v.getEnd()
	v.delays[getHistoryIndex(v.lastCapture)], v.mayTrim = classNow.Sub(v.lastCapture), true
}

// trimFrame skips the next frame, which is silent. Speech that waits behind a student's pause ends it at once.
func (p *Player) trimFrame(v *audioQueue) {
	mayTrim := v.lastStream.Slot != class.TeacherSlot && v.newestSpeech > v.lastCapture
	if v.lacksSilentFrame() {
		v.passSilentFrame(p.classNow)
	} else {
		p.popFrame(v)
	}
	v.position, v.mayTrim = v.position.Add(wire.AudioFrameDuration), mayTrim
	if v.frames.Len() == 0 {
		v.state = voiceWaiting
	}
}

// isReplaced reports whether frame is of a stream that started before the playing one. Two sessions of a teacher both
// publish until one is dismissed, and only the newer may sound. A later stream has higher sequence numbers at the same time.
func (v *audioQueue) isReplaced(frame *wire.Frame) bool {
	elapsed := frame.Capture.Sub(v.lastCapture)
	return frame.Stream != v.lastStream && frame.Stream.Slot == class.TeacherSlot && elapsed < replacementTimeout &&
		time.Duration(int32(frame.Sequence-v.lastSequence))*wire.AudioFrameDuration < elapsed
}

// getEnd returns the capture time of the frame that follows the last one.
func (v *audioQueue) getEnd() timeline.ClassTime { return v.lastCapture.Add(wire.AudioFrameDuration) }

// getSpacingError returns the value of cursor.spacingError.
func (v *audioQueue) getSpacingError() time.Duration {
	if v.frames.Len() > 0 {
		if difference := v.frames.Front().Capture.Sub(v.getEnd()); difference.Abs() <= maxSpacingError {
			return difference
		}
	}
	return 0
}

func (v *audioQueue) isStalled() bool { return v.state == voiceWaiting && v.position >= v.getEnd() }

// expectsFrameBefore reports whether the frame before next and its pause, the first queued frame of its voice, has
// yet to arrive and would not be older than oldest.
func (p *Player) expectsFrameBefore(next *wire.Frame, oldest timeline.ClassTime) bool {
	v := &p.voices[next.Stream.Slot]
	previous := next.Capture.Add(-(time.Duration(next.PauseLength) + 1) * wire.AudioFrameDuration)
	if previous < oldest {
		return false
	}
	if v.lastCapture == 0 || next.Stream != v.lastStream {
		// A joiner is sent every voice from its start. One that is first heard much later was muted until then.
		sinceStart := previous.Sub(p.startPosition)
		return p.gate.stage[next.Stream.Slot].Since >= p.startPosition ||
			next.Stream.Slot != class.TeacherSlot && sinceStart >= 0 && sinceStart < MaxDelay
	}
	// A longer interval than the missing frames fill is a mute, whose frames never come.
	distance := int64(next.Sequence - v.lastSequence)
	return distance > int64(next.PauseLength)+1 && next.Capture.Sub(v.lastCapture) < time.Duration(distance+1)*wire.AudioFrameDuration
}

// canTrim reports whether the voice is in a pause that goes on for another frame.
func (v *audioQueue) canTrim() bool {
	if !v.mayTrim || v.frames.Len() == 0 {
		return false
	}
	next := v.frames.Front()
	return next.Silent && next.Stream == v.lastStream && next.Sequence == v.lastSequence+1 || v.lacksSilentFrame()
}

// getContiguousEnd returns the capture time of the first frame for which the voice would wait.
func (v *audioQueue) getContiguousEnd() timeline.ClassTime {
	end, sequence := v.getEnd(), v.lastSequence+1
	for index := v.frames.Start(); index != v.frames.End(); index++ {
		frame := v.frames.At(index)
		if frame.Stream == v.lastStream && frame.Sequence-sequence > uint32(frame.PauseLength) {
			break
		}
		end, sequence = frame.Capture.Add(wire.AudioFrameDuration), frame.Sequence+1
	}
	return end
}

// getTargetPosition returns where v should be. A student who pauses has the delay that the picture needs.
func (p *Player) getTargetPosition(v *audioQueue) timeline.ClassTime {
	delay := v.path.getTarget(p.goal.Ceiling)
	if v == &p.voices[class.TeacherSlot] {
		delay = max(delay, min(delay+teacherMargin+p.goal.TeacherReserve, p.goal.Ceiling))
	} else if v.newestSpeech < v.lastCapture {
		delay = max(delay, v.path.video.tail-maxVideoLateness)
	}
	return min(p.lead.position, p.classNow.Add(-delay))
}

// getReach returns how far v may move in elapsed. It takes v back to a frame that has arrived behind it.
func (p *Player) getReach(v *audioQueue, elapsed time.Duration) timeline.ClassTime {
	reach := min(v.getPositionAfter(elapsed), p.lead.position)
	if v.frames.Len() == 0 {
		return reach
	}
	switch next := v.frames.Front().Capture; {
	case v.state == voiceIdle || next < v.position:
		v.position = min(p.getTargetPosition(v), next)
		return v.position
	case v.state == voiceWaiting:
		// The frame has only just arrived, and must last its whole duration.
		return min(reach, next)
	case v.position >= v.getEnd() && !v.lacksSilentFrame():
		// Nothing sounds until next.
		return max(reach, min(p.getTargetPosition(v), next))
	}
	return reach
}

// advanceVoice moves the voice of slot by elapsed, and plays the frames that it reaches.
func (p *Player) advanceVoice(now timeline.Instant, slot class.Slot, elapsed time.Duration) {
	v, oldest := &p.voices[slot], p.classNow.Add(-p.goal.Limit)
	if v.frames.Len() == 0 && !p.expectsAudio(slot, oldest) {
		p.idleVoice(v)
		return
	}
	p.dropFramesBefore(v, max(p.startPosition, oldest.Add(-expiryTolerance)))
	reach := max(p.getReach(v, elapsed), oldest)
	for v.frames.Len() > 0 {
		frame := v.frames.Front()
		if v.isReplaced(frame) {
			p.removeFrame(&v.frames)
			continue
		}
		if p.expectsFrameBefore(frame, max(oldest, p.startPosition)) {
			p.moveVoice(v, voiceWaiting, min(reach, v.getEnd()))
			return
		}
		for v.getEnd() <= reach && v.lacksSilentFrame() {
			v.passSilentFrame(p.classNow)
		}
		if frame.Capture > reach {
			p.moveVoice(v, voicePlaying, reach)
			return
		}
		decision := p.gate.admitDueAudio(now, frame)
		if decision == admissionWait || decision == admissionPlay && p.hasQueuedEarlierGrant(frame) {
			p.moveVoice(v, voiceWaiting, frame.Capture)
			return
		}
		isPlayed := decision == admissionPlay && frame.Capture > v.lastCapture && !p.hasPlayedLaterGrant(frame)
		if isPlayed {
			p.moveVoice(v, voicePlaying, reach)
			p.output.PlayAudio(now, frame, v.rate)
		}
		mayTrim := isPlayed && frame.Silent
		p.popFrame(v)
		v.mayTrim = mayTrim
	}
	if p.expectsAudio(slot, oldest) {
		p.moveVoice(v, voiceWaiting, min(reach, v.getEnd()))
	} else {
		p.idleVoice(v)
	}
}

func (p *Player) idleVoice(v *audioQueue) {
	v.state, v.position, v.rate = voiceIdle, min(p.lead.position, p.classNow.Add(-p.goal.Ceiling)), p.lead.rate
}

// expectsAudio reports whether the voice of slot, which has no frame, may go on with one that is not before oldest.
func (p *Player) expectsAudio(slot class.Slot, oldest timeline.ClassTime) bool {
	v := &p.voices[slot]
	return v.lastCapture != 0 && v.getEnd() >= oldest && p.pictures[slot].newestCapture.Sub(v.getEnd()) < maxVideoLead &&
		p.gate.expectsAudio(v.lastStream, v.getEnd())
}

// moveVoice moves v forward to position, and sets the rate with which it goes on from there.
func (p *Player) moveVoice(v *audioQueue, state voiceState, position timeline.ClassTime) {
	v.state, v.position = state, max(v.position, position, p.classNow.Add(-p.goal.Limit))
	if target := p.getTargetPosition(v); target == p.lead.position && target.Sub(v.position) < time.Millisecond {
		v.position, v.rate = max(v.position, target), p.lead.rate
	} else {
		v.adjustRate(target, p.classNow.Add(-p.goal.Ceiling))
	}
}

// trimSilence skips one silent frame of each voice that is a frame behind its target. The lead skips ahead
// only if the voices that keep pace with it are all silent, so that they stay together.
func (p *Player) trimSilence() {
	mayTrimLead := p.lead.rate == fastRate
	for slot := range p.voices {
		v := &p.voices[slot]
		mayTrimLead = mayTrimLead && (v.state == voiceIdle || v.canTrim() || p.lead.position.Sub(v.position) > largeError)
	}
	if mayTrimLead {
		p.lead.position = p.lead.position.Add(wire.AudioFrameDuration)
	}
	for slot := range p.voices {
		for v := &p.voices[slot]; v.canTrim() && p.getTargetPosition(v).Sub(v.position) >= wire.AudioFrameDuration; {
			p.trimFrame(v)
		}
	}
}
