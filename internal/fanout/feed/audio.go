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

// audioSlabSize holds about a quarter of a second of three voices. Frames that lie together load into the CPU's caches together.
const audioSlabSize = 8 << 10

// encodeAudio sets the chunks of added to those of frame.
func (b *Buffer) encodeAudio(added *entry, frame *wire.Frame) {
	if size := 2*len(frame.Payload) + 3*maxFrameHeaderSize; cap(b.audioSlab) < size {
		b.audioSlab = make([]byte, 0, max(size, audioSlabSize))
	}
	chunks := wire.AppendFrame(b.audioSlab, frame)
	added.encoded = chunks
	if frame.LowSize > 0 {
		full, low := frame.GetFullLayer(), frame.GetLowLayer()
		chunks = wire.AppendFrame(chunks, &full)
		added.lowStart = uint16(len(chunks))
		chunks = wire.AppendFrame(chunks, &low)
		added.encoded, added.lowEnd = chunks[:len(added.encoded)], uint16(len(chunks))
	}
	b.audioSlab = chunks[len(chunks):]
}

// getAudioLayer returns the chunk with only the low or only the full layer. A frame without a low layer has just one chunk.
func (e *entry) getAudioLayer(isLow bool) []byte {
	switch {
	case e.lowEnd == 0:
		return e.encoded
	case isLow:
		return e.encoded[e.lowStart:e.lowEnd]
	default:
		return e.encoded[len(e.encoded):e.lowStart]
	}
}

func (f *Feed) selectsLowAudio(now timeline.Instant) bool {
	return f.mode == ModeViewer && !f.KeepsFullAudio && f.lowAudio.SelectsLow(now, f.session)
}

// selectAudioChunk returns both layers of frame for a node, and one for a person.
func (f *Feed) selectAudioChunk(frame *entry, isLow bool) []byte {
	if f.mode != ModeViewer {
		return frame.encoded
	}
	return frame.getAudioLayer(isLow)
}

func (f *Feed) queueAudio(now timeline.Instant, cursor *audioCursor, queueID stream.QueueID) {
	if f.canBundleAudio(cursor) {
		f.queueAudioBundles(now, cursor, queueID)
	} else {
		f.queueAudioFrames(now, cursor, queueID)
	}
}

func (f *Feed) queueAudioFrames(now timeline.Instant, cursor *audioCursor, queueID stream.QueueID) {
	audio := &f.buffer.audio
	isLow := cursor.index != audio.End() && f.selectsLowAudio(now)
	for cursor.index = audio.ClampIndex(cursor.index); cursor.index != audio.End(); cursor.index++ {
		frame := audio.At(cursor.index)
		isTeacher := frame.slot == class.TeacherSlot
		if isTeacher == (queueID == stream.TeacherAudioQueue) && frame.capture >= cursor.from &&
			!f.isExcluded(frame) && !wire.IsHeld(f.held, frame.slot, frame.sequence) {
			f.session.QueueAudio(queueID, f.selectAudioChunk(frame, isLow), f.buffer.getLocalTime(now, frame.capture), frame.isSentOnce)
		}
	}
}
