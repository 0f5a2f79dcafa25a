package stream

import (
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// fullStageAudioCapacity carries the full layers of three voices on a lossy stage link, beside their video. The stage has
// no time for feedback, so each frame needs about twice as many copies as in the audience.
const fullStageAudioCapacity = 2000 * congestion.Kbps

// fullSharedAudioCapacity carries the full layers of three voices beside the teacher's lowest layer, at a shared bottleneck.
const fullSharedAudioCapacity = 400 * congestion.Kbps

// A lossy uplink needs minCopiedGoodput for the copies of both layers beside a speaker's video. That is 750 kbit/s at 30% loss.
const minCopiedGoodput = 300 * congestion.Kbps

// getCopiedGoodput returns the rate of the data that the path delivers if each loss also causes one needless copy.
func (s *Session) getCopiedGoodput() congestion.Rate {
	return s.Path.GetCapacity() * congestion.Rate(1-2*s.Path.Loss.GetSteadyRate())
}

// After a queue of maxFullAudioStall, the next stall is likely to make audio late. The queue of the low layer drains sooner.
const maxFullAudioStall = MaxAudioAge / 2

// NeedsLowAudio reports whether the path lacks the room for the full audio layer and its copies. For a publisher, that means
// the room for both layers. journal/decisions/low-audio-layer.md compares other rules.
func (s *Session) NeedsLowAudio(now timeline.Instant) bool {
	switch capacity := s.Path.GetCapacity(); {
	case s.Policy.IsPublisher:
		return capacity < MinVideoCapacity || s.IsUplinkTooSmall() || s.IsLossy() && s.getCopiedGoodput() < minCopiedGoodput
	case s.Path.IsShared() && capacity < fullSharedAudioCapacity, s.Path.PeakQueue.GetDelay(now) > maxFullAudioStall:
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
