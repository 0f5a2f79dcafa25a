// Package playout schedules a merged stream for presentation. One position on the class timeline
// drives every voice, picture and event, and only a speaker whose frames are late trails it for a moment.
// The position only moves forward; the delay changes by trimming silence and by playing slightly faster or slower.
package playout

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Output receives what is due. participant.Output documents the methods.
type Output interface {
	PlayAudio(now timeline.Instant, frame *wire.Frame, rate float64)
	PlayVideo(now timeline.Instant, frame *wire.Frame, display bool)
	ApplySnapshot(now timeline.Instant, snapshot []byte)
	ApplyEvent(now timeline.Instant, event *class.Event)
	ApplyPage(now timeline.Instant, page *class.PageImage)
	HandleMutes(now timeline.Instant, muted [class.SlotCount]bool)
}

const (
	// maxQueueLength bounds each frame queue: five seconds of audio.
	maxQueueLength = 256
	// maxStep bounds one advance of the position. A longer pause of the process becomes delay, which is
	// caught up, instead of a burst of frames.
	maxStep = 3 * wire.AudioFrameDuration
)

// Player buffers frames and events and presents them on time. It implements stream.Sink.
type Player struct {
	output Output
	gate   gate

	// position is 0 until playout starts. It was last advanced at updatedAt.
	position  timeline.ClassTime
	updatedAt timeline.Instant
	pace      pace
	// startPosition is the first position. lagLimit is the goal's MaxLag within its limit, at the present delay.
	startPosition   timeline.ClassTime
	delay, lagLimit time.Duration

	voices   [class.SlotCount]voice
	pictures [class.SlotCount]picture
}

// NewPlayer returns a player that never plays the frames of the user self.
func NewPlayer(output Output, self class.UserID) *Player {
	return &Player{output: output, gate: gate{output: output, self: self}, pace: pace{rate: 1}}
}

// GetPosition returns the class time being played, or 0 before playout has started.
func (p *Player) GetPosition() timeline.ClassTime { return p.position }

// Rewind restarts playout after the class clock has stepped back. It keeps the queued events.
func (p *Player) Rewind() {
	p.position = 0
	clear(p.voices[:])
	clear(p.pictures[:])
}

// GetMissedFrameCount returns the number of the teacher's audio frames that were not there in time.
func (p *Player) GetMissedFrameCount() uint32 { return p.voices[class.TeacherSlot].missedCount }

// HandleFrame queues frame.
func (p *Player) HandleFrame(_ timeline.Instant, frame *wire.Frame) {
	if !p.gate.recordFrame(frame) {
		return
	}
	if frame.IsAudio() {
		p.voices[frame.Stream.Slot].addFrame(frame, p.position, p.getMaxLag(frame.Stream.Slot))
	} else {
		p.pictures[frame.Stream.Slot].addFrame(frame)
	}
}

// Advance moves the position toward classNow - goal.Target, presents what is due, and returns the
// next deadline.
func (p *Player) Advance(now timeline.Instant, classNow timeline.ClassTime, goal Goal) timeline.Instant {
	if p.position == 0 {
		p.position, p.updatedAt = max(classNow.Add(-goal.Target), 1), now
		p.startPosition = p.position
	}
	p.movePosition(now, classNow, goal)
	next, hasNext := p.presentDue(now, classNow)
	if p.pace.mayTrim && classNow.Sub(p.position)-goal.Target > trimThreshold && p.trimSilence() {
		next, hasNext = p.presentDue(now, classNow)
	}
	p.pace.adjustRate(classNow.Sub(p.position) - goal.Target)

	wait := wire.AudioFrameDuration
	if p.pace.isStalled {
		wait = stallPollInterval
	}
	if hasNext && !p.pace.isStalled {
		wait = min(wait, time.Duration(float64(next.Sub(p.position))/p.pace.rate)+time.Microsecond)
	}
	return now.Add(wait)
}

func (p *Player) movePosition(now timeline.Instant, classNow timeline.ClassTime, goal Goal) {
	elapsed := now.Sub(p.updatedAt)
	// A limit below the present delay is reached by catching up, never by skipping.
	limit := min(max(goal.Limit, classNow.Sub(p.position)-elapsed, p.pace.teacherDelay+goal.MaxPause), MaxDelay)
	next := p.position.Add(time.Duration(float64(min(elapsed, maxStep)) * p.pace.rate))
	// Waiting for a missing frame of the teacher costs a pause, whereas going on costs words.
	expected, isMissing := p.voices[class.TeacherSlot].findMissingFrame(next)
	if p.pace.isStalled = isMissing && classNow.Sub(expected) < limit; p.pace.isStalled {
		next = expected
	}
	p.position, p.updatedAt = max(p.position, next, classNow.Add(-limit)), now
	if goal.MaxPause > 0 {
		goal.Limit = MaxDelay
	}
	p.delay = classNow.Sub(p.position)
	p.lagLimit = min(goal.MaxLag, goal.Limit+maxAudioLateness-p.delay)
}

type dueKind uint8

const (
	dueNothing dueKind = iota
	dueEvent
	dueAudio
	dueVideo
)

// findNext returns the earliest queued item that waits only for the position. An event precedes frames
// with the same time.
func (p *Player) findNext() (next timeline.ClassTime, kind dueKind, slot class.Slot) {
	// A student's frame from stageEnd on may depend on the first event, even if that is applied late.
	stageEnd := timeline.ClassTime(math.MaxInt64)
	if due, hasEvent := p.gate.getNextEventTime(); hasEvent {
		next, kind, stageEnd = due, dueEvent, due
	}
	isReady := func(index class.Slot, frames *ring.Queue[wire.Frame]) bool {
		return frames.Len() > 0 && (index == class.TeacherSlot || frames.Front().Capture < stageEnd)
	}
	for index := range class.Slot(class.SlotCount) {
		if isReady(index, &p.voices[index].frames) {
			if due := p.getAudioDueTime(index); kind == dueNothing || due < next {
				next, kind, slot = due, dueAudio, index
			}
		}
		if frames := &p.pictures[index].frames; isReady(index, frames) {
			if due := p.getVideoDueTime(frames.Front()); kind == dueNothing || due < next {
				next, kind, slot = due, dueVideo, index
			}
		}
	}
	return next, kind, slot
}

// presentDue returns the position at which the next item is due.
func (p *Player) presentDue(now timeline.Instant, classNow timeline.ClassTime) (next timeline.ClassTime, hasNext bool) {
	for {
		next, kind, slot := p.findNext()
		if kind == dueNothing || next > p.position {
			return next, kind != dueNothing
		}
		switch kind {
		case dueEvent:
			p.gate.applyEvents(now, p.gate.events.Front().stamp)
		case dueAudio:
			p.playNextAudio(now, classNow, slot)
		default:
			p.playNextVideo(now, classNow, slot)
		}
	}
}

// insertFrame keeps frames sorted by capture time, and equal times in arrival order.
func insertFrame(frames *ring.Queue[wire.Frame], frame *wire.Frame) {
	index := frames.End()
	frames.Push(*frame)
	for ; index != frames.Start() && frames.At(index-1).Capture > frame.Capture; index-- {
		*frames.At(index), *frames.At(index - 1) = *frames.At(index - 1), *frames.At(index)
	}
}
