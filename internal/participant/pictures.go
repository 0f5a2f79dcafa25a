package participant

import (
	"bytes"

	"zuhra.academy/classroom/internal/wire"
)

// PictureJoiner holds, for each of the teacher's layers, the parts so far of a picture that no single frame holds.
type PictureJoiner [wire.LayerCount]*wire.Frame

// JoinFrame takes frames in dependency order, and returns nil until one ends a picture. A joined picture has the sequence
// number of its last part, to which later frames refer.
func (j *PictureJoiner) JoinFrame(frame *wire.Frame) *wire.Frame {
	if frame.IsAudio() {
		return frame
	}
	layer := frame.Stream.Track.GetLayer()
	joined := j[layer]
	switch {
	case joined != nil && joined.Stream == frame.Stream && joined.Sequence+1 == frame.Sequence:
		joined.Sequence, joined.IsPartial, joined.Payload = frame.Sequence, frame.IsPartial, append(joined.Payload, frame.Payload...)
		if !joined.IsKeyframe() {
			joined.ReferenceDistance++
		}
		if !joined.IsPartial || len(joined.Payload) > wire.MaxPictureSize {
			j[layer] = nil
		}
	case frame.IsPartial:
		joined = new(*frame)
		joined.Payload, j[layer] = bytes.Clone(frame.Payload), joined
	default:
		return frame
	}
	if joined.IsPartial {
		return nil
	}
	return joined
}
