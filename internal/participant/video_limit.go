package participant

import (
	"math/bits"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	starvationPeriod = 500 * time.Millisecond
	// A period is lossy if the downlink was silent or lost 1/lossyPeriodDivisor of its packets, and starved if the teacher's frames
	// were missed too.
	lossyPeriodDivisor = 20
	// Frames that arrive within maxUnqueuedTransit have met no long queue, so less video would not help.
	maxUnqueuedTransit = 160 * time.Millisecond
	// An outage starves one or two periods. Video stops at starvedPeriodLimit of the last eight, or at one while it is limited.
	starvedPeriodLimit = 3
	// The loss has ended once the periods of settledPeriodMask were not starved. It came from a full queue if the transit time has
	// fallen by minQueueDelay.
	settledPeriodMask = 0b1111
	minQueueDelay     = 50 * time.Millisecond
	// A layer returns after one to five times the backoff, which quadruples with each stop.
	minVideoBackoff, maxVideoBackoff = 15 * time.Second, 4 * time.Minute
)

// videoLimit gives up video while the downlink loses the teacher's audio. Viewers behind one link each take the others for a competing
// download, so together they overfill it. journal/shared-links.md has the measurements.
type videoLimit struct {
	// removedCount is the number of layers, from the highest, that the participant does not ask for.
	removedCount int
	// starvedPeriods has one bit for each of the last periods.
	starvedPeriods uint8
	// leastTransit covers the periods since starvedPeriods was 0.
	leastTransit time.Duration
	// backoff is 0 unless video has stopped recently.
	backoff time.Duration
	// hadVideo and starvedTransit describe the period of the first stop. starvedTransit is 0 once the loss has ended.
	hadVideo            bool
	starvedTransit      time.Duration
	periodEnd, returnAt timeline.Instant
	// previous is the sample at the start of the period.
	previous receptionSample
}

// receptionSample holds running counts of the downlink's packets and video shards, and of the teacher's missed audio frames.
type receptionSample struct {
	packetCount, lostCount, shardCount, missedCount uint32
	transit                                         time.Duration
}

// finishPeriod is due at periodEnd. seed spreads the returns of different viewers.
func (l *videoLimit) finishPeriod(now timeline.Instant, sample receptionSample, seed uint64) {
	hasVideo := sample.shardCount != l.previous.shardCount
	l.recordPeriod(now, sample)
	if l.starvedTransit != 0 && l.starvedPeriods&settledPeriodMask == 0 {
		// A first stop outlasts the loss only if video was in a full queue. Any second one does.
		if !l.hadVideo || l.starvedTransit-sample.transit < minQueueDelay {
			l.removedCount, l.starvedPeriods = 0, 0
		}
		l.starvedTransit = 0
	}
	isLimited := l.removedCount > 0 || l.backoff > minVideoBackoff
	isBehindQueue := l.starvedPeriods&1 != 0 && l.leastTransit > maxUnqueuedTransit
	switch {
	case isBehindQueue && (isLimited || bits.OnesCount8(l.starvedPeriods) >= starvedPeriodLimit):
		l.stopVideo(sample.transit, hasVideo)
	case now < l.returnAt:
		return
	case l.removedCount > 0:
		l.removedCount--
	default:
		l.backoff = 0
	}
	const hashMultiplier = 0x9e3779b97f4a7c15
	l.returnAt = now.Add(l.backoff + l.backoff/64*time.Duration((seed+uint64(now))*hashMultiplier>>56))
}

func (l *videoLimit) recordPeriod(now timeline.Instant, sample receptionSample) {
	if l.starvedPeriods == 0 || sample.transit < l.leastTransit {
		l.leastTransit = sample.transit
	}
	l.starvedPeriods <<= 1
	isLossy := (sample.lostCount-l.previous.lostCount)*lossyPeriodDivisor >= sample.packetCount-l.previous.packetCount
	if isLossy && sample.missedCount > l.previous.missedCount {
		l.starvedPeriods |= 1
	}
	l.periodEnd, l.previous = now.Add(starvationPeriod), sample
}

func (l *videoLimit) stopVideo(transit time.Duration, hasVideo bool) {
	if l.backoff == 0 {
		l.starvedTransit, l.hadVideo = transit, hasVideo
	}
	if l.removedCount < wire.LayerCount {
		l.removedCount, l.backoff = wire.LayerCount, min(max(4*l.backoff, minVideoBackoff), maxVideoBackoff)
	}
}

// restrictVideo returns the part of preference that the limit allows. The students' video returns with the second layer.
func (l *videoLimit) restrictVideo(preference VideoPreference) wire.VideoSet {
	allowedCount := wire.LayerCount - l.removedCount
	return wire.GetVideoSet(min(preference.LayerCount, allowedCount), preference.Students && allowedCount > 1)
}
