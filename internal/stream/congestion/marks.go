package congestion

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// A period has a standing queue if each of its packets has waited for minStandingDelay plus twice the jitter.
	minStandingDelay = 25 * time.Millisecond
	// Behind a queue of maxStandingDelay, every connection's window has stopped its video already. What keeps such a queue is other
	// traffic, such as a download.
	maxStandingDelay = 500 * time.Millisecond
	// A path's queue and loss are no evidence of a shared bottleneck if it takes maxOwnShare of its slowest link by itself.
	maxOwnShare = 1.0 / 3

	// A baseline is the mean of about baselinePeriodCount periods, and is used from minBaselineCount periods on.
	baselinePeriodCount, minBaselineCount = 16, 2
	// maxBaseline is the loss of the worst supported link. More is congestion, even if a path has never seen less.
	maxBaseline = 0.4
	// The deviation of the marks starts at initialDeviation, and counts as at least minDeviation.
	initialDeviation, minDeviation = 0.2, 0.03
	// maxExcess bounds one path's evidence, in deviations, so that no single path can make its group congested.
	maxExcess = 2.0
	// maxBaselineRise bounds a sample of the baseline, in deviations, so that congestion which is not detected yet hardly raises it.
	maxBaselineRise = 3.0
	// reliefWeight is the weight of a sample in a period in which the whole group has had fewer marks than its baselines.
	reliefWeight = 0.4
)

// periodMeter collects the feedback of one path in one SharingPeriod.
type periodMeter struct {
	// Packets that were sent before countedFrom show the load before the last decrease, and are left out.
	countedFrom                           timeline.Instant
	outcomeCount, lostCount, arrivalCount uint32
	// startSize is Estimator.deliveredSize at the start of the period.
	startSize                            uint32
	minQueueDelay, previousMinQueueDelay time.Duration
}

func (m *periodMeter) addArrival(packet *SendRecord, queueDelay time.Duration) {
	if packet.SentAt >= m.countedFrom {
		if m.arrivalCount == 0 || queueDelay < m.minQueueDelay {
			m.minQueueDelay = queueDelay
		}
		m.arrivalCount++
	}
}

func (m *periodMeter) addOutcome(packet *SendRecord, isLost bool) {
	if packet.SentAt >= m.countedFrom {
		m.outcomeCount++
		if isLost {
			m.lostCount++
		}
	}
}

// takeMarks ends a period of length elapsed. It returns the share of the packets that were marked, which means that they were
// lost or met a standing queue of other traffic, and the delivered rate. isKnown is false if the period had no feedback.
func (e *Estimator) takeMarks(elapsed time.Duration) (markRate float64, deliveredRate Rate, isKnown bool) {
	m := e.period
	e.period = periodMeter{countedFrom: m.countedFrom, startSize: e.deliveredSize, previousMinQueueDelay: m.previousMinQueueDelay}
	deliveredRate = getRate(float64(e.deliveredSize-m.startSize), elapsed)
	if m.outcomeCount == 0 {
		return 0, deliveredRate, false
	}
	markRate = float64(m.lostCount) / float64(m.outcomeCount)
	if m.arrivalCount > 1 {
		e.period.previousMinQueueDelay = m.minQueueDelay
		// A queue that drains needs no further decrease.
		isDraining := m.minQueueDelay < m.previousMinQueueDelay-minStandingDelay
		isStanding := m.minQueueDelay > minStandingDelay+2*e.jitter && m.minQueueDelay < maxStandingDelay
		if isStanding && !isDraining && !e.fillsOwnLink(deliveredRate) {
			markRate = 1
		}
	}
	return markRate, deliveredRate, true
}

// fillsOwnLink reports whether deliveredRate is so much of the slowest link that the path's own estimate controls that link.
func (e *Estimator) fillsOwnLink(deliveredRate Rate) bool {
	return !e.isProvisioned && deliveredRate >= maxOwnShare*e.dispersion.limitRate(maxCapacity)
}

// trend says how a period has affected a member's group, and so how its marks change its baseline.
type trend uint8

const (
	trendSteady trend = iota
	// trendRelieved means that the group had fewer marks than its baselines, which therefore include earlier congestion.
	trendRelieved
	// trendUnavoidable means that the group had an excess of marks although its level was at the floor. The sender's load does not
	// cause those marks, so they become part of the baselines, and the level grows again.
	trendUnavoidable
	// trendCongested means that the marks are the result of the load, and say nothing about the member's own link.
	trendCongested
)

// baseline is the mark rate that a path's own link causes, such as the loss of its Wi-Fi.
type baseline struct {
	mean, variance float64
	periodCount    int
}

func (b *baseline) getDeviation() float64 { return max(math.Sqrt(b.variance), minDeviation) }

// getExcess returns by how many standard deviations markRate exceeds the baseline.
func (b *baseline) getExcess(markRate float64) float64 {
	return min(max((markRate-b.mean)/b.getDeviation(), -maxExcess), maxExcess)
}

func (b *baseline) addPeriod(markRate float64, groupTrend trend) {
	difference := markRate - b.mean
	switch {
	case groupTrend == trendCongested:
	case b.periodCount == 0:
		*b = baseline{mean: markRate, variance: initialDeviation * initialDeviation, periodCount: 1}
	case groupTrend == trendRelieved:
		b.mean += reliefWeight * (min(markRate, maxBaseline) - b.mean)
		b.variance *= 1 - reliefWeight
	default:
		if groupTrend == trendSteady {
			difference = min(difference, maxBaselineRise*b.getDeviation())
		}
		b.periodCount = min(b.periodCount+1, baselinePeriodCount)
		b.mean += difference / float64(b.periodCount)
		b.variance += (difference*difference - b.variance) / float64(b.periodCount)
	}
	b.mean = min(b.mean, maxBaseline)
}
