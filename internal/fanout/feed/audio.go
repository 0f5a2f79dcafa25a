package feed

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// lowAudioHold is how long the low audio layer outlasts the need for it. The layers come from two encoders, so each
// change disturbs the listener's decoder for a few frames.
const lowAudioHold = 3 * time.Second

// LowAudioSwitch chooses the audio layer of one link. The zero value is at the full layer.
type LowAudioSwitch struct{ lowUntil timeline.Instant }

// SelectsLow reports whether a frame that session queues at now should have only the low layer.
func (s *LowAudioSwitch) SelectsLow(now timeline.Instant, session *stream.Session) bool {
	if session.NeedsLowAudio(now) {
		s.lowUntil = now.Add(lowAudioHold)
	}
	return now < s.lowUntil
}

// audioLayers holds each layer of a frame as a chunk of its own, for the people who get only one.
type audioLayers struct{ full, low []byte }

// encodeLayers returns nil for a frame without a low layer.
func encodeLayers(frame *wire.Frame) *audioLayers {
	if frame.LowSize == 0 {
		return nil
	}
	const maxHeaderSize = 32
	full, low := frame.GetFullLayer(), frame.GetLowLayer()
	encoded := wire.AppendFrame(make([]byte, 0, len(frame.Payload)+2*maxHeaderSize), &full)
	return &audioLayers{full: encoded, low: wire.AppendFrame(encoded[len(encoded):], &low)}
}

// selectAudioChunk returns both layers of frame for a node, and one for a person.
func (f *Feed) selectAudioChunk(now timeline.Instant, frame *entry) []byte {
	switch {
	case frame.layers == nil || f.mode != ModeViewer:
		return frame.encoded
	case !f.KeepsFullAudio && f.lowAudio.SelectsLow(now, f.session):
		return frame.layers.low
	default:
		return frame.layers.full
	}
}

func (f *Feed) queueAudio(now timeline.Instant, cursor *audioCursor, queueID stream.QueueID) {
	if f.canBundleAudio(cursor) {
		f.queueAudioBundles(now, cursor, queueID)
		return
	}
	audio := &f.buffer.audio
	for cursor.index = audio.ClampIndex(cursor.index); cursor.index != audio.End(); cursor.index++ {
		frame := audio.At(cursor.index)
		isTeacher := frame.slot == class.TeacherSlot
		if isTeacher == (queueID == stream.TeacherAudioQueue) && frame.capture >= cursor.from &&
			!f.isExcluded(frame) && !wire.IsHeld(f.held, frame.slot, frame.sequence) {
			f.session.QueueAudio(queueID, f.selectAudioChunk(now, frame), f.buffer.getLocalTime(now, frame.capture), frame.isSentOnce)
		}
	}
}
