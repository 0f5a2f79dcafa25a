package stream

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// MaxAudioAge is the age after which no receiver plays a frame.
	MaxAudioAge = time.Second
	// A publisher's audio should reach the core at these ages, which leave the rest of the stage's deadline,
	// 300 ms on wide links and 500 ms on narrow ones, to the next hops.
	wideUplinkDelay   = 100 * time.Millisecond
	narrowUplinkDelay = 250 * time.Millisecond
	// minLossRate is assumed of a path that has shown less loss, so that its first losses find copies too.
	minLossRate = 0.02
	// waitMargin allows for copies that are correlationTime apart counting as only 0.63 of an independent one.
	waitMargin = 1.5
	// tickTolerance lets a copy leave with a flush that is slightly early.
	tickTolerance = 3 * time.Millisecond
)

// missRates holds, for each queue, the logarithm of the share of its chunks that may miss their deadline on one hop.
type missRates [queueCount]float64

// An event need not be safer than the video that waits for it. A narrow link would have no room for video beside
// the copies of all speakers.
var (
	wideMissRates   = newMissRates(3e-4)
	narrowMissRates = newMissRates(5e-3)
)

func newMissRates(stageAudio float64) missRates {
	return missRates{
		TeacherAudioQueue: math.Log(1e-4), MessageQueue: math.Log(1e-4), EventQueue: math.Log(0.05), StageAudioQueue: math.Log(stageAudio),
	}
}

// repairRule decides when a chunk is repeated although no copy of it is known to be lost. Its inputs are
// the chunk's deadline, the loss rate and the burst duration. journal/repair.md compares other schemes.
type repairRule struct {
	now timeline.Instant
	// A chunk with the origin lastOrigin arrives exactly at its deadline if it is sent now. Audio before
	// expiringOrigin has no time left for a round of feedback.
	lastOrigin, expiringOrigin timeline.Instant
	logLossRate                float64
	missRates                  *missRates
	// Copies that are much closer than correlationTime share their fate. It is 0 without bursts.
	correlationTime time.Duration
	// Copies closer than minSpacing, half a burst or one tick, are not worth their bytes.
	tick, minSpacing time.Duration
}

func (s *Session) newRepairRule(plan *flushPlan) repairRule {
	logLossRate, burst := math.Log(max(plan.lossRate, minLossRate)), s.Path.GetBurstDuration()
	rates := &wideMissRates
	if s.IsNarrow() && !s.Policy.IsPublisher {
		rates = &narrowMissRates
	}
	return repairRule{
		missRates: rates, expiringOrigin: plan.now.Add(plan.oneWay + plan.round - MaxAudioAge),
		now: plan.now, lastOrigin: plan.now.Add(plan.oneWay - s.getChunkDelay()),
		logLossRate: logLossRate, correlationTime: time.Duration(-logLossRate * float64(burst)),
		tick: plan.tick, minSpacing: max(min(burst/2, s.getMaxSpacing()), plan.tick) - tickTolerance,
	}
}

// getMaxSpacing bounds the wait for an overdue chunk after a burst. Every listener waits for a publisher.
func (s *Session) getMaxSpacing() time.Duration {
	if s.Policy.IsPublisher && !s.IsNarrow() {
		return RepairInterval
	}
	return 2 * RepairInterval
}

// getChunkDelay returns the age by which a chunk should arrive.
func (s *Session) getChunkDelay() time.Duration {
	switch {
	case !s.Policy.IsPublisher:
		return s.Policy.Delay
	case s.IsNarrow():
		return narrowUplinkDelay
	default:
		return wideUplinkDelay
	}
}

// needsCopy reports whether item, which has a copy in flight, gets another now. The item is owed as many
// independent copies as its queue's miss rate requires. They wait for feedback while they would still fit later,
// are spread evenly up to the deadline when they would not, and follow each other at minSpacing after it.
func (r *repairRule) needsCopy(queueID QueueID, item *item) bool {
	elapsed := r.now.Sub(item.sentAt)
	if elapsed < r.minSpacing {
		return false
	}
	owedCount := math.Ceil(r.missRates[queueID]/r.logLossRate - float64(item.independentCount))
	// The next flush is a tick away, so each time is rounded to the nearest flush.
	slack := item.origin.Sub(r.lastOrigin) - r.tick/2
	canWait := float64(slack) > owedCount*max(waitMargin*float64(r.correlationTime), float64(r.tick))
	return owedCount > 0 && !canWait && float64(elapsed+r.tick/2)*owedCount >= float64(elapsed+slack)
}

func (r *repairRule) isExpiring(item *item) bool { return item.origin < r.expiringOrigin }

// getCopyWeight returns the share of an independent copy that a copy of item sent now amounts to.
func (r *repairRule) getCopyWeight(item *item) float32 {
	if r.correlationTime == 0 {
		return 1
	}
	return float32(1 - math.Exp(-float64(r.now.Sub(item.sentAt))/float64(r.correlationTime)))
}
