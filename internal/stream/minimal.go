package stream

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// A relay that lacks the CPU time for video gives a viewer the minimal service: audio and events in as few datagrams as the link's loss
// allows. The viewer plays at MinimalDelay, acknowledges each batch once, and sends nothing else.
// journal/decisions/overload-controller.md has the measurements.
const (
	// MinimalDelay is the playout delay under the minimal service.
	MinimalDelay = 900 * time.Millisecond
	// MinimalTimeout is the silence after which either end doubts the other. It outlasts one lost batch, and leaves a standby the time to
	// deliver the missing audio.
	MinimalTimeout = 750 * time.Millisecond
	// A link that is not known to be clean is flushed every minimalLossyTick. Any link is flushed every minimalRepairTick while it has
	// unacknowledged audio of minimalRepairAge or older.
	minimalLossyTick                    = 200 * time.Millisecond
	minimalRepairTick, minimalRepairAge = 80 * time.Millisecond, 400 * time.Millisecond
	// minimalLossRate is the least loss that the repair rule assumes, so that each flush repeats the unacknowledged audio.
	minimalLossRate = 0.35
)

// HasMinimalService reports whether either end of the session announces the minimal service.
func (s *Session) HasMinimalService() bool {
	return s.Policy.LongTick == wire.MinimalTick || s.acknowledger.peerLongTick == wire.MinimalTick
}

// HasShownLoss is IsLossy for a session with so few packets that a proof would take half a minute.
func (s *Session) HasShownLoss() bool { return s.IsLossy() || s.Path.Loss.GetRate() > CleanLossRate }

// HasSilentPeer reports whether the peer has sent nothing for longer than a burst of loss explains. Under the minimal service a lossy
// link carries only a few acknowledgements a second, so two bursts can erase those of a whole second.
func (s *Session) HasSilentPeer(now timeline.Instant) bool {
	if s.Policy.LongTick == wire.MinimalTick && s.HasShownLoss() {
		return s.HasLostUplink(now)
	}
	return s.GetSilence(now) > MaxAudioAge
}

// ChooseMinimalTick returns the time from a flush at now to the next one. The owner calls it before it queues new audio.
// It follows the acknowledgements and not the loss rate, whose estimate takes half a minute at so few packets.
func (s *Session) ChooseMinimalTick(now timeline.Instant) time.Duration {
	tick := minimalLossyTick
	if s.Path.Loss.IsMeasured() && !s.HasShownLoss() {
		tick = wire.MinimalTick
	}
	s.trimQueues(now)
	// Audio can be old when it is first sent, and its acknowledgement can wait at a late parent. Neither may keep the ticks short.
	age, mayBeLost := s.GetUndeliveredAudioAge(now), tick == minimalLossyTick || !s.HasAckSince(s.flushedAt)
	if age > 0 && mayBeLost && !s.isPeerAbsent(now) {
		return min(max(minimalRepairAge-age, minimalRepairTick, s.Path.GetRoundTripTime()/2), tick)
	}
	return tick
}

// GetRepairDeadline returns when a session is next flushed whose peer has yet to acknowledge any data, and otherwise timeline.Never.
// That is interval after the last flush, or later if the peer has been silent for longer than between two pings.
func (s *Session) GetRepairDeadline(interval time.Duration) timeline.Instant {
	interval = max(interval, s.GetSilence(s.flushedAt)-standbyPingInterval)
	for queueID := range queueCount {
		if s.GetQueueLength(queueID) > 0 {
			return s.flushedAt.Add(interval)
		}
	}
	return timeline.Never
}

// QueueAudioBundle is QueueChunk for several audio frames, which a wire.AudioContext has encoded from its zero value on.
func (s *Session) QueueAudioBundle(queueID QueueID, chunks []byte, origin timeline.Instant) {
	if items := &s.queues[queueID].items; s.QueueChunk(queueID, chunks, origin) {
		items.At(items.End() - 1).isBundle = true
	}
}
