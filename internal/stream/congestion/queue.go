package congestion

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// maxQueueDelay bounds the modelled queue, as a real queue is bounded, so that data which is sent
	// regardless of it cannot block the rest for long.
	maxQueueDelay = 400 * time.Millisecond
	// maxBacklogDelay bounds the estimate of what a deeper queue holds after the capacity has fallen.
	maxBacklogDelay = 2 * time.Second
	// A standing queue cannot be told from a longer path. So the sender lets it drain: for drainHold after the
	// modelled queue has been busy for maxSaturation, at most every minDrainInterval, and for twice drainHold while
	// that lowers the base delay.
	drainHold        = 50 * time.Millisecond
	maxSaturation    = 1500 * time.Millisecond
	minDrainInterval = 4 * time.Second
	// maxQueuelessRoundTrip exceeds the round trip of a slow access link to another region.
	maxQueuelessRoundTrip = 280 * time.Millisecond
	// maxBusyPeriod restarts the capacity sample, so that it reflects the recent path.
	maxBusyPeriod = 600 * time.Millisecond
	// cautiousShare is the pacing rate under Estimator.AvoidsQueue.
	cautiousShare = 0.93
)

// SendRecord is what the estimator needs to know about a packet when its outcome is reported.
type SendRecord struct {
	SentAt timeline.Instant
	// busyMicroseconds and busySize measure the modelled bottleneck's busy period up to this packet,
	// and queueMicroseconds is its predicted queueing delay.
	busyMicroseconds, queueMicroseconds int32
	busySize                            uint32
	// totalSize and correctionMicroseconds are the model's running totals.
	totalSize, correctionMicroseconds uint32
	size                              uint16
	// IsFirst and IsLast mark the ends of a batch.
	IsFirst, IsLast bool
}

// GetQueueDelay returns how long the packet was predicted to take through the bottleneck.
func (r *SendRecord) GetQueueDelay() time.Duration {
	return time.Duration(r.queueMicroseconds) * time.Microsecond
}

// GetDatagramSize returns the size that was passed to RecordSend.
func (r *SendRecord) GetDatagramSize() int { return int(r.size) - PacketOverhead }

// queueModel is the sender's view of the bottleneck's queue, which empties at drainAt.
type queueModel struct {
	drainAt, busyStart timeline.Instant
	// idleAt is when the queue was last empty. holdUntil and drainUntil end IsHolding and IsDraining.
	idleAt, holdUntil, drainUntil timeline.Instant
	// backlogUntil is when a queue without a bound would have passed what was sent before the capacity fell.
	backlogUntil        timeline.Instant
	busySize, totalSize uint32
	// correctionMicroseconds totals what arrivals have added to the queue.
	correctionMicroseconds uint32
}

func (q *queueModel) extend(now timeline.Instant, duration time.Duration) {
	q.drainAt = now.Add(min(max(q.drainAt.Sub(now), 0)+duration, maxQueueDelay))
}

// correct adds a delay that the model did not predict, so that the sender pauses until it has drained.
func (q *queueModel) correct(now timeline.Instant, excess time.Duration) {
	q.extend(now, excess)
	q.correctionMicroseconds += uint32(excess.Microseconds())
}

func (q *queueModel) recordBacklog(now, drainAt timeline.Instant) {
	if drainAt.Sub(now) > maxQueueDelay {
		q.backlogUntil = min(drainAt, now.Add(maxBacklogDelay))
	}
}

// checkBacklog shortens the backlog by a lost packet, which the queue may have dropped.
func (q *queueModel) checkBacklog(now timeline.Instant, packet *SendRecord, isLost bool, capacity Rate) {
	if isLost && now < q.backlogUntil {
		q.backlogUntil = q.backlogUntil.Add(-capacity.GetTransmissionTime(int(packet.size)))
	}
}

// drainInitialQueue lets a queue drain that is older than the connection, such as that of its own handshake. Every sample
// includes that queue, so pacing at the capacity would keep it for ever. The drain lasts until the least round trip stops falling.
func (e *Estimator) drainInitialQueue(now timeline.Instant) {
	roundTrip := e.GetMinRoundTripTime()
	if e.drainedRoundTrip != 0 && e.drainedRoundTrip-roundTrip < minBaseDrop {
		return
	}
	e.drainedRoundTrip = max(roundTrip, time.Microsecond)
	if roundTrip > maxQueuelessRoundTrip {
		e.queue.drainUntil = max(e.queue.drainUntil, now.Add(min(roundTrip*3/2, maxBacklogDelay)))
	}
}

// GetInitialQueueDelay returns the part of the least round trip that counts as a queue until a drain has refuted that.
func (e *Estimator) GetInitialQueueDelay(now timeline.Instant) time.Duration {
	if now >= e.queue.drainUntil {
		return 0
	}
	return max(e.drainedRoundTrip-maxQueuelessRoundTrip, 0)
}

// HasBacklog reports whether the real queue may be deeper than the modelled one. Packets that are not reported lost
// are then most likely in it.
func (e *Estimator) HasBacklog(now timeline.Instant) bool { return now < e.queue.backlogUntil }

func (q *queueModel) getCorrectionSince(packet *SendRecord) time.Duration {
	return time.Duration(q.correctionMicroseconds-packet.correctionMicroseconds) * time.Microsecond
}

// GetPacingRate returns the rate at which the modelled queue drains.
func (e *Estimator) GetPacingRate() Rate {
	if e.AvoidsQueue {
		return e.capacity * cautiousShare
	}
	return e.capacity
}

// HoldUntil makes IsHolding true until at least end.
func (e *Estimator) HoldUntil(end timeline.Instant) { e.queue.holdUntil = max(e.queue.holdUntil, end) }

// IsHolding reports whether video and bulk data should wait, so that the real queue is short.
func (e *Estimator) IsHolding(now timeline.Instant) bool {
	return now < max(e.queue.holdUntil, e.queue.drainUntil, e.queue.backlogUntil)
}

// IsDraining reports whether everything that can wait should, so that the real queue empties.
func (e *Estimator) IsDraining(now timeline.Instant) bool {
	return now < e.queue.drainUntil || e.HasBacklog(now) && !e.Loss.IsLossy()
}

// GetQueueDelay returns how long a packet sent now is predicted to wait at the bottleneck.
func (e *Estimator) GetQueueDelay(now timeline.Instant) time.Duration {
	return max(e.queue.drainAt.Sub(now), 0)
}

// RecordSend adds a datagram of this size to the modelled queue.
func (e *Estimator) RecordSend(now timeline.Instant, datagramSize int) SendRecord {
	q, size := &e.queue, datagramSize+PacketOverhead
	if q.drainAt <= now {
		q.idleAt = now
	} else if now.Sub(q.idleAt) > maxSaturation && (q.drainUntil == 0 || now.Sub(q.drainUntil) > minDrainInterval) {
		q.drainUntil = q.drainAt.Add(drainHold)
	}
	if q.drainAt <= now || now.Sub(q.busyStart) > maxBusyPeriod {
		q.busyStart, q.busySize = now, 0
	}
	q.extend(now, e.GetPacingRate().GetTransmissionTime(size))
	q.busySize += uint32(size)
	q.totalSize += uint32(size)
	return SendRecord{
		SentAt: now, busyMicroseconds: int32(now - q.busyStart), queueMicroseconds: int32(q.drainAt - now),
		busySize: q.busySize, totalSize: q.totalSize, correctionMicroseconds: q.correctionMicroseconds, size: uint16(size),
	}
}

// RecordCrossTraffic adds size IP bytes of another connection over the same link to the modelled queue.
func (e *Estimator) RecordCrossTraffic(now timeline.Instant, size int) {
	e.queue.extend(now, e.GetPacingRate().GetTransmissionTime(size))
}
