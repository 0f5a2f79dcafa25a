package congestion

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// The path is overloaded if every packet of a window is later than predicted by excessThreshold
	// plus twice the jitter. A window outlasts a swing of jitter and a scheduling pause at either end.
	windowDuration  = 100 * time.Millisecond
	minWindowCount  = 3
	excessThreshold = 10 * time.Millisecond
	// The bound of an overload may be another sender's doing, so it is short.
	overloadDuration = 400 * time.Millisecond
	// A second sender halves what the path passes for a moment, and a pause drains its queue. So the bound is at least
	// transientShare of the peak, unless the path passes less than collapseShare of what is offered. Below staleShare
	// of the peak, the path has changed.
	transientShare, collapseShare, staleShare = 0.85, 0.4, 0.25
	// On a lossy link the second sender is a standby after a burst, when the repairs need the whole link.
	lossyTransientShare = 0.97

	// A queue above ownQueueDelay that outlasts minCompetitionOverloadCount overloads and competitionOnset is another
	// flow's, or a longer route. The sender then takes competingShare of the bottleneck, until it has seen no
	// overload for as long as the queue has lasted, or for competitionTimeout.
	minCompetitionOverloadCount = 2
	ownQueueDelay               = 70 * time.Millisecond
	competitionOnset            = 1500 * time.Millisecond
	competingShare              = 0.5
	competitionTimeout          = 4 * time.Second
)

// window collects the packets that arrive in one windowDuration.
type window struct {
	// The first packet's arrival and predicted departure from the bottleneck, and the running totals at it.
	start, departure        timeline.Instant
	firstSentAt             timeline.Instant
	sentSize, deliveredSize uint32
	// longestGap is the longest time without an arrival. It includes the transmission of gapEndSize bytes.
	gapEndSize            uint32
	lastArrival           timeline.Instant
	longestGap, minExcess time.Duration
	count                 int
}

// overloadDetector finds a queue that the model did not predict.
type overloadDetector struct {
	window       window
	bound        bound
	isOverloaded bool
}

func (d *overloadDetector) setBound(now timeline.Instant, rate Rate) {
	d.bound = bound{rate: rate, until: now.Add(overloadDuration), doublingTime: overloadDuration}
}

func (e *Estimator) detectOverload(now timeline.Instant, packet *SendRecord, arrivedAt timeline.Instant, excess time.Duration) {
	w := &e.overload.window
	departure := packet.SentAt.Add(packet.GetQueueDelay())
	if w.start != 0 {
		if gap := arrivedAt.Sub(w.lastArrival); gap > w.longestGap {
			w.longestGap, w.gapEndSize = gap, uint32(packet.size)
		}
		w.minExcess = min(w.minExcess, excess)
		w.lastArrival = max(w.lastArrival, arrivedAt)
		w.count++
		if arrivedAt.Sub(w.start) < windowDuration || w.count < minWindowCount || int32(packet.totalSize-w.sentSize) <= 0 {
			return
		}
		e.overload.isOverloaded = w.minExcess > excessThreshold+2*e.jitter
		switch {
		case e.competition.isActive(now):
			if e.overload.isOverloaded {
				e.competition.extend(now)
			}
		case e.overload.isOverloaded:
			excess -= e.handleOverload(now, packet.totalSize-w.sentSize, departure.Sub(w.departure))
		case w.minExcess < e.jitter && now >= e.overload.bound.until && e.hasPassed(packet.totalSize-w.sentSize):
			e.growPeak()
		}
		e.updateCapacity(now)
	}
	*w = window{
		start: arrivedAt, departure: departure, firstSentAt: packet.SentAt, sentSize: packet.totalSize,
		deliveredSize: e.deliveredSize, lastArrival: arrivedAt, minExcess: excess, count: 1,
	}
}

// hasPassed reports whether random loss explains what the window lost of sentSize. A queue that has always been
// full shows no delay, only drops. Half of the windows of a lossy link fail this test, so it
// applies only if no spacing bounds the peak.
func (e *Estimator) hasPassed(sentSize uint32) bool {
	return e.dispersion.isCurrent() || e.getPassedSize(sentSize, e.deliveredSize-e.overload.window.deliveredSize) >= float64(sentSize)
}

// handleOverload bounds the capacity after a window in which sentSize bytes were predicted to take
// predictedDuration. It adds the window's excess to the modelled queue, and returns that excess.
func (e *Estimator) handleOverload(now timeline.Instant, sentSize uint32, predictedDuration time.Duration) time.Duration {
	d, w := &e.overload, &e.overload.window
	duration := w.lastArrival.Sub(w.start)
	// The longest gap may be a burst of loss after the bottleneck.
	passedRate := min(
		getRate(float64(sentSize), duration),
		getRate(e.getPassedSize(2*sentSize, e.deliveredSize-w.deliveredSize-w.gapEndSize), duration-w.longestGap+timingGuard))
	limit := e.capacity
	if w.firstSentAt > d.bound.until.Add(-overloadDuration) {
		// These packets were sent under the previous bound.
		limit *= safeShare
	}
	e.peak = e.getConfirmedPeak()
	if passedRate >= collapseShare*getRate(float64(sentSize), max(predictedDuration, timingGuard)) {
		passedRate = max(passedRate, e.peak*transientShare)
		if e.Loss.IsLossy() {
			passedRate = max(passedRate, e.peak*lossyTransientShare)
		}
	} else if passedRate < e.peak*staleShare {
		e.dispersion.forget()
		e.provedPeak = 0
	}
	if e.Loss.IsLossy() {
		// Two bursts in one window look like a collapse.
		passedRate = max(passedRate, limit*competingShare)
	}
	d.setBound(now, min(passedRate, limit))
	e.competition.overloadCount++
	if e.competition.overloadCount > minCompetitionOverloadCount {
		e.peak *= safeShare
	}
	excess := w.minExcess - e.jitter/2
	e.queue.correct(now, excess)
	return excess
}

// competitionDetector finds a flow that keeps the queue full. Delay then says nothing about this sender.
type competitionDetector struct {
	// queuedSince is when the first of the packets left that all found a long queue, or 0. overloadCount
	// counts the overloads since.
	queuedSince   timeline.Instant
	overloadCount int
	since, until  timeline.Instant
}

func (d *competitionDetector) isActive(now timeline.Instant) bool { return now < d.until }

func (d *competitionDetector) isEstablished(now timeline.Instant) bool {
	return d.isActive(now) && now.Sub(d.since) > competitionTimeout
}

// getRate returns the bound on a link of linkRate.
func (d *competitionDetector) getRate(now timeline.Instant, linkRate Rate) Rate {
	if d.isActive(now) {
		return linkRate * competingShare
	}
	return maxCapacity
}

// extend expects the other flow to last as long again, so that a short burst costs little.
func (d *competitionDetector) extend(now timeline.Instant) {
	d.until = now.Add(min(now.Sub(d.since), competitionTimeout))
}

func (e *Estimator) detectCompetition(now timeline.Instant, packet *SendRecord, queueDelay time.Duration) {
	switch d := &e.competition; {
	case queueDelay < ownQueueDelay+2*e.jitter:
		d.queuedSince, d.overloadCount = 0, 0
	case d.queuedSince == 0:
		d.queuedSince = packet.SentAt
	case d.overloadCount >= minCompetitionOverloadCount && packet.SentAt.Sub(d.queuedSince) > competitionOnset:
		if !d.isActive(now) && (!e.dispersion.hasSample() || e.dispersion.limitRate(e.peak)*competingShare < e.capacity) {
			// The sender's own traffic may be what fills the link.
			return
		}
		if !d.isActive(now) {
			d.since = d.queuedSince
		}
		d.extend(now)
		d.overloadCount, e.queue.drainAt, e.overload.bound = 0, now, bound{}
		e.updateCapacity(now)
	}
}
