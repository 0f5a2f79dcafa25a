// Package congestion estimates what a path can carry and chooses the video that fits. Loss alone is
// never congestion: the evidence is queueing delay, delivered rate, and loss that depends on a
// packet's position in its batch. journal/bandwidth-estimator.md has the alternatives.
package congestion

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// Rate is a data rate in IP bytes per second.
type Rate float64

// Kbps is 1,000 bit/s.
const Kbps Rate = 1000.0 / 8

// GetTransmissionTime returns the time that size bytes take at rate r.
func (r Rate) GetTransmissionTime(size int) time.Duration {
	return time.Duration(float64(size) * float64(time.Second) / float64(r))
}

func getRate(size float64, duration time.Duration) Rate { return Rate(size / duration.Seconds()) }

// PacketOverhead is the IPv4, UDP, RTP and authentication tag bytes around a datagram.
const PacketOverhead = 20 + 8 + 12 + 16

const (
	initialCapacity = 500 * Kbps
	minCapacity     = 48 * Kbps
	maxCapacity     = 50_000 * Kbps

	// maxBusyPeriod restarts the capacity sample, so that it reflects the recent path.
	maxBusyPeriod = 400 * time.Millisecond
	// timingGuard covers timestamp resolution and scheduling in a capacity sample's duration.
	timingGuard = 2 * time.Millisecond
	// initialJitter makes the first samples cautious, while the minimum delay is still uncertain.
	initialJitter = 20 * time.Millisecond

	// An overload episode lasts while delay exceeds the prediction by excessThreshold plus twice the
	// jitter. It is judged from minEpisode on, which outlasts a scheduling pause at either end.
	excessThreshold = 30 * time.Millisecond
	minEpisode      = 120 * time.Millisecond
	maxEpisode      = time.Second
	minExcessGrowth = 20 * time.Millisecond

	// A policer or a shallow queue drops the last packet of a batch and passes the first. Random loss
	// does the opposite equally often, which tailLossPenalty punishes threefold: by the resulting
	// random walk, fewer than one in 5,000 runs of random loss reaches tailLossThreshold.
	tailLossPenalty   = 3
	tailLossThreshold = 14
	// A policer passes bursts at any speed, so its rate stays a ceiling for a time that doubles with
	// each detection.
	minCeilingDuration = 4 * time.Second
	maxCeilingDuration = 32 * time.Second
)

// SendRecord is what the estimator needs to know about a packet when its outcome is reported.
type SendRecord struct {
	SentAt timeline.Instant
	// busyMicroseconds and busySize measure the modelled bottleneck's busy period up to this packet,
	// and queueMicroseconds is its predicted queueing delay.
	busyMicroseconds, queueMicroseconds int32
	busySize                            uint32
	totalSize                           uint32
	size                                uint16
	// IsFirst and IsLast mark the ends of a batch.
	IsFirst, IsLast bool
}

// GetDrainTime returns when the packet was predicted to leave the bottleneck.
func (r *SendRecord) GetDrainTime() timeline.Instant {
	return r.SentAt + timeline.Instant(r.queueMicroseconds)
}

// checkpoint holds cumulative sizes at the start of a measurement.
type checkpoint struct {
	time                    timeline.Instant
	sentSize, deliveredSize uint32
}

// Estimator models a path as one bottleneck queue followed by random loss. Every batch is also a
// probe: the bytes of a busy period divided by the time until its last packet arrived are a lower
// bound of the capacity that jitter can only lower, so the estimate rises without padding.
type Estimator struct {
	DelayMeter
	// Loss counts only packets outside overload, so it is the loss that redundancy can overcome.
	Loss LossMeter

	capacity Rate
	jitter   time.Duration

	// The modelled queue empties at drainAt.
	drainAt, busyStart       timeline.Instant
	busySize                 uint32
	totalSize, deliveredSize uint32

	sampleStart         timeline.Instant
	sampleDeliveredSize uint32

	episode       checkpoint
	episodeExcess time.Duration
	// reducedAt excludes packets that were predicted with an older, higher capacity.
	reducedAt timeline.Instant

	tailLoss        checkpoint
	tailLossScore   int
	isFirstLost     bool
	ceilingUntil    timeline.Instant
	ceilingDuration time.Duration
}

// NewEstimator returns the estimator of a path about which nothing is known.
func NewEstimator() Estimator { return Estimator{capacity: initialCapacity, jitter: initialJitter} }

// GetCapacity returns the rate that the bottleneck passes, packets lost after it included.
func (e *Estimator) GetCapacity() Rate { return e.capacity }

// AssumeCapacity raises the estimate to a rate that the peer reports receiving on another path.
func (e *Estimator) AssumeCapacity(rate Rate) { e.capacity = min(max(e.capacity, rate), maxCapacity) }

// GetQueueDelay returns how long a packet sent now is predicted to wait at the bottleneck.
func (e *Estimator) GetQueueDelay(now timeline.Instant) time.Duration {
	return max(e.drainAt.Sub(now), 0)
}

// RecordSend adds a datagram of this size to the modelled queue.
func (e *Estimator) RecordSend(now timeline.Instant, datagramSize int) SendRecord {
	size := datagramSize + PacketOverhead
	if e.drainAt <= now || now.Sub(e.busyStart) > maxBusyPeriod {
		e.busyStart, e.busySize = now, 0
	}
	e.drainAt = max(e.drainAt, now).Add(e.capacity.GetTransmissionTime(size))
	e.busySize += uint32(size)
	e.totalSize += uint32(size)
	return SendRecord{
		SentAt: now, busyMicroseconds: int32(now - e.busyStart), queueMicroseconds: int32(e.drainAt - now),
		busySize: e.busySize, totalSize: e.totalSize, size: uint16(size),
	}
}

// RecordDelivery records that a packet arrived. arrivedAt is on the peer's clock, or 0 if unknown.
func (e *Estimator) RecordDelivery(now timeline.Instant, packet *SendRecord, arrivedAt timeline.Instant) {
	e.deliveredSize += uint32(packet.size)
	if start := packet.SentAt - timeline.Instant(packet.busyMicroseconds); start > e.sampleStart {
		e.sampleStart, e.sampleDeliveredSize = start, 0
	}
	e.sampleDeliveredSize += uint32(packet.size)
	if arrivedAt == 0 {
		return
	}
	e.forward.addSample(now, arrivedAt.Sub(packet.SentAt))
	queueDelay := arrivedAt.Sub(packet.SentAt) - e.forward.getMinimum()
	excess := queueDelay - time.Duration(packet.queueMicroseconds)*time.Microsecond
	if excess > excessThreshold+2*e.jitter {
		e.continueEpisode(now, packet, arrivedAt, excess)
		return
	}
	e.episode = checkpoint{}
	if packet.busySize == uint32(packet.size) {
		e.jitter += (max(excess, 0) - e.jitter) / 16
	}
	if now >= e.ceilingUntil {
		duration := time.Duration(packet.busyMicroseconds)*time.Microsecond + queueDelay + timingGuard + e.jitter/2
		e.AssumeCapacity(getRate(e.getPassedSize(packet.busySize, e.sampleDeliveredSize), duration))
	}
}

// getPassedSize estimates how much of sentSize passed the bottleneck, given what was delivered.
func (e *Estimator) getPassedSize(sentSize, deliveredSize uint32) float64 {
	return min(float64(sentSize), float64(deliveredSize)/(1-e.Loss.GetRate()))
}

// continueEpisode lowers the capacity to the delivered rate if the queue grows or overflows. A
// constant excess without loss is a longer route or another flow's queue, which sending less does
// not shorten.
func (e *Estimator) continueEpisode(now timeline.Instant, packet *SendRecord, arrivedAt timeline.Instant, excess time.Duration) {
	duration := arrivedAt.Sub(e.episode.time)
	if e.episode.time == 0 || duration > maxEpisode || packet.SentAt <= e.reducedAt {
		e.episode, e.episodeExcess = checkpoint{arrivedAt, packet.totalSize, e.deliveredSize}, excess
		return
	}
	sentSize := packet.totalSize - e.episode.sentSize
	if duration < minEpisode || int32(sentSize) <= 0 {
		return
	}
	// One burst of random loss can empty a short episode, so it lowers the rate by half at most.
	passedSize := max(e.getPassedSize(sentSize, e.deliveredSize-e.episode.deliveredSize), float64(sentSize)/2)
	isOverflowing := passedSize < 0.8*float64(sentSize) && duration > 2*minEpisode
	if excess-e.episodeExcess > minExcessGrowth+e.jitter || isOverflowing {
		e.reduceCapacity(now, getRate(passedSize, duration))
		e.drainAt = max(e.drainAt, now).Add(excess)
	}
}

func (e *Estimator) reduceCapacity(now timeline.Instant, rate Rate) {
	e.capacity = max(min(e.capacity, rate)*0.95, minCapacity)
	e.reducedAt = now
}

// RecordOutcome records the final outcome of a packet. Calls are in send order.
func (e *Estimator) RecordOutcome(now timeline.Instant, packet *SendRecord, isLost bool) {
	isOverloaded := e.episode.time != 0 || e.tailLossScore > tailLossThreshold/2
	if !isOverloaded {
		e.Loss.AddSample(isLost)
	}
	if e.tailLossScore == 0 {
		e.tailLoss = checkpoint{time: packet.SentAt, sentSize: packet.totalSize}
	} else if !isLost {
		e.tailLoss.deliveredSize += uint32(packet.size)
	}
	switch {
	case packet.IsFirst:
		e.isFirstLost = isLost
	case !packet.IsLast || packet.SentAt <= e.reducedAt:
	case isLost && !e.isFirstLost:
		if e.tailLossScore++; e.tailLossScore >= tailLossThreshold {
			e.applyCeiling(now, packet)
		}
	case !isLost && e.isFirstLost:
		e.tailLossScore = max(e.tailLossScore-tailLossPenalty, 0)
	case !isLost && !e.Loss.IsLossy():
		e.tailLossScore = max(e.tailLossScore-1, 0)
	}
}

func (e *Estimator) applyCeiling(now timeline.Instant, packet *SendRecord) {
	if duration := packet.SentAt.Sub(e.tailLoss.time); duration > 0 {
		e.reduceCapacity(now, getRate(e.getPassedSize(packet.totalSize-e.tailLoss.sentSize, e.tailLoss.deliveredSize), duration))
	}
	if now.Sub(e.ceilingUntil) > maxCeilingDuration {
		e.ceilingDuration = 0
	}
	e.ceilingDuration = min(max(2*e.ceilingDuration, minCeilingDuration), maxCeilingDuration)
	e.ceilingUntil, e.tailLossScore = now.Add(e.ceilingDuration), 0
}
