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
	maxVideoLateness = 120 * time.Millisecond
	// A late frame is shown all the same if the picture has been still for minFreeze. Each costs lateFrameCost frames in
	// step, so that few pictures show lips out of step. They save up to maxLateFrameCredit, which covers 3.5 s.
	minFreeze          = 350 * time.Millisecond
	lateFrameCost      = 300
	maxLateFrameCredit = 10 * lateFrameCost
	// maxFreeze applies without credit. It exceeds a keyframe interval, and leaves time for video to resume within 3 s of a fault.
	// It is four times as long until that frame is paid for, or a link that mostly freezes would show many late ones.
	maxFreeze = 2200 * time.Millisecond
	// grantTimeout is how long a student's frame waits for the event that grants its slot.
	grantTimeout = time.Second
)

// decoder is what the output's decoder of one track has been given.
type decoder struct {
	stream       wire.StreamID
	lastSequence uint32
	lastCapture  timeline.ClassTime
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
	if d.hasReference && !isSameStream && frame.Capture <= d.lastCapture {
		// A new parent has resent a keyframe of the publisher's previous session.
		return false
	}
	if !frame.IsKeyframe() && (!isSameStream || frame.Sequence-uint32(frame.ReferenceDistance) != d.reference) {
		return false
	}
	d.stream, d.lastSequence, d.lastCapture = frame.Stream, frame.Sequence, frame.Capture
	if !frame.Discardable {
		d.reference, d.hasReference = frame.Sequence, true
	}
	return true
}

// videoQueue is the video of one slot.
type videoQueue struct {
	frames        ring.Queue[wire.Frame]
	decoders      [wire.LayerCount]decoder
	newestCapture timeline.ClassTime
	// The last frame shown had shownStream and shownCapture, and was shown at the class time shownAt.
	shownStream           wire.StreamID
	shownCapture, shownAt timeline.ClassTime
}

func (p *Player) addVideoFrame(v *videoQueue, frame *wire.Frame) {
	if v.frames.Len() < maxQueueLength {
		p.insertFrame(&v.frames, frame)
		v.newestCapture = max(v.newestCapture, frame.Capture)
	}
}

// advancePicture passes on the video frames of slot that its voice has reached.
func (p *Player) advancePicture(now timeline.Instant, slot class.Slot) {
	picture, position := &p.pictures[slot], p.voices[slot].position
	for ; picture.frames.Len() > 0 && picture.frames.Front().Capture <= position; p.removeFrame(&picture.frames) {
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
		display := decision == admissionPlay && frame.Capture > picture.shownCapture && p.acceptTiming(frame)
		if display {
			picture.shownStream, picture.shownCapture, picture.shownAt = frame.Stream, frame.Capture, p.classNow
		}
		p.output.PlayVideo(now, frame, display)
	}
}

// acceptTiming reports whether frame is to be shown at its present lateness, and if so counts it.
func (p *Player) acceptTiming(frame *wire.Frame) bool {
	v := &p.voices[frame.Stream.Slot]
	picture := &p.pictures[frame.Stream.Slot]
	freeze := p.classNow.Sub(picture.shownAt)
	switch {
	case frame.IsScreen:
		// A late picture of a screen is still better than the one before it.
	case p.classNow.Sub(frame.Capture) > MaxDelay+expiryTolerance:
		return false
	case v.getLateness(frame.Capture, p.classNow) <= maxVideoLateness:
		p.lateFrameCredit = min(p.lateFrameCredit+1, maxLateFrameCredit)
	case picture.frames.Len() > 1 && picture.frames.At(picture.frames.Start()+1).Capture <= v.position:
		// A newer frame ends the freeze at the same time.
		return false
	case freeze >= minFreeze && p.lateFrameCredit >= lateFrameCost, freeze >= maxFreeze && p.lateFrameCredit >= 0:
		p.lateFrameCredit -= lateFrameCost
	case freeze >= 4*maxFreeze:
	default:
		return false
	}
	return true
}
