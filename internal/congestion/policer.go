package congestion

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// Random loss takes the first packet of a batch and spares the last as often as the reverse, which
	// tailLossPenalty punishes threefold. By the resulting random walk, about one in 20,000 runs of
	// random loss reaches tailLossThreshold.
	tailLossPenalty   = 3
	tailLossThreshold = 16
	// A policer passes bursts at any speed, so its rate stays a ceiling for a time that doubles with
	// each detection.
	minCeilingDuration = 4 * time.Second
	maxCeilingDuration = 32 * time.Second
)

// tailLossRun measures the traffic since the detector's score was last 0.
type tailLossRun struct {
	duration                time.Duration
	sentSize, deliveredSize uint32
}

// policerDetector finds congestion that causes no delay: a token bucket or a very shallow queue passes
// the first packet of a batch and drops the last.
type policerDetector struct {
	score       int
	isFirstLost bool
	runStart    timeline.Instant
	run         tailLossRun

	ceilingUntil    timeline.Instant
	ceilingDuration time.Duration
}

func (d *policerDetector) hasCeiling(now timeline.Instant) bool { return now < d.ceilingUntil }

func (d *policerDetector) isSuspicious() bool { return d.score > tailLossThreshold/2 }

func (d *policerDetector) recordOutcome(now timeline.Instant, packet *SendRecord, isLost, isLossy bool) (run tailLossRun, isDetected bool) {
	if d.score == 0 {
		d.runStart, d.run = packet.SentAt, tailLossRun{}
	} else if d.run.sentSize += uint32(packet.size); !isLost {
		d.run.deliveredSize += uint32(packet.size)
	}
	switch {
	case packet.IsFirst:
		d.isFirstLost = isLost
	case !packet.IsLast:
	case isLost && !d.isFirstLost:
		d.score++
	case !isLost && d.isFirstLost:
		d.score = max(d.score-tailLossPenalty, 0)
	case !isLost && !isLossy:
		d.score = max(d.score-1, 0)
	}
	if d.run.duration = packet.SentAt.Sub(d.runStart); d.score < tailLossThreshold || d.run.duration <= 0 {
		return tailLossRun{}, false
	}
	if now.Sub(d.ceilingUntil) > maxCeilingDuration {
		d.ceilingDuration = 0
	}
	d.ceilingDuration = min(max(2*d.ceilingDuration, minCeilingDuration), maxCeilingDuration)
	d.ceilingUntil, d.score = now.Add(d.ceilingDuration), 0
	return d.run, true
}
