package congestion

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// timingGuard lengthens a measured duration by the resolution of timestamps and scheduling.
	timingGuard = 2 * time.Millisecond
	// maxGrowth bounds the rise in one window of a peak that holds data back while the path is idle.
	maxGrowth = 1.1
	// maxPairGrowth bounds the rise for one pair of packets, whose spacing reordering can spoil.
	maxPairGrowth = 2.5
)

// capacitySample follows the delivered packets of one busy period. Every batch is thus a probe: the period's
// bytes divided by the time until its last packet arrived are a lower bound of the capacity.
type capacitySample struct {
	start         timeline.Instant
	deliveredSize uint32
	// The first packet with a known arrival, and the sizes up to and including it.
	firstArrival                      timeline.Instant
	firstBusySize, firstDeliveredSize uint32
}

// addDelivery reports whether packet belongs to the newest busy period.
func (s *capacitySample) addDelivery(packet *SendRecord) bool {
	start := packet.SentAt - timeline.Instant(packet.busyMicroseconds)
	if start > s.start {
		*s = capacitySample{start: start}
	}
	s.deliveredSize += uint32(packet.size)
	return start == s.start
}

// raisePeak takes the lower of two rates of packet's busy period. One counts from the first send, and is
// too high if the base delay hides a queue. The other counts from the first arrival, and is too high if
// jitter delayed that.
func (e *Estimator) raisePeak(now timeline.Instant, packet *SendRecord, arrivedAt timeline.Instant, queueDelay time.Duration) {
	s := &e.sample
	if s.firstArrival == 0 || packet.busySize <= s.firstBusySize {
		s.firstArrival, s.firstBusySize, s.firstDeliveredSize = arrivedAt, packet.busySize, s.deliveredSize
		return
	}
	guard := timingGuard + e.jitter/4
	sinceSend := time.Duration(packet.busyMicroseconds)*time.Microsecond + queueDelay + guard
	sinceArrival := max(arrivedAt.Sub(s.firstArrival), 0) + guard
	rate := min(
		getRate(e.getPassedSize(packet.busySize, s.deliveredSize)-float64(e.baseSize), sinceSend),
		getRate(e.getPassedSize(packet.busySize-s.firstBusySize, s.deliveredSize-s.firstDeliveredSize), sinceArrival),
		maxCapacity)
	if now < e.peerOffsetUntil {
		// The previous parent's queue hides the base delay, and so makes a sample far too high.
		rate = min(rate, e.peak)
	}
	e.provedPeak = max(e.provedPeak, rate)
	if rate > e.capacity {
		// Unlike a policer's bound, that of a queue ends with the proof that the queue passes more.
		e.peak, e.overload.bound.rate = max(e.peak, rate), max(e.overload.bound.rate, rate)
		e.updateCapacity(now)
	}
}

// growPeak follows a window without any queue. Under a backlog no batch may be large enough to prove more.
func (e *Estimator) growPeak() {
	if e.IsLimitingChunks && e.dispersion.isStale() {
		e.dispersion.forget()
	}
	if e.IsLimitingVideo || e.IsLimitingChunks {
		e.peak = max(e.peak, min(e.dispersion.limitRate(maxCapacity)*safeShare, e.capacity*maxGrowth))
	}
}

// followDispersion raises a peak that holds audio back far below what the spacing of arrivals shows. Speech cannot
// wait for growPeak: a new path starts at a rate that carries one voice.
func (e *Estimator) followDispersion(now timeline.Instant) {
	if rate := min(e.dispersion.limitRate(maxCapacity)*dispersionTolerance, e.peak*maxPairGrowth); e.IsLimitingChunks && rate > e.peak {
		e.peak = rate
		e.updateCapacity(now)
	}
}
