package stream

import (
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// fullStageAudioCapacity carries the full layers of three voices on a lossy stage link, beside their video. The stage has
// no time for feedback, so each frame needs about twice as many copies as in the audience.
const fullStageAudioCapacity = 2000 * congestion.Kbps

// After a queue of maxFullAudioStall, the next stall is likely to make audio late. The queue of the low layer drains sooner.
const maxFullAudioStall = MaxAudioAge / 2

// NeedsLowAudio reports whether the path lacks the room for the full audio layer and its copies. For a publisher, that means
// the room for both layers. journal/decisions/low-audio-layer.md compares other rules.
func (s *Session) NeedsLowAudio(now timeline.Instant) bool {
	switch capacity := s.Path.GetCapacity(); {
	case s.Policy.IsPublisher:
		return capacity < MinVideoCapacity || s.IsUplinkTooSmall()
	case s.Path.IsShared() && capacity < MinVideoCapacity, s.Path.PeakQueue.GetDelay(now) > maxFullAudioStall:
		return true
	case s.Policy.LongTick == wire.MinimalTick:
		// The minimal service lacks CPU time instead, and half of the bytes are half of the datagrams.
		return true
	case s.Policy.IsUrgent:
		return capacity < fullStageAudioCapacity && s.IsLossy()
	default:
		return s.IsNarrow() && s.IsLossy()
	}
}
