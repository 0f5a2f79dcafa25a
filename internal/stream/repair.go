package stream

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// This file decides how much redundancy to send. Feedback is the cheapest repair, so speculation
// grows only as the deadline leaves fewer round trips. journal/repair.md has the measurements.
const (
	// MaxAudioAge is the age after which no receiver plays a frame.
	MaxAudioAge = time.Second
	// stallAllowance is how far an urgent receiver's playout may fall behind its announced delay.
	stallAllowance = 150 * time.Millisecond

	// repeatSpacing separates the speculative copies of a chunk: just under one audio frame, so that
	// they share the datagram of the next frame.
	repeatSpacing = 17 * time.Millisecond
	// speculationWindow is the last part of a chunk's time, in which a lossy link repeats it without
	// waiting for feedback. It spans several bursts of loss.
	speculationWindow = 300 * time.Millisecond
	// cleanCopyCount is the number of copies in flight of an urgent chunk on a clean link.
	cleanCopyCount = 2
)

// repairPlan holds the decisions that are the same for everything in one flush.
type repairPlan struct {
	now timeline.Instant
	// A chunk with an origin before speculateBefore may have maxCopyCount copies in flight.
	speculateBefore timeline.Instant
	maxCopyCount    uint16
	// Audio with an origin before expiredBefore would arrive too late.
	expiredBefore timeline.Instant
	// oneWay is the time for a packet to arrive, and round the time until its repair can be sent.
	oneWay, round time.Duration
	lossRate      float64
	isLossy       bool
}

func (s *Session) planRepair(now timeline.Instant) repairPlan {
	roundTrip := s.Path.GetRoundTripTime()
	plan := repairPlan{
		now: now, speculateBefore: OriginControl + 1, maxCopyCount: cleanCopyCount,
		oneWay: roundTrip / 2, round: roundTrip + lostAckAllowance,
		lossRate: s.Path.Loss.GetRate(), isLossy: s.IsLossy(),
	}
	maxAge := MaxAudioAge
	if plan.isLossy {
		plan.maxCopyCount = math.MaxUint16
		plan.speculateBefore = now.Add(plan.oneWay + speculationWindow - s.Policy.Delay)
	}
	if s.Policy.IsUrgent {
		plan.speculateBefore = OriginBulk
		maxAge = min(maxAge, s.Policy.Delay+stallAllowance)
	}
	plan.expiredBefore = now.Add(plan.oneWay - maxAge)
	return plan
}

// isSpeculative reports whether media chunks may be repeated while a copy is in flight.
func (p *repairPlan) isSpeculative() bool { return p.speculateBefore > OriginControl+1 }

// needsRepeat reports whether an item that has a copy in flight gets another.
func (p *repairPlan) needsRepeat(item *item) bool {
	return item.origin < p.speculateBefore && item.inFlightCount < p.maxCopyCount && p.now.Sub(item.sentAt) >= repeatSpacing
}

// getShardCount returns how many shards of a block to send now.
func (p *repairPlan) getShardCount(sent *sentBlock) int {
	missingCount, inFlightCount := int(sent.missingCount), int(sent.inFlightCount)
	roundCount := (sent.deadline.Sub(p.now) - p.oneWay) / p.round
	if !p.isLossy || roundCount >= 3 {
		return missingCount - inFlightCount
	}
	// Keep enough shards in flight for missingCount to arrive, with a margin in standard deviations of
	// the binomial distribution that grows as the rounds run out.
	margin := [...]float64{2, 1, 0}[max(roundCount, 0)]
	expected := float64(missingCount)
	expected += margin*math.Sqrt(expected*p.lossRate) + margin*margin*p.lossRate/2
	count := int(expected/(1-p.lossRate)+0.5) - inFlightCount
	// One burst erases a whole flush, so the surplus is spread over several.
	return min(count, missingCount)
}
