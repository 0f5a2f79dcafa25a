package core

import (
	"time"

	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Every frame that a core admits goes to the whole class, and shares bounded queues with the
// teacher's. These limits are several times what a speaker's encoders produce.
const (
	// minFrameCost allows 100 frames/s on each track.
	minFrameCost = 10 * time.Millisecond
	maxVideoRate = 1000 * congestion.Kbps
	// publishBurst covers a keyframe interval of video, or a second of audio, that arrives at once.
	publishBurst = 2 * time.Second
)

// publishLimit bounds the new frames of one student slot.
type publishLimit struct {
	audio, video timeline.Bucket
}

func (l *publishLimit) admitFrame(now timeline.Instant, frame *wire.Frame) bool {
	if frame.IsAudio() {
		return l.audio.Take(now, minFrameCost, publishBurst)
	}
	return l.video.Take(now, max(minFrameCost, maxVideoRate.GetTransmissionTime(len(frame.Payload))), publishBurst)
}
