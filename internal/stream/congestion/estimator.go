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
	minCapacity     = 56 * Kbps
	maxCapacity     = 50_000 * Kbps
	// maxQueueDelay bounds the modelled queue, as a real queue is bounded, so that data which is sent
	// regardless of it cannot block the rest for long.
	maxQueueDelay = 400 * time.Millisecond

	// A standing queue cannot be told from a longer path. So the sender holds back what can wait: for
	// drainHold after the modelled queue has been busy for maxSaturation, and for twice that while it
	// lowers the base delay by minBaseDrop.
	drainHold     = 50 * time.Millisecond
	maxSaturation = 1500 * time.Millisecond
	minBaseDrop   = 15 * time.Millisecond
	// maxAsymmetry covers the error of two class clocks. A path that is more asymmetric looks like a
	// queue for peerOffsetLifetime at most.
	maxAsymmetry       = 20 * time.Millisecond
	peerOffsetLifetime = 2 * time.Second

	cautiousShare = 0.88

	// maxRandomLossRate keeps the loss at a full queue from being counted as capacity.
	maxRandomLossRate = 0.45
	// maxBusyPeriod restarts the capacity sample, so that it reflects the recent path.
	maxBusyPeriod = 600 * time.Millisecond
	// timingGuard lengthens a capacity sample by the resolution of timestamps and scheduling.
	timingGuard     = 2 * time.Millisecond
	initialJitter   = 10 * time.Millisecond
	maxJitterSample = 40 * time.Millisecond

	// The path is overloaded if every packet of a window is later than predicted by excessThreshold
	// plus twice the jitter. A window outlasts a swing of jitter and a scheduling pause at either end.
	windowDuration  = 100 * time.Millisecond
	excessThreshold = 10 * time.Millisecond
	// One window lowers the capacity to no less than maxReduction of it, because a burst of loss or a
	// pause of the media can make the delivered rate arbitrarily low.
	minReduction, maxReduction = 0.95, 0.7
	// The first burstStrikeCount overloads may be another sender's burst, which a pause drains. They leave
	// burstReduction of the rate that the spacing of arrivals confirms.
	burstStrikeCount = 4
	burstReduction   = 0.8
	// maxGrowth bounds the rise in one window of a capacity that holds data back while the path is idle.
	maxGrowth = 1.1
	// From recoveryDelay after a reduction, each window closes one part in recoveryDivisor of the gap to the peak.
	recoveryDelay   = 400 * time.Millisecond
	recoveryDivisor = 4
	// After an overflow the capacity is overflowReduction of the delivered rate, the sender holds back for
	// overflowHold, and the loss of the last one to two lossCheckpointInterval is forgotten.
	overflowReduction      = 0.9
	overflowHold           = 150 * time.Millisecond
	lossCheckpointInterval = 1500 * time.Millisecond
	// A queue above ownQueueDelay that outlasts competitionStrikeCount overloads and competitionOnset is another flow's, or
	// a longer route. The sender then takes competingShare of the bottleneck, until it has seen no overload
	// for as long as the queue has lasted, or for competitionTimeout.
	competitionStrikeCount = 2
	ownQueueDelay          = 70 * time.Millisecond
	competitionOnset       = 1500 * time.Millisecond
	competingShare         = 0.5
	competitionTimeout     = 4 * time.Second
	// dispersionTolerance keeps the noise of a few pairs from lowering the capacity.
	dispersionTolerance = 0.75
)

// SendRecord is what the estimator needs to know about a packet when its outcome is reported.
type SendRecord struct {
	SentAt timeline.Instant
	// busyMicroseconds and busySize measure the modelled bottleneck's busy period up to this packet,
	// and queueMicroseconds is its predicted queueing delay.
	busyMicroseconds, queueMicroseconds int32
	busySize                            uint32
	// totalSize and correctionMicroseconds are the estimator's running totals.
	totalSize, correctionMicroseconds uint32
	size                              uint16
	// IsFirst and IsLast mark the ends of a batch.
	IsFirst, IsLast bool
}

// GetQueueDelay returns how long the packet was predicted to take through the bottleneck.
func (r *SendRecord) GetQueueDelay() time.Duration {
	return time.Duration(r.queueMicroseconds) * time.Microsecond
}

// capacitySample follows the delivered packets of one busy period.
type capacitySample struct {
	start         timeline.Instant
	deliveredSize uint32
	// The first packet with a known arrival, and the sizes up to and including it.
	firstArrival                      timeline.Instant
	firstBusySize, firstDeliveredSize uint32
}

// window collects the packets that arrive in one windowDuration.
type window struct {
	start, firstSentAt      timeline.Instant
	sentSize, deliveredSize uint32
	minExcess               time.Duration
	sampleCount             int
}

// Estimator models a path as one bottleneck queue followed by random loss, and corrects the model
// with the arrival times that acknowledgements report. Every batch is also a probe: the bytes of a
// busy period divided by the time until its last packet arrived are a lower bound of the capacity
// that jitter can only lower, so the estimate rises without padding.
type Estimator struct {
	DelayMeter
	// Loss counts only packets outside overload, so it is the loss that redundancy can overcome.
	Loss LossMeter
	// AvoidsQueue gives up some throughput so that the real queue stays empty.
	AvoidsQueue bool
	// IsLimiting is set while data that is known to be needed waits for the estimate.
	IsLimiting bool

	capacity Rate
	// peak is the highest capacity that arrivals have proved and nothing has refuted.
	peak Rate
	// base is the one-way delay of an empty queue, and jitter the mean delay above it without a queue.
	base   minimumFilter
	jitter time.Duration
	// baseSize is the size of the packet that set the base, whose transmission time the base includes.
	baseSize        uint32
	peerOffset      time.Duration
	peerOffsetUntil timeline.Instant
	// queuedSince is when the first of the packets left that all found more of a queue than the sender
	// allows itself, or 0.
	queuedSince timeline.Instant

	// The modelled queue empties at drainAt.
	drainAt, busyStart       timeline.Instant
	busySize                 uint32
	totalSize, deliveredSize uint32
	// idleAt is when it was last empty or drained by a hold.
	idleAt, holdUntil timeline.Instant

	sample capacitySample

	window       window
	isOverloaded bool
	// correctionMicroseconds totals the corrections of the modelled queue. The last overload was at
	// reducedAt.
	correctionMicroseconds         uint32
	reducedAt                      timeline.Instant
	strikeCount                    int
	competingSince, competingUntil timeline.Instant

	dispersion dispersionMeter
	overflow   overflowDetector
	overflowAt timeline.Instant
	ceiling    ceiling
	// earlierLosses holds Loss as it was one to two, and zero to one, lossCheckpointInterval ago.
	earlierLosses    [2]LossMeter
	lossCheckpointAt timeline.Instant
}

// NewEstimator returns the estimator of a path about which nothing is known.
func NewEstimator() Estimator { return Estimator{capacity: initialCapacity, jitter: initialJitter} }

// GetCapacity returns the rate that the bottleneck passes, packets lost after it included.
func (e *Estimator) GetCapacity() Rate { return e.capacity }

// GetLinkCapacity is GetCapacity without the reductions that other senders have just caused.
func (e *Estimator) GetLinkCapacity(now timeline.Instant) Rate {
	if e.isCompeting(now) && now.Sub(e.competingSince) > competitionTimeout {
		return e.capacity
	}
	return max(e.capacity, e.getConfirmedCapacity())
}

// SetProvisioned gives the path the highest capacity.
func (e *Estimator) SetProvisioned() { e.capacity = maxCapacity }

// AssumeCapacity starts from the capacity that another connection over the same link has measured.
func (e *Estimator) AssumeCapacity(capacity Rate) {
	e.capacity = min(max(capacity*minReduction, minCapacity), maxCapacity)
	e.peak = e.capacity
}

// AssumePeerOffset gives the peer's clock minus the local clock, as known from the class clock. A
// connection that starts behind another's queue never sees the empty path, but with the offset the
// delay of the acknowledgements bounds the base delay.
func (e *Estimator) AssumePeerOffset(now timeline.Instant, offset time.Duration) {
	e.peerOffset, e.peerOffsetUntil = offset, now.Add(peerOffsetLifetime)
}

// AddRoundTrip is DelayMeter.AddRoundTrip with the bound of AssumePeerOffset.
func (e *Estimator) AddRoundTrip(now timeline.Instant, forward, backward, queueDelay time.Duration) {
	if bound := backward + 2*e.peerOffset + maxAsymmetry; now < e.peerOffsetUntil && bound < forward {
		e.base.addSample(now, bound)
		forward, queueDelay = bound, 0
	}
	e.DelayMeter.AddRoundTrip(now, forward, backward, queueDelay)
}

// CompareCapacity reports whether arrivals have proved a capacity of at least rate, and whether their
// spacing has shown a lower one. A new connection knows neither.
func (e *Estimator) CompareCapacity(rate Rate) (isAbove, isBelow bool) {
	return e.peak >= rate, e.dispersion.limitRate(rate) < rate
}

// HoldUntil makes IsHolding true until at least end.
func (e *Estimator) HoldUntil(end timeline.Instant) { e.holdUntil = max(e.holdUntil, end) }

// IsHolding reports whether only data that cannot wait should be sent, so that the real queue drains.
func (e *Estimator) IsHolding(now timeline.Instant) bool { return now < e.holdUntil }

// GetQueueDelay returns how long a packet sent now is predicted to wait at the bottleneck.
func (e *Estimator) GetQueueDelay(now timeline.Instant) time.Duration {
	return max(e.drainAt.Sub(now), 0)
}

func (e *Estimator) extendQueue(now timeline.Instant, duration time.Duration) {
	e.drainAt = now.Add(min(e.GetQueueDelay(now)+duration, maxQueueDelay))
}

// RecordSend adds a datagram of this size to the modelled queue.
func (e *Estimator) RecordSend(now timeline.Instant, datagramSize int) SendRecord {
	size := datagramSize + PacketOverhead
	if e.drainAt <= now {
		e.idleAt = now
	} else if now.Sub(e.idleAt) > maxSaturation {
		e.idleAt, e.holdUntil = now, e.drainAt.Add(drainHold)
	}
	if e.drainAt <= now || now.Sub(e.busyStart) > maxBusyPeriod {
		e.busyStart, e.busySize = now, 0
	}
	rate := e.capacity
	if e.AvoidsQueue {
		rate *= cautiousShare
	}
	e.extendQueue(now, rate.GetTransmissionTime(size))
	e.busySize += uint32(size)
	e.totalSize += uint32(size)
	return SendRecord{
		SentAt: now, busyMicroseconds: int32(now - e.busyStart), queueMicroseconds: int32(e.drainAt - now),
		busySize: e.busySize, totalSize: e.totalSize, correctionMicroseconds: e.correctionMicroseconds, size: uint16(size),
	}
}

// RecordDelivery records that a packet arrived. arrivedAt is on the peer's clock, or 0 if unknown.
func (e *Estimator) RecordDelivery(now timeline.Instant, packet *SendRecord, arrivedAt timeline.Instant) {
	e.deliveredSize += uint32(packet.size)
	start := packet.SentAt - timeline.Instant(packet.busyMicroseconds)
	if start > e.sample.start {
		e.sample = capacitySample{start: start}
	}
	e.sample.deliveredSize += uint32(packet.size)
	if arrivedAt == 0 {
		return
	}
	if drop := e.base.getMinimum() - arrivedAt.Sub(packet.SentAt); drop > minBaseDrop && e.window.start != 0 && packet.SentAt.Sub(e.holdUntil) < drainHold {
		e.holdUntil = max(e.holdUntil, now.Add(2*drainHold))
	}
	e.base.addSample(now, arrivedAt.Sub(packet.SentAt))
	queueDelay := arrivedAt.Sub(packet.SentAt) - e.base.getMinimum()
	if queueDelay == 0 {
		e.baseSize = uint32(packet.size)
	}
	if queueDelay < ownQueueDelay+2*e.jitter {
		e.queuedSince, e.strikeCount = 0, 0
	} else if e.queuedSince == 0 {
		e.queuedSince = packet.SentAt
	} else if e.strikeCount >= competitionStrikeCount && packet.SentAt.Sub(e.queuedSince) > competitionOnset {
		if !e.isCompeting(now) {
			e.competingSince = e.queuedSince
		}
		e.competingUntil, e.strikeCount, e.drainAt, e.ceiling.until = e.getCompetitionEnd(now), 0, now, 0
		e.limitCapacity(now)
	}
	e.overflow.recordDelay(queueDelay)
	if previous := e.capacity; e.dispersion.addPacket(packet, arrivedAt) {
		if e.limitCapacity(now); e.capacity < previous*dispersionTolerance && !e.isCompeting(now) {
			// What was sent since packet is in a queue that drains more slowly than the model assumed.
			drainAt := packet.SentAt.Add(queueDelay + e.capacity.GetTransmissionTime(int(e.totalSize-packet.totalSize)))
			e.correctQueue(now, max(drainAt.Sub(max(e.drainAt, now)), 0))
		}
	}
	correction := time.Duration(e.correctionMicroseconds-packet.correctionMicroseconds) * time.Microsecond
	excess := queueDelay - packet.GetQueueDelay() - correction
	e.addToWindow(now, packet, arrivedAt, excess)
	if e.isOverloaded || e.isCompeting(now) {
		return
	}
	if packet.busySize == uint32(packet.size) && correction == 0 {
		e.jitter += (min(max(excess, 0), maxJitterSample) - e.jitter) / 32
	}
	if start == e.sample.start && !e.ceiling.isActive(now) {
		e.raiseCapacity(now, packet, arrivedAt, queueDelay)
	}
}

func (e *Estimator) isCompeting(now timeline.Instant) bool { return now < e.competingUntil }

// limitCapacity applies the rate that dispersion shows. Beside a flow that keeps the queue full, delay
// says nothing about this sender, so it takes a fixed share of that rate.
func (e *Estimator) limitCapacity(now timeline.Instant) {
	if e.isCompeting(now) && !e.ceiling.isActive(now) {
		e.capacity = max(e.dispersion.limitRate(e.peak)*competingShare, minCapacity)
	} else if limit := e.dispersion.limitRate(e.capacity); limit < e.capacity*dispersionTolerance {
		e.reduceCapacity(now, limit)
		e.peak = limit
	}
}

// raiseCapacity takes the lower of two rates of packet's busy period. One counts from the first send,
// and is too high if the base delay hides a queue. The other counts from the first arrival, and is too
// high if jitter delayed that.
func (e *Estimator) raiseCapacity(now timeline.Instant, packet *SendRecord, arrivedAt timeline.Instant, queueDelay time.Duration) {
	s := &e.sample
	if s.firstArrival == 0 || packet.busySize <= s.firstBusySize {
		s.firstArrival, s.firstBusySize, s.firstDeliveredSize = arrivedAt, packet.busySize, s.deliveredSize
		return
	}
	guard := timingGuard + e.jitter/4
	sinceSend := time.Duration(packet.busyMicroseconds)*time.Microsecond + queueDelay
	rate := min(
		getRate(e.getPassedSize(packet.busySize, s.deliveredSize)-float64(e.baseSize), sinceSend+guard),
		getRate(e.getPassedSize(packet.busySize-s.firstBusySize, s.deliveredSize-s.firstDeliveredSize), max(arrivedAt.Sub(s.firstArrival), 0)+guard))
	if rate > e.peak {
		e.peak = max(e.peak, min(rate, e.ceiling.getLimit(now)))
	}
	e.capacity = max(e.capacity, min(rate, e.peak))
}

// getPassedSize estimates how much of sentSize passed the bottleneck, given what was delivered.
func (e *Estimator) getPassedSize(sentSize, deliveredSize uint32) float64 {
	return min(float64(sentSize), float64(deliveredSize)/(1-min(e.Loss.GetRate(), maxRandomLossRate)))
}

func (e *Estimator) addToWindow(now timeline.Instant, packet *SendRecord, arrivedAt timeline.Instant, excess time.Duration) {
	w := &e.window
	w.minExcess = min(w.minExcess, excess)
	w.sampleCount++
	duration, sentSize := arrivedAt.Sub(w.start), packet.totalSize-w.sentSize
	if w.start != 0 {
		if duration < windowDuration || w.sampleCount < 3 || int32(sentSize) <= 0 {
			return
		}
		wasOverloaded := e.isOverloaded
		if e.isOverloaded = w.minExcess > excessThreshold+2*e.jitter; e.isOverloaded {
			// A burst of random loss inside the window says nothing about the bottleneck.
			passedSize := e.getPassedSize(sentSize, e.deliveredSize-w.deliveredSize)
			if e.Loss.IsLossy() {
				passedSize = float64(sentSize)
			}
			if wasOverloaded && !e.isCompeting(now) && e.strikeCount >= burstStrikeCount {
				// Not a spike. A capacity far above what was being sent would take many windows to come down.
				e.capacity = max(min(e.capacity, getRate(float64(sentSize), duration)/maxReduction), minCapacity)
			}
			excess -= e.handleOverload(now, getRate(passedSize, duration))
		} else if now.Sub(e.reducedAt) > recoveryDelay && !e.isCompeting(now) && !e.ceiling.isActive(now) {
			e.recoverCapacity(now)
		}
	}
	*w = window{arrivedAt, packet.SentAt, packet.totalSize, e.deliveredSize, excess, 1}
}

// recoverCapacity follows a window without overload. Jitter and other senders' bursts pass, and under a
// backlog no batch is large enough to show it.
func (e *Estimator) recoverCapacity(now timeline.Instant) {
	if e.IsLimiting && e.window.minExcess < e.jitter {
		e.peak = max(e.peak, min(e.dispersion.limitRate(e.capacity*maxGrowth/minReduction), e.ceiling.getLimit(now)))
		e.capacity = max(e.capacity, e.getConfirmedCapacity())
	}
	e.capacity += max(e.getConfirmedCapacity()-e.capacity, 0) / recoveryDivisor
}

// getConfirmedCapacity returns a rate just below what both the peak and the spacing of arrivals allow.
func (e *Estimator) getConfirmedCapacity() Rate { return e.dispersion.limitRate(e.peak) * minReduction }

// handleOverload lowers the capacity toward the delivered rate, and adds the window's excess to the
// modelled queue so that the sender pauses until the real one has drained. It returns that excess.
func (e *Estimator) handleOverload(now timeline.Instant, deliveredRate Rate) time.Duration {
	if e.isCompeting(now) {
		e.competingUntil = e.getCompetitionEnd(now)
		return 0
	}
	if e.strikeCount++; e.strikeCount > competitionStrikeCount {
		e.peak *= minReduction
	}
	excess := e.window.minExcess - e.jitter/2
	limit := e.capacity
	if e.window.firstSentAt > e.reducedAt {
		limit *= minReduction
	}
	floor := e.capacity * maxReduction
	if e.strikeCount <= burstStrikeCount {
		floor = max(floor, e.dispersion.limitRate(e.peak)*burstReduction)
	}
	e.reduceCapacity(now, min(max(deliveredRate, floor), limit))
	e.correctQueue(now, excess)
	return excess
}

func (e *Estimator) correctQueue(now timeline.Instant, excess time.Duration) {
	e.extendQueue(now, excess)
	e.correctionMicroseconds += uint32(excess.Microseconds())
}

func (e *Estimator) reduceCapacity(now timeline.Instant, rate Rate) {
	e.capacity, e.reducedAt = max(min(e.capacity, rate), minCapacity), now
}

// RecordOutcome records the final outcome of a packet. Calls are in send order.
func (e *Estimator) RecordOutcome(now timeline.Instant, packet *SendRecord, isLost bool) {
	if now >= e.lossCheckpointAt {
		e.earlierLosses, e.lossCheckpointAt = [2]LossMeter{e.earlierLosses[1], e.Loss}, now.Add(lossCheckpointInterval)
	}
	if packet.SentAt <= e.overflowAt {
		return
	}
	if !e.isOverloaded {
		e.Loss.AddSample(now, isLost)
	}
	if !e.overflow.recordOutcome(packet, isLost) {
		return
	}
	// The loss that led to the detection was not random.
	e.Loss, e.earlierLosses[1], e.overflowAt = e.earlierLosses[0], e.earlierLosses[0], now
	run := &e.overflow.run
	rate := getRate(e.getPassedSize(run.sentSize, run.deliveredSize), packet.SentAt.Sub(run.start)) * overflowReduction
	isPolicer := run.maxDelay-run.minDelay < minQueueSpread+3*e.jitter && run.maxDelay < ownQueueDelay+2*e.jitter
	if e.peak = e.dispersion.limitRate(e.peak); isPolicer {
		e.reduceCapacity(now, rate)
		e.peak = e.capacity
	} else {
		// Bursts of loss and other senders can make the delivered rate arbitrarily low.
		e.reduceCapacity(now, max(rate, e.peak*competingShare))
	}
	e.ceiling.start(now, e.capacity, isPolicer)
	e.holdUntil = now.Add(overflowHold)
}

// getCompetitionEnd expects another flow to last as long again, so that a short burst costs little.
func (e *Estimator) getCompetitionEnd(now timeline.Instant) timeline.Instant {
	return now.Add(min(now.Sub(e.competingSince), competitionTimeout))
}
