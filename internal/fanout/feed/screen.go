package feed

import (
	"bytes"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// journal/decisions/screen-share.md has the measurements behind these values.
const (
	// A viewer who has a still picture gets one in wholeRepeatInterval of its keyframes, in case its decoder failed.
	wholeRepeatInterval = 10
	// keyframeTransferTime is the time in which an upper layer's keyframe must pass. The mean rate of a still
	// screen is far below what its first change needs.
	keyframeTransferTime = 400 * time.Millisecond
)

// repeatRole marks the two entries of a keyframe that repeats the previous picture. A feed takes one of them.
type repeatRole uint8

const (
	// repeatEmpty is an empty frame with the keyframe's sequence, for a viewer who has the picture.
	repeatEmpty repeatRole = iota + 1
	repeatWhole
)

// screenTrack recognizes the repeated keyframes of a still screen.
type screenTrack struct {
	// keyframe is the payload of the newest keyframe if only empty frames have followed it, without a gap.
	keyframe     []byte
	stream       wire.StreamID
	lastSequence uint32
	repeatCount  int
	keyframeSize int
}

// recordFrame reports whether a viewer who has the previous frame needs no payload of frame.
func (t *screenTrack) recordFrame(frame *wire.Frame) (isRepeat bool) {
	if !frame.IsScreen || frame.Stream != t.stream || frame.Sequence != t.lastSequence+1 {
		t.keyframe = nil
	}
	t.stream, t.lastSequence = frame.Stream, frame.Sequence
	switch {
	case !frame.IsScreen:
	case !frame.IsKeyframe():
		if len(frame.Payload) > 0 || frame.Discardable {
			t.keyframe = nil
		}
	case t.keyframe != nil && bytes.Equal(frame.Payload, t.keyframe):
		t.repeatCount++
		return t.repeatCount%wholeRepeatInterval != 0
	default:
		t.keyframe, t.keyframeSize, t.repeatCount = bytes.Clone(frame.Payload), len(frame.Payload), 0
	}
	return false
}

// addEmptyRepeat adds the empty form of frame if that repeats the previous picture, and returns the role of
// the whole form, which must follow it.
func (b *Buffer) addEmptyRepeat(now timeline.Instant, frame *wire.Frame, whole *entry) repeatRole {
	if frame.Stream.Slot != class.TeacherSlot || !b.screens[frame.Stream.Track.GetLayer()].recordFrame(frame) {
		return 0
	}
	empty := *frame
	empty.Payload, empty.ReferenceDistance = nil, 1
	b.video.Push(entry{
		encoded: wire.AppendFrame(nil, &empty), capture: frame.Capture, arrivedAt: now, track: whole.track, isLocal: whole.isLocal,
		repeat: repeatEmpty,
	})
	return repeatWhole
}

// getMinRate returns the least rate at which the track of frame is offered.
func (b *Buffer) getMinRate(frame *wire.Frame) congestion.Rate {
	if layer := frame.Stream.Track.GetLayer(); frame.IsScreen && layer > 0 {
		return congestion.Rate(float64(b.screens[layer].keyframeSize) / keyframeTransferTime.Seconds())
	}
	return 0
}

// selectRepeat reports whether frame is the form of a repeated keyframe that the subscriber needs. A node
// needs the whole one for its own joiners. So does, once, a viewer that has come from another parent,
// because this node may lack a frame between the viewer's last and its own first.
func (f *Feed) selectRepeat(frame *entry) bool {
	hasPicture := f.mode == ModeViewer && f.sending&^f.resumed&frame.track != 0
	if frame.repeat == repeatWhole && !f.isResumedAfter(frame) {
		f.resumed &^= frame.track
	}
	return hasPicture == (frame.repeat == repeatEmpty)
}
