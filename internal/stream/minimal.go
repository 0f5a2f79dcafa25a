package stream

import (
	"math"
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
	// unmeasuredLossRate is assumed of a link that has not shown its loss yet.
	unmeasuredLossRate = 0.2
)

// HasMinimalService reports whether either end of the session announces the minimal service.
func (s *Session) HasMinimalService() bool {
	return s.Policy.LongTick == wire.MinimalTick || s.acknowledger.peerLongTick == wire.MinimalTick
}

// GetSparsestTick returns the longest tick at which the sends within span are all lost with a probability of at most missRate.
func (s *Session) GetSparsestTick(span time.Duration, missRate float64) time.Duration {
	lossRate := max(s.Path.Loss.GetRate(), s.acknowledger.loss.GetRate(), missRate)
	if !s.IsLossy() && !s.Path.Loss.IsMeasured() {
		lossRate = max(lossRate, unmeasuredLossRate)
	}
	return time.Duration(float64(span) * math.Log(lossRate) / math.Log(missRate))
}

// GetRepairDeadline returns interval after the last flush if the peer has yet to acknowledge any data, and otherwise timeline.Never.
func (s *Session) GetRepairDeadline(interval time.Duration) timeline.Instant {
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
