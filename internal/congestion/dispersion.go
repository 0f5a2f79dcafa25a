package congestion

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	pairCount = 7
	// minPairSize excludes packets whose transmission time is below the resolution of arrival times.
	minPairSize = 300
	minPairGap  = 200 * time.Microsecond
)

// dispersionMeter measures the bottleneck from the spacing at which neighbours in a batch arrive.
// Unlike queueing delay, that needs no knowledge of the empty path and ignores other flows' queues.
type dispersionMeter struct {
	// The previous packet with a known arrival.
	sentAt, arrivedAt timeline.Instant
	totalSize         uint32

	// A ring of the newest pairs. An unused element has no size.
	pairs [pairCount]struct{ size, microseconds uint32 }
	next  uint8
}

// addPacket returns true if packet forms a pair with the previous one.
func (m *dispersionMeter) addPacket(packet *SendRecord, arrivedAt timeline.Instant) (isPair bool) {
	size := uint32(packet.size)
	isPair = packet.SentAt == m.sentAt && packet.totalSize-size == m.totalSize && size >= minPairSize && arrivedAt >= m.arrivedAt
	if isPair {
		m.pairs[m.next].size, m.pairs[m.next].microseconds = size, uint32(max(min(arrivedAt.Sub(m.arrivedAt), time.Second), minPairGap).Microseconds())
		m.next = (m.next + 1) % pairCount
	}
	m.sentAt, m.arrivedAt, m.totalSize = packet.SentAt, arrivedAt, packet.totalSize
	return isPair
}

// limitRate returns the lower of rate and the bottleneck's rate. That is the higher of the pairs' mean,
// which a pause of the receiver lowers, and their median, which a coarse clock lowers.
func (m *dispersionMeter) limitRate(rate Rate) Rate {
	var size, microseconds uint32
	for _, pair := range &m.pairs {
		size, microseconds = size+pair.size, microseconds+pair.microseconds
	}
	mean := Rate(size) * 1e6 / Rate(max(microseconds, 1))
	if size == 0 || mean >= rate {
		return rate
	}
	rates := make([]Rate, 0, pairCount)
	for _, pair := range &m.pairs {
		if pair.size > 0 {
			rates = append(rates, Rate(pair.size)*1e6/Rate(pair.microseconds))
		}
	}
	slices.Sort(rates)
	return min(rate, max(mean, rates[len(rates)/2]))
}
