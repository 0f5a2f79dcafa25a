package fanout

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// A video starts with up to a keyframe interval of cached frames, so a wave of starts would make a worker late before its lag could
// shed anything. journal/decisions/overload.md and crowds-on-shared-cpus.md have the measurements behind these values.
const (
	// Each class may start 2,000 videos a second after a burst of 100, and a tenth of that in visits that are startLag late.
	videoStartCost     = 500 * time.Microsecond
	lateVideoStartCost = 10 * videoStartCost
	videoStartBurst    = 100 * videoStartCost
	startLag           = backlogLag / 2
	// No video starts while a crowd waits for handshakes. If those shared full CPUs, each class then starts 20 videos a second for
	// crowdHold, and twice as many in each further crowdDoubling. The worker's own lag would show the cost of more only once all threads
	// on those CPUs are late.
	crowdHold, crowdDoubling = time.Second, 400 * time.Millisecond
)

// videoStartLimiter decides when a viewer's video may start.
type videoStartLimiter struct {
	crowdedUntil timeline.Instant
}

// admitStart reports whether a viewer that is served lag late may start its video, and if so charges the class's bucket. A busy worker
// keeps its order of viewers, so the last ones of a round are always late. They start too if it has caught up in the last period.
func (l *videoStartLimiter) admitStart(now timeline.Instant, lag time.Duration, meter *loadMeter, bucket *timeline.Bucket) bool {
	cost, burst := videoStartCost, videoStartBurst
	if lag >= startLag {
		cost = lateVideoStartCost
	}
	if crowdCost := videoStartBurst >> (max(now.Sub(l.crowdedUntil), 0) / crowdDoubling); l.crowdedUntil != 0 && crowdCost > cost {
		cost, burst = crowdCost, 3*videoStartBurst
	}
	isAdmitted := !meter.hasCrowd() && min(lag, meter.lag) < startLag && bucket.Take(now, cost, burst)
	meter.hasDeferredStart = meter.hasDeferredStart || !isAdmitted
	return isAdmitted
}

func (l *videoStartLimiter) finishPeriod(now timeline.Instant, meter *loadMeter) {
	if meter.transport.IsContended && meter.hasCrowd() {
		l.crowdedUntil = now.Add(crowdHold)
	}
}
