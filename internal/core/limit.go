package core

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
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

// The teacher's limits leave room for three layers, and for two sessions during a change of devices.
const (
	minTeacherAudioCost = minFrameCost / 2
	minTeacherVideoCost = minFrameCost / 5
	maxTeacherVideoRate = 50 * maxVideoRate
)

// publishLimit bounds the new frames of one slot.
type publishLimit struct {
	audio, video timeline.Bucket
}

// admitFrame also charges the frames from the other cores, so that the limit holds for the class and not for each core.
// Those may overdraw it by what each of them admits at once.
func (l *publishLimit) admitFrame(now timeline.Instant, frame *wire.Frame, isLocal bool) bool {
	audioCost, videoCost, videoRate, burst := minFrameCost, minFrameCost, maxVideoRate, publishBurst
	if frame.Stream.Slot == class.TeacherSlot {
		audioCost, videoCost, videoRate = minTeacherAudioCost, minTeacherVideoCost, maxTeacherVideoRate
	}
	if !isLocal {
		burst *= time.Duration(len(link.Cores{}))
	}
	if frame.IsAudio() {
		return l.audio.Take(now, audioCost, burst)
	}
	return l.video.Take(now, max(videoCost, videoRate.GetTransmissionTime(len(frame.Payload))), burst)
}
