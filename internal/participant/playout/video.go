package playout

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// maxVideoLateness is how far a picture may trail its voice. A later frame is only decoded.
	maxVideoLateness = 110 * time.Millisecond
	// maxStillTime is how long a picture may stand still before a later frame is shown all the same.
	maxStillTime = 300 * time.Millisecond
	// maxFrameAge is the age beyond which no late frame is shown or played.
	maxFrameAge = 985 * time.Millisecond
	// grantTimeout is how long a student's frame waits for the event that grants its slot.
	grantTimeout = time.Second
)

// decoder is what the output's decoder of one track has been given.
type decoder struct {
	stream       wire.StreamID
	lastSequence uint32
	// reference is the last frame that was not discardable, valid if hasReference is set.
	reference    uint32
	hasReference bool
}

// accept reports whether frame can be decoded next, and if so records it.
func (d *decoder) accept(frame *wire.Frame) bool {
	isSameStream := d.hasReference && d.stream == frame.Stream
	if isSameStream && int32(frame.Sequence-d.lastSequence) <= 0 {
		return false
	}
	if !frame.IsKeyframe() && (!isSameStream || frame.Sequence-uint32(frame.ReferenceDistance) != d.reference) {
		return false
	}
	d.stream, d.lastSequence = frame.Stream, frame.Sequence
	if !frame.Discardable {
		d.reference, d.hasReference = frame.Sequence, true
	}
	return true
}

// picture is the video of one slot.
type picture struct {
	frames   ring.Queue[wire.Frame]
	decoders [wire.LayerCount]decoder
	// The last frame shown had shownCapture, and was shown at the position shownAt.
	shownCapture, shownAt timeline.ClassTime
}

func (v *picture) addFrame(frame *wire.Frame) {
	if v.frames.Len() < maxQueueLength {
		insertFrame(&v.frames, frame)
	}
}

// getVideoDueTime returns the position at which frame leaves its queue. A frame whose event is missing
// waits for it, for as long as that is useful.
func (p *Player) getVideoDueTime(frame *wire.Frame) timeline.ClassTime {
	switch {
	case p.gate.marks.IsAhead(frame.Stream.Grant):
		return frame.Capture.Add(grantTimeout)
	case frame.Stream.Slot == class.TeacherSlot && p.gate.marks.IsAhead(frame.EventIndex):
		return frame.Capture.Add(maxVideoLateness)
	default:
		return frame.Capture
	}
}

func (p *Player) playNextVideo(now timeline.Instant, classNow timeline.ClassTime, slot class.Slot) {
	picture := &p.pictures[slot]
	frame := picture.frames.Front()
	decision := p.gate.admitFrame(now, frame)
	if (slot == class.TeacherSlot || decision == admissionPlay) && picture.decoders[frame.Stream.Track.GetLayer()].accept(frame) {
		hasEvents := decision == admissionPlay
		isInStep := p.position.Sub(frame.Capture) <= maxVideoLateness || p.position.Sub(picture.shownAt) >= maxStillTime
		isOnTime := isInStep && classNow.Sub(frame.Capture) <= maxFrameAge
		// A late picture of a screen is still better than the one before it.
		display := hasEvents && (isOnTime || frame.IsScreen) && frame.Capture > picture.shownCapture
		if display {
			picture.shownCapture, picture.shownAt = frame.Capture, p.position
		}
		p.output.PlayVideo(now, frame, display)
	}
	picture.frames.Pop()
}
