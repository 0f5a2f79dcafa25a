package congestion

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// minPairSize excludes packets whose transmission time is below the resolution of arrival times.
	minPairSize = 300
	minPairGap  = 200 * time.Microsecond
	// Jitter stretches or compresses all the pairs of a batch alike, so the mean covers gaps that total
	// dispersionSpan, and at least minPairCount and at most maxPairCount pairs.
	dispersionSpan = 200 * time.Millisecond
	minPairCount   = 6
	maxPairCount   = 64
	// maxGapRatio bounds a gap by the mean, so that a pause of the receiver counts as one slow pair.
	maxGapRatio = 3
	// slowRunLength consecutive gaps of slowGapRatio times the mean show a lower cap, and replace the mean.
	slowGapRatio  = 2
	slowRunLength = 4
	// One reordered packet spoils a pair, so fewer than trustedPairCount refute no proved rate.
	trustedPairCount = 4
	// A mean older than dispersionLifetime does not hold back audio or events: a rate that is too low forms no pairs.
	dispersionLifetime = time.Second
)

// dispersionMeter measures the bottleneck from the spacing at which neighbours in a batch arrive.
// Unlike queueing delay, that needs no knowledge of the empty path and ignores other flows' queues.
type dispersionMeter struct {
	// The previous packet with a known arrival.
	sentAt, arrivedAt timeline.Instant
	totalSize         uint32

	// mean decays, and slowRun holds the newest slowCount pairs, which were all slow.
	mean, slowRun pairSum
	slowCount     uint8
	// pairCount counts the pairs in mean up to trustedPairCount. The last arrived at pairedAt.
	pairCount uint8
	pairedAt  timeline.Instant
}

// pairSum totals the sizes of pairs' second packets, and the gaps before them.
type pairSum struct{ size, seconds float32 }

func (s *pairSum) addPair(size uint32, gap time.Duration) {
	s.size += float32(size)
	s.seconds += float32(max(gap, minPairGap).Seconds())
}

func (s *pairSum) getRate() Rate { return Rate(s.size / s.seconds) }

// addPacket returns true if packet forms a pair with the previous one.
func (m *dispersionMeter) addPacket(packet *SendRecord, arrivedAt timeline.Instant) (isPair bool) {
	size := uint32(packet.size)
	isPair = packet.SentAt == m.sentAt && packet.totalSize-size == m.totalSize && size >= minPairSize && arrivedAt >= m.arrivedAt
	if isPair {
		m.addPair(size, min(arrivedAt.Sub(m.arrivedAt), time.Second))
		m.pairCount, m.pairedAt = min(m.pairCount+1, trustedPairCount), arrivedAt
	}
	m.sentAt, m.arrivedAt, m.totalSize = packet.SentAt, arrivedAt, packet.totalSize
	return isPair
}

func (m *dispersionMeter) addPair(size uint32, gap time.Duration) {
	if m.pairCount < trustedPairCount {
		m.mean.addPair(size, gap)
		return
	}
	expected := m.mean.getRate().GetTransmissionTime(int(size))
	if gap < slowGapRatio*expected {
		m.slowRun, m.slowCount = pairSum{}, 0
	} else {
		m.slowRun.addPair(size, gap)
		m.slowCount++
	}
	if m.slowCount == slowRunLength {
		m.mean, m.slowRun, m.slowCount = m.slowRun, pairSum{}, 0
		return
	}
	decay := 1 - min(max(float32(expected)/float32(dispersionSpan), 1.0/maxPairCount), 1.0/minPairCount)
	m.mean = pairSum{m.mean.size * decay, m.mean.seconds * decay}
	m.mean.addPair(size, min(gap, maxGapRatio*expected+timingGuard))
}

func (m *dispersionMeter) forget() {
	m.mean, m.slowRun, m.slowCount, m.pairCount = pairSum{}, pairSum{}, 0, 0
}

func (m *dispersionMeter) isStale() bool { return m.arrivedAt.Sub(m.pairedAt) > dispersionLifetime }

func (m *dispersionMeter) isCurrent() bool { return m.pairCount >= trustedPairCount && !m.isStale() }

func (m *dispersionMeter) hasSample() bool { return m.mean.size > 0 }

// limitRate returns the lower of rate and the bottleneck's rate.
func (m *dispersionMeter) limitRate(rate Rate) Rate {
	if !m.hasSample() {
		return rate
	}
	return min(rate, m.mean.getRate())
}
