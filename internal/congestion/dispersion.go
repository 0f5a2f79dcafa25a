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
)

// dispersionMeter measures the bottleneck from the spacing at which neighbours in a batch arrive.
// Unlike queueing delay, that needs no knowledge of the empty path and ignores other flows' queues.
type dispersionMeter struct {
	// The previous packet with a known arrival.
	sentAt, arrivedAt timeline.Instant
	totalSize         uint32

	// size and seconds are decaying sums over the pairs.
	size, seconds float32
}

// addPacket returns true if packet forms a pair with the previous one.
func (m *dispersionMeter) addPacket(packet *SendRecord, arrivedAt timeline.Instant) (isPair bool) {
	size := uint32(packet.size)
	isPair = packet.SentAt == m.sentAt && packet.totalSize-size == m.totalSize && size >= minPairSize && arrivedAt >= m.arrivedAt
	if isPair {
		gap := min(arrivedAt.Sub(m.arrivedAt), time.Second)
		if m.size > 0 {
			expected := m.getRate().GetTransmissionTime(int(size))
			gap = min(gap, maxGapRatio*expected+timingGuard)
			decay := 1 - min(max(float32(expected)/float32(dispersionSpan), 1.0/maxPairCount), 1.0/minPairCount)
			m.size, m.seconds = m.size*decay, m.seconds*decay
		}
		m.size += float32(size)
		m.seconds += float32(max(gap, minPairGap).Seconds())
	}
	m.sentAt, m.arrivedAt, m.totalSize = packet.SentAt, arrivedAt, packet.totalSize
	return isPair
}

func (m *dispersionMeter) getRate() Rate { return Rate(m.size / m.seconds) }

// limitRate returns the lower of rate and the bottleneck's rate.
func (m *dispersionMeter) limitRate(rate Rate) Rate {
	if m.size == 0 {
		return rate
	}
	return min(rate, m.getRate())
}
