package congestion

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// Random loss takes the first packet of a batch and spares the last as often as the reverse, which
	// tailLossPenalty punishes threefold. By the resulting random walk, about one in 20,000 runs of
	// random loss reaches tailLossThreshold.
	tailLossPenalty   = 3
	tailLossThreshold = 16
	// A queue that is far overfilled drops first packets too. But unlike random loss it takes most of
	// each batch and, unlike a burst, not all: each delivered packet outweighs massLossPenalty lost ones.
	massLossPenalty      = 1.6
	maxMassLossIncrement = 5
	massLossThreshold    = 15
	cleanBatchPenalty    = 0.25
	// On stage a batch has only one or two packets, so the same shows in the runs of losses between deliveries. A burst counts as one
	// run of at most maxLossRunLength. The score rises from a loss of about 70%, which no link has at random.
	maxLossRunLength, lossRunPenalty, lossRunThreshold = 6, 2, 30
	// An empty token bucket passes small packets and drops their larger neighbours. The same random walk finds that in
	// batches that are too short to have a tail. Each packet has two neighbours.
	sizeLossThreshold = 2 * tailLossThreshold
	// A run's delivered rate must span several batches, and must be recent.
	minRunDuration = 200 * time.Millisecond
	maxRunDuration = 2 * time.Second

	// After an overflow the bound is overflowShare of the delivered rate, the sender holds back for
	// overflowHold, and the loss of the last one to two lossCheckpointInterval is forgotten.
	overflowShare          = 0.9
	overflowHold           = 150 * time.Millisecond
	lossCheckpointInterval = 1500 * time.Millisecond
	// A path that passes less than minPassedShare is more likely broken for a moment than that narrow.
	minPassedShare = 0.125

	// minQueueSpread is the range of delays, beyond jitter, that tells a queue from a policer.
	minQueueSpread = 15 * time.Millisecond
	// A policer passes bursts at any speed, so its bound lasts for a time that doubles with each detection.
	minPolicerDuration  = 6 * time.Second
	maxPolicerDuration  = time.Minute
	policerDoublingTime = 3 * time.Second
	// A lower bound starves the events, and is mostly the result of heavy loss or another sender, so it lasts one second.
	minLastingRate = 250 * Kbps
)

// overflowRun measures the traffic since the detector's scores were last 0.
type overflowRun struct {
	start                   timeline.Instant
	sentSize, deliveredSize uint32
	minDelay, maxDelay      time.Duration
}

// overflowDetector finds loss that the sender causes, at a token bucket or a full queue, from the
// sizes of the lost packets and their positions in their batches.
// It needs no estimate of delay or of random loss.
type overflowDetector struct {
	tailScore, massScore, sizeScore float32
	// lossRunLength counts the losses since the last delivery, up to maxLossRunLength.
	lossRunScore, lossRunLength int16
	previousSize                uint32
	wasPreviousLost             bool
	// The batch whose outcomes are being reported.
	isFirstLost               bool
	lostCount, deliveredCount int16
	run                       overflowRun

	detectedAt timeline.Instant
	// policer is the bound of a token bucket, which was last set for policerDuration.
	policer         bound
	policerDuration time.Duration
	// earlierLosses holds the loss meter as it was one to two, and zero to one, lossCheckpointInterval ago.
	earlierLosses    [2]LossMeter
	lossCheckpointAt timeline.Instant
}

// recordDelay records a packet's queueing delay.
func (d *overflowDetector) recordDelay(delay time.Duration) {
	d.run.minDelay, d.run.maxDelay = min(d.run.minDelay, delay), max(d.run.maxDelay, delay)
}

// recordOutcome returns true when the evidence of run suffices.
func (d *overflowDetector) recordOutcome(packet *SendRecord, isLost bool) bool {
	if packet.IsFirst {
		if d.tailScore == 0 && d.massScore == 0 && d.sizeScore == 0 && d.lossRunScore == 0 ||
			packet.SentAt.Sub(d.run.start) > maxRunDuration {
			d.run = overflowRun{start: packet.SentAt, minDelay: time.Hour}
		}
		d.isFirstLost, d.lostCount, d.deliveredCount = isLost, 0, 0
	}
	d.compareSizes(uint32(packet.size), isLost)
	d.run.sentSize += uint32(packet.size)
	if isLost {
		d.lostCount++
		d.lossRunLength = min(d.lossRunLength+1, maxLossRunLength)
	} else {
		d.lossRunScore, d.lossRunLength = min(max(d.lossRunScore+d.lossRunLength-lossRunPenalty, 0), 2*lossRunThreshold), 0
		d.deliveredCount++
		d.run.deliveredSize += uint32(packet.size)
	}
	if !packet.IsLast || d.deliveredCount == 0 {
		return false
	}
	increment := min(float32(d.lostCount)-massLossPenalty*float32(d.deliveredCount), maxMassLossIncrement)
	if d.isFirstLost && !isLost {
		// A burst ended inside the batch.
		increment = -max(increment, -increment)
	}
	d.massScore = max(d.massScore+increment, 0)
	switch {
	case isLost && !d.isFirstLost:
		d.tailScore++
	case !isLost && d.isFirstLost:
		d.tailScore = max(d.tailScore-tailLossPenalty, 0)
	case d.lostCount == 0:
		d.tailScore = max(d.tailScore-cleanBatchPenalty, 0)
	}
	return d.takeEvidence(packet)
}

// takeEvidence reports whether a score suffices after the batch that ends with packet, and if so resets the scores.
func (d *overflowDetector) takeEvidence(packet *SendRecord) bool {
	threshold := float32(tailLossThreshold)
	if d.policerDuration > 0 && packet.SentAt.Sub(d.policer.until) < maxPolicerDuration {
		// A policer that the path has had is likely to be met again.
		threshold /= 2
	}
	isRandom := d.tailScore < threshold && d.massScore < massLossThreshold && d.sizeScore < sizeLossThreshold &&
		d.lossRunScore < lossRunThreshold
	if isRandom || packet.SentAt.Sub(d.run.start) < minRunDuration {
		return false
	}
	d.tailScore, d.massScore, d.sizeScore, d.lossRunScore = 0, 0, 0, 0
	return true
}

func (d *overflowDetector) compareSizes(size uint32, isLost bool) {
	switch {
	case 2*max(size, d.previousSize) < 3*min(size, d.previousSize) || isLost && d.wasPreviousLost:
	case isLost == d.wasPreviousLost:
		d.sizeScore = max(d.sizeScore-cleanBatchPenalty, 0)
	case isLost == (size > d.previousSize):
		d.sizeScore++
	default:
		d.sizeScore = max(d.sizeScore-tailLossPenalty, 0)
	}
	d.previousSize, d.wasPreviousLost = size, isLost
}

// HasPolicer reports whether a token bucket has been found on the path.
func (e *Estimator) HasPolicer() bool { return e.overflow.policerDuration > 0 }

// IsPoliced reports whether the path has the bound of a token bucket that has not yet doubled.
func (e *Estimator) IsPoliced(now timeline.Instant) bool {
	return e.HasPolicer() && now.Sub(e.overflow.policer.until) < policerDoublingTime
}

// AssumePolicer makes the capacity from AssumeCapacity the bound of a token bucket that another connection has found. A full bucket
// passes the first probes at any speed, and finding it again takes seconds. The bound grows at once, so that
// successive handoffs do not lower it.
func (e *Estimator) AssumePolicer(now timeline.Instant) {
	d := &e.overflow
	d.policer, d.policerDuration = bound{max(e.capacity, minLastingRate), now, policerDoublingTime}, minPolicerDuration
}

// IsDroppingTails reports whether the last packets of a batch are likely to be lost first.
func (e *Estimator) IsDroppingTails() bool {
	return e.HasPolicer() || e.overflow.tailScore >= tailLossThreshold/4 || e.overload.isOverloaded
}

func (d *overflowDetector) checkpointLoss(now timeline.Instant, loss *LossMeter) {
	if d.lossCheckpointAt == 0 {
		// The loss that another connection has measured precedes every overflow of this one.
		d.earlierLosses[1] = *loss
	}
	if now >= d.lossCheckpointAt {
		d.earlierLosses, d.lossCheckpointAt = [2]LossMeter{d.earlierLosses[1], *loss}, now.Add(lossCheckpointInterval)
	}
}

// handleOverflow bounds the capacity by the rate that the run up to packet delivered.
func (e *Estimator) handleOverflow(now timeline.Instant, packet *SendRecord) {
	d, run := &e.overflow, &e.overflow.run
	// The loss that led to the detection was not random.
	e.Loss, d.earlierLosses[1], d.detectedAt = d.earlierLosses[0], d.earlierLosses[0], now
	passedSize := max(e.getPassedSize(run.sentSize, run.deliveredSize), minPassedShare*float64(run.sentSize))
	rate := getRate(passedSize, packet.SentAt.Sub(run.start)) * overflowShare
	e.peak = e.getConfirmedPeak()
	// A bound that doubles meets its policer again at less than twice the rate. Far more loss, beyond the random loss, is that
	// of a broken path.
	isRepeated := d.policer.until != 0 && now.Sub(d.policer.until) < maxPolicerDuration
	isBroken := isRepeated && 4*passedSize < float64(run.sentSize)
	isPolicer := run.maxDelay-run.minDelay < minQueueSpread+3*e.jitter && run.maxDelay < ownQueueDelay+2*e.jitter
	if isBroken || isPolicer && min(rate, e.capacity) < minLastingRate {
		d.policer, d.policerDuration = bound{min(rate, e.capacity), now.Add(time.Second), time.Second}, 0
	} else if isPolicer {
		if now.Sub(d.policer.until) > maxPolicerDuration {
			d.policerDuration = 0
		}
		if now >= d.policer.until {
			d.policerDuration = min(max(2*d.policerDuration, minPolicerDuration), maxPolicerDuration)
		}
		d.policer = bound{min(rate, e.capacity), now.Add(d.policerDuration), policerDoublingTime}
	} else {
		// Bursts of loss and other senders can make the delivered rate arbitrarily low.
		e.overload.setBound(now, min(max(rate, e.peak*competingShare), e.capacity))
	}
	e.updateCapacity(now)
	e.HoldUntil(now.Add(overflowHold))
}

// ForgetLoss discards all that the loss of the packets sent until now has shown, because the path's MTU has caused it.
func (e *Estimator) ForgetLoss(now timeline.Instant) {
	e.Loss, e.overflow, e.bursts = LossMeter{}, overflowDetector{detectedAt: now}, burstMeter{}
	e.updateCapacity(now)
}
