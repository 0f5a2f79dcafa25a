package view

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/wire"
)

// Screen follows whether the teacher shares a screen. It reads the audio, which a viewer without video has too.
type Screen struct{ isShared bool }

// RecordAudio takes a played frame, and reports whether it starts or ends a share.
func (s *Screen) RecordAudio(frame *wire.Frame) (hasChanged bool) {
	if hasChanged = frame.Stream.Slot == class.TeacherSlot && frame.IsScreen != s.isShared; hasChanged {
		s.isShared = frame.IsScreen
	}
	return hasChanged
}

// EncodeEvent returns the "screen" event of the current state.
func (s *Screen) EncodeEvent() []byte {
	var w Writer
	w.BeginEvent("screen").WriteBool("isShared", s.isShared)
	return w.EndEvent()
}
