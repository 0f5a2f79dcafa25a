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
	frames        ring.Queue[wire.Frame]
	decoders      [wire.LayerCount]decoder
	newestCapture timeline.ClassTime
	// The last frame shown had shownCapture, and was shown at the position shownAt.
	shownCapture, shownAt timeline.ClassTime
}

func (v *picture) addFrame(frame *wire.Frame) {
	if v.frames.Len() < maxQueueLength {
		insertFrame(&v.frames, frame)
		v.newestCapture = max(v.newestCapture, frame.Capture)
	}
}

// advancePicture passes on the video frames of slot that its voice has reached.
func (p *Player) advancePicture(now timeline.Instant, slot class.Slot) {
	picture, position := &p.pictures[slot], p.voices[slot].position
	for ; picture.frames.Len() > 0 && picture.frames.Front().Capture <= position; picture.frames.Pop() {
		frame := picture.frames.Front()
		decision, lateness := p.gate.admitFrame(now, frame), position.Sub(frame.Capture)
		if decision == admissionWait {
			timeout := grantTimeout
			if decision = admissionDiscard; slot == class.TeacherSlot {
				timeout, decision = maxVideoLateness, admissionHide
			}
			if lateness < timeout {
				return
			}
		}
		if decision == admissionDiscard || !picture.decoders[frame.Stream.Track.GetLayer()].accept(frame) {
			continue
		}
		isInStep := lateness <= maxVideoLateness || position.Sub(picture.shownAt) >= maxStillTime
		// A late picture of a screen is still better than the one before it.
		isOnTime := isInStep && p.classNow.Sub(frame.Capture) <= MaxDelay+expiryTolerance || frame.IsScreen
		display := decision == admissionPlay && isOnTime && frame.Capture > picture.shownCapture
		if display {
			picture.shownCapture, picture.shownAt = frame.Capture, position
		}
		p.output.PlayVideo(now, frame, display)
	}
}
