package recording

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Release is the final stamp of an event that ends the turn in Slot or, if IsClassEnd is set, every turn.
type Release struct {
	_          struct{} `cbor:",toarray"`
	Stamp      timeline.ClassTime
	Slot       class.Slot
	IsClassEnd bool
}

// RemoveReleasedSpeech removes from the frames of one track those that a speaker captured at or after the end of the turn. s describes
// the whole log epoch. A recorder stores such frames if it follows the watermarks of a holder whose epoch has been superseded.
func (s *Summary) RemoveReleasedSpeech(frames []wire.Frame) []wire.Frame {
	if len(frames) == 0 || frames[0].Stream.Slot == class.TeacherSlot {
		return frames
	}
	stream, end := frames[0].Stream, class.MaxStamp
	for index, release := range s.Releases {
		if index > stream.Grant && (release.IsClassEnd || release.Slot == stream.Slot) {
			end = min(end, release.Stamp)
		}
	}
	return slices.DeleteFunc(frames, func(frame wire.Frame) bool { return frame.Capture >= end })
}
