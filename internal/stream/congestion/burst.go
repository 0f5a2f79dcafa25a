package congestion

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// The meter samples the first packets of batches that are minBurstGap to maxBurstGap apart.
	minBurstGap = 30 * time.Millisecond
	maxBurstGap = 100 * time.Millisecond
	burstWindow = 128
	// A new path is assumed to have the bursts of a mobile link, with the weight of priorBurstCount samples.
	priorBurstDuration = 80 * time.Millisecond
	priorCorrelation   = 0.5
	priorBurstCount    = 8
	// A correlation below minCorrelation is noise, and one above maxCorrelation comes from an outage.
	minCorrelation, maxCorrelation = 0.15, 0.7
	// Packets that are closer than minBurstGap nearly always share a burst, so a few of them show that there is none.
	minAdjacentCorrelation = 0.3
	priorAdjacentCount     = 3
	// Independent loss beside the bursts dilutes both correlations, so that the bursts look shorter or absent. An adjacent correlation of
	// minMixedCorrelation, which is twice its noise, still shows them. They are then taken to last at least minMixedBurstDuration.
	minMixedCorrelation, minMixedBurstDuration = 0.08, 60 * time.Millisecond
)

// burstMeter measures how much more likely a packet is to be lost if one was lost a short time before.
type burstMeter struct {
	// The previous sampled packet.
	sentAt timeline.Instant
	isLost bool
	// sampleCount packets followed a loss. These are the means of their gaps and of their correlation with it.
	sampleCount             uint8
	gapSeconds, correlation float32
	duration                time.Duration
	// previousLossAt is when the previous packet was sent if it was lost, or 0. adjacentCount packets closely
	// followed a loss, with the mean correlation adjacentCorrelation.
	previousLossAt      timeline.Instant
	adjacentCorrelation float32
	adjacentCount       uint8
}

func (m *burstMeter) addOutcome(packet *SendRecord, isLost bool, loss *LossMeter) {
	if m.previousLossAt != 0 && packet.SentAt.Sub(m.previousLossAt) < minBurstGap {
		if m.adjacentCount == 0 {
			m.adjacentCount, m.adjacentCorrelation = priorAdjacentCount, 1
		}
		m.adjacentCount = min(m.adjacentCount+1, burstWindow)
		m.adjacentCorrelation += (getCorrelationSample(isLost, loss.GetRate()) - m.adjacentCorrelation) / float32(m.adjacentCount)
	}
	m.previousLossAt = 0
	if isLost {
		m.previousLossAt = packet.SentAt
	}
	gap := packet.SentAt.Sub(m.sentAt)
	if !packet.IsFirst || gap < minBurstGap {
		return
	}
	if m.isLost && gap <= maxBurstGap {
		m.addSample(gap, isLost, loss.GetRate())
	}
	m.sentAt, m.isLost = packet.SentAt, isLost
}

// getCorrelationSample returns a value whose mean, over the packets that follow a loss, is their correlation with it.
func getCorrelationSample(isLost bool, lossRate float64) float32 {
	if isLost {
		return 1
	}
	return float32(-lossRate / (1 - lossRate))
}

func (m *burstMeter) addSample(gap time.Duration, isLost bool, lossRate float64) {
	if m.sampleCount == 0 {
		m.sampleCount, m.gapSeconds, m.correlation = priorBurstCount, float32(gap.Seconds()), priorCorrelation
	}
	m.sampleCount = min(m.sampleCount+1, burstWindow)
	m.gapSeconds += (float32(gap.Seconds()) - m.gapSeconds) / float32(m.sampleCount)
	m.correlation += (getCorrelationSample(isLost, lossRate) - m.correlation) / float32(m.sampleCount)
	// In a two-state Markov chain with bursts of mean duration d, the correlation is exp(-gap / (d × (1 - lossRate))).
	m.duration = 0
	if m.correlation > minCorrelation {
		seconds := -float64(m.gapSeconds) / math.Log(min(float64(m.correlation), maxCorrelation)) / (1 - lossRate)
		m.duration = time.Duration(seconds * float64(time.Second))
	}
}

// GetBurstDuration returns the mean duration of a burst of loss, or 0 if losses are rare or independent.
func (e *Estimator) GetBurstDuration() time.Duration {
	switch {
	case !e.Loss.IsLossy() || e.bursts.adjacentCount > 0 && e.bursts.adjacentCorrelation < minAdjacentCorrelation:
		return 0
	case e.bursts.sampleCount == 0:
		return priorBurstDuration
	default:
		return e.bursts.duration
	}
}

// GetCautiousBurstDuration is GetBurstDuration for a sender that has no time to repair a burst that it has not expected.
func (e *Estimator) GetCautiousBurstDuration() time.Duration {
	if e.Loss.IsLossy() && (e.bursts.adjacentCount == 0 || e.bursts.adjacentCorrelation > minMixedCorrelation) {
		return max(e.GetBurstDuration(), minMixedBurstDuration)
	}
	return e.GetBurstDuration()
}
