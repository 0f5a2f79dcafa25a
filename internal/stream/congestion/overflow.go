package congestion

import (
	"math"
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
)

// overflowRun measures the traffic since the detector's scores were last 0.
type overflowRun struct {
	start                   timeline.Instant
	sentSize, deliveredSize uint32
	minDelay, maxDelay      time.Duration
}

// overflowDetector finds loss that the sender causes, at a token bucket or a full queue, from the
// positions of the lost packets in their batches. It needs no estimate of delay or of random loss.
type overflowDetector struct {
	tailScore, massScore float32
	// The batch whose outcomes are being reported.
	isFirstLost               bool
	lostCount, deliveredCount int16
	run                       overflowRun
}

// recordDelay records a packet's queueing delay.
func (d *overflowDetector) recordDelay(delay time.Duration) {
	d.run.minDelay, d.run.maxDelay = min(d.run.minDelay, delay), max(d.run.maxDelay, delay)
}

// recordOutcome returns true when the evidence of run suffices.
func (d *overflowDetector) recordOutcome(packet *SendRecord, isLost bool) bool {
	if packet.IsFirst {
		if d.tailScore == 0 && d.massScore == 0 || packet.SentAt.Sub(d.run.start) > maxRunDuration {
			d.run = overflowRun{start: packet.SentAt, minDelay: time.Hour}
		}
		d.isFirstLost, d.lostCount, d.deliveredCount = isLost, 0, 0
	}
	d.run.sentSize += uint32(packet.size)
	if isLost {
		d.lostCount++
	} else {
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
	if d.tailScore < tailLossThreshold && d.massScore < massLossThreshold || packet.SentAt.Sub(d.run.start) < minRunDuration {
		return false
	}
	d.tailScore, d.massScore = 0, 0
	return true
}

const (
	cleanBatchPenalty = 0.25
	// A run's delivered rate must span several batches, and must be recent.
	minRunDuration = 200 * time.Millisecond
	maxRunDuration = 2 * time.Second

	// A policer passes bursts at any speed, so its rate stays a ceiling for a time that doubles with
	// each detection. A queue shows its rate in the delay, and needs only the time to drain.
	queueCeilingDuration = time.Second
	minCeilingDuration   = 6 * time.Second
	maxCeilingDuration   = time.Minute
	ceilingDoublingTime  = 3 * time.Second
	// minQueueSpread is the range of delays, beyond jitter, that tells a queue from a policer.
	minQueueSpread = 15 * time.Millisecond
)

// ceiling stops the estimate from rising after an overflow.
type ceiling struct {
	until    timeline.Instant
	duration time.Duration
	// policedRate is the rate of a policer, or 0.
	policedRate Rate
}

// getLimit returns the highest estimate allowed after the ceiling has ended. It leaves a policer's rate
// gradually, so that meeting the policer again loses little.
func (c *ceiling) getLimit(now timeline.Instant) Rate {
	if elapsed := now.Sub(c.until); c.policedRate != 0 && elapsed < maxCeilingDuration {
		return min(c.policedRate*Rate(math.Exp2(float64(elapsed)/float64(ceilingDoublingTime))), maxCapacity)
	}
	return maxCapacity
}

func (c *ceiling) isActive(now timeline.Instant) bool { return now < c.until }

func (c *ceiling) start(now timeline.Instant, rate Rate, isPolicer bool) {
	if c.policedRate = rate; !isPolicer {
		c.until, c.policedRate = now.Add(queueCeilingDuration), 0
		return
	}
	if now.Sub(c.until) > maxCeilingDuration {
		c.duration = 0
	}
	if !c.isActive(now) || c.duration == 0 {
		c.duration = min(max(2*c.duration, minCeilingDuration), maxCeilingDuration)
	}
	c.until = now.Add(c.duration)
}
