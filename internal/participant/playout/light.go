package playout

import (
	"math/bits"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// A light player belongs to a viewer of a load generator. It applies events as any player does, but it queues no frame. It compares
// the time at which each frame is complete with the playout deadline, and passes the result to a FrameJudge. Where it simplifies a rule
// of the full player, it takes the stricter side (journal/decisions/light-viewers.md).

const (
	// lightEventInterval bounds the time by which a light player applies an event late.
	lightEventInterval = 200 * time.Millisecond
	// lightVideoLateness replaces maxVideoLateness. It leaves out the interval between two calls of a full player.
	lightVideoLateness = maxVideoLateness - wire.AudioFrameDuration
	// A player shows its first picture even if that is late, and a check then expects all later ones. firstPictureLateness makes
	// a light player miss about twice as many of those as a full one.
	firstPictureLateness = 3 * maxVideoLateness
	// lightSpeakerMargin stands for the frames that a full player loses while a speaker's voice waits for others near the limit.
	lightSpeakerMargin = 2 * wire.AudioFrameDuration
	// A full player removes at most maxCatchUpRate of delay in a unit of time, by its fast rate and by trimming silence.
	maxCatchUpRate = 0.5
	// awaitedFrameCount of the teacher's newest audio frames can still be in time.
	awaitedFrameCount = int(MaxDelay / wire.AudioFrameDuration)
)

// FrameJudge receives the frames of a light player, in any order but that of their dependencies.
type FrameJudge interface {
	// JudgeFrame takes a complete frame. A full player would present it at presentAt, or never if that is timeline.Never.
	// A speaker's frame can be complete before the release that forbids it has arrived, so the judge must apply releases itself.
	JudgeFrame(now, presentAt timeline.Instant, frame *wire.Frame)
}

// lightState replaces the queues of a Player.
type lightState struct {
	judge FrameJudge
	// eventIndex is that of an event that has arrived.
	eventIndex class.EventIndex
	// teacherSequence and teacherCapture belong to the teacher's newest audio frame. Bit n of missingFrames is set while the
	// frame n before it has not arrived in time.
	teacherStream   wire.StreamID
	teacherSequence uint32
	teacherCapture  timeline.ClassTime
	missingFrames   uint64
	voices          [class.SlotCount]lightVoice
	// held has the frames that wait for an event or a watermark.
	held ring.Queue[wire.Frame]
}

// lightVoice is the state of one slot. Its last stall gave it stallDelay at the class time stalledAt.
type lightVoice struct {
	stallDelay               time.Duration
	stalledAt, newestCapture timeline.ClassTime
	hasShownPicture          bool
}

// SetFrameJudge makes p a light player, which calls neither PlayAudio nor PlayVideo and cannot go on stage. It precedes the first frame.
func (p *Player) SetFrameJudge(judge FrameJudge) { p.light = &lightState{judge: judge} }

// rewind returns the state of a light player after Player.Rewind, or nil for a full one.
func (l *lightState) rewind() *lightState {
	if l == nil {
		return nil
	}
	return &lightState{judge: l.judge, held: l.held}
}

// advanceLight is Advance for a light player.
func (p *Player) advanceLight(now timeline.Instant, classNow timeline.ClassTime, goal Goal) timeline.Instant {
	delay := goal.Target
	if p.position == 0 {
		p.measuredFrom = classNow
	} else if p.hasStarted {
		previous, elapsed := p.classNow.Sub(p.lead.position), float64(now.Sub(p.updatedAt))
		delay = min(max(delay, previous-time.Duration(elapsed*maxCatchUpRate)), previous+time.Duration(elapsed*(1-slowRate)))
	}
	p.updatedAt, p.classNow, p.goal, p.dueAt = now, classNow, goal, now.Add(lightEventInterval)
	p.lead.position = max(p.lead.position, classNow.Add(-delay), 1)
	p.position = p.lead.position
	p.gate.applyEvents(now, p.position)
	p.releaseHeldFrames(now)
	// A full player would stall at the oldest missing frame, and ask a new parent for the audio from there.
	missingDuration := time.Duration(bits.Len64(p.light.missingFrames)) * wire.AudioFrameDuration
	p.voices[class.TeacherSlot].lastCapture = p.light.teacherCapture.Add(-missingDuration)
	return now.Add(wire.AudioFrameDuration)
}

// handleLightFrame judges frame, or holds it until the event that it needs has arrived.
func (p *Player) handleLightFrame(now timeline.Instant, frame *wire.Frame) {
	p.releaseHeldFrames(now)
	if p.isAdmitted(frame) {
		p.judgeFrame(now, frame)
	} else if p.light.held.Len() < maxQueueLength {
		p.light.held.Push(*frame).Payload = p.payloads.RetainPayload(frame)
	}
}

// releaseHeldFrames judges the held frames that are admitted or have expired, and keeps the others in their order.
func (p *Player) releaseHeldFrames(now timeline.Instant) {
	held := &p.light.held
	for range held.Len() {
		if frame := held.Front(); p.isAdmitted(frame) || p.getAge(now, frame) > MaxDelay {
			p.judgeFrame(now, frame)
			p.payloads.ReleasePayload(frame.Payload)
		} else {
			held.Push(*frame)
		}
		held.Pop()
	}
}

// isAdmitted reports whether everything has arrived for which the gate would make frame wait.
func (p *Player) isAdmitted(frame *wire.Frame) bool {
	switch slot := frame.Stream.Slot; {
	case p.position == 0:
		return false
	case slot == class.TeacherSlot:
		return frame.IsAudio() || p.hasReceivedEvent(frame.EventIndex)
	case p.gate.marks.IsAhead(frame.Stream.Grant):
		// The stamp of a grant is its first watermark, which outlasts the wait for the grant's playout.
		return p.hasReceivedEvent(frame.Stream.Grant)
	default:
		return frame.Capture < p.gate.marks.GetSpeakerLimit(slot)
	}
}

func (p *Player) hasReceivedEvent(index class.EventIndex) bool {
	if events := &p.gate.events; index > p.light.eventIndex && events.Len() > 0 {
		if newest := events.At(events.End() - 1); newest.event != nil {
			p.light.eventIndex = newest.event.Index
		} else {
			p.light.eventIndex = newest.header.Index
		}
	}
	return index <= p.light.eventIndex || !p.gate.marks.IsAhead(index)
}

// getAge returns the class time since the capture of frame, or a negative duration before playout has started.
func (p *Player) getAge(now timeline.Instant, frame *wire.Frame) time.Duration {
	if p.position == 0 {
		return -1
	}
	return p.classNow.Add(now.Sub(p.updatedAt)).Sub(frame.Capture)
}

// judgeFrame passes on a frame that has been complete and admitted since now.
func (p *Player) judgeFrame(now timeline.Instant, frame *wire.Frame) {
	age, voice := p.getAge(now, frame), &p.light.voices[frame.Stream.Slot]
	classNow := frame.Capture.Add(age)
	delay := max(p.classNow.Sub(p.lead.position), voice.stallDelay-time.Duration(float64(classNow.Sub(voice.stalledAt))*maxCatchUpRate))
	var isInTime bool
	if frame.IsAudio() {
		limit := p.goal.Limit
		if frame.Stream.Slot != class.TeacherSlot {
			limit -= lightSpeakerMargin
		}
		// A voice waits for a missing frame, unless a later one says that it is silent.
		isInTime = age <= delay || age <= limit && (!frame.Silent || frame.Capture > voice.newestCapture)
		voice.newestCapture = max(voice.newestCapture, frame.Capture)
		if isInTime && age > delay && p.hasStarted {
			voice.stallDelay, voice.stalledAt = age, classNow
		}
		if isInTime && frame.Stream.Slot == class.TeacherSlot {
			p.recordTeacherFrame(frame)
		}
	} else {
		lateness := lightVideoLateness
		if !voice.hasShownPicture {
			lateness = firstPictureLateness
		}
		isInTime = age <= min(delay+lateness, MaxDelay) && (frame.Stream.Slot != class.TeacherSlot || p.mayShowTeacher(frame))
		voice.hasShownPicture = voice.hasShownPicture || isInTime
	}
	presentAt := timeline.Never
	if isInTime {
		presentAt = now.Add(max(delay-age, 0))
	}
	p.light.judge.JudgeFrame(now, presentAt, frame)
}

// mayShowTeacher reports whether the gate would let an admitted picture of the teacher be shown.
func (p *Player) mayShowTeacher(frame *wire.Frame) bool {
	marks := &p.gate.marks
	return (marks.IsAhead(frame.EventIndex) || marks.IsCurrent(frame.EventIndex)) && p.gate.board.hasVisiblePages() && !p.gate.mayLackEpoch
}

// recordTeacherFrame keeps the count of GetMissedFrameCount, by which a viewer reduces its video.
func (p *Player) recordTeacherFrame(frame *wire.Frame) {
	l := p.light
	switch lead := int(int32(frame.Sequence - l.teacherSequence)); {
	case frame.Stream != l.teacherStream || !p.hasStarted:
		l.missingFrames = 0
	case lead <= 0:
		l.missingFrames &^= 1 << -lead
		return
	default:
		missingCount := bits.OnesCount64(l.missingFrames) + lead - 1
		l.missingFrames = (l.missingFrames<<lead | (1<<lead - 2)) & (1<<awaitedFrameCount - 1)
		p.voices[class.TeacherSlot].missedCount += uint32(missingCount - bits.OnesCount64(l.missingFrames))
	}
	l.teacherStream, l.teacherSequence, l.teacherCapture, p.hasStarted = frame.Stream, frame.Sequence, frame.Capture, true
}
