package stream

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/congestion"
	"zuhra.academy/classroom/internal/timeline"
)

// Redundancy says when a session repeats audio without waiting to hear that it is missing.
// journal/repair.md compares the schemes.
type Redundancy uint8

// Kinds of redundancy.
const (
	// RedundancyLate relies on feedback, the cheapest repair. On a lossy link it repeats what is still
	// unacknowledged near its deadline, more and more often.
	RedundancyLate Redundancy = iota
	// RedundancySpread is for the last hop of the stage path, which has no time for feedback. It spreads
	// the copies that the loss needs over all the time there is, to outlast bursts.
	RedundancySpread
	// RedundancyEarly is for the first hop of the stage path, where time saved goes to the next hop.
	RedundancyEarly
	// RedundancyNone repeats only what is reported missing.
	RedundancyNone
)

const (
	// MaxAudioAge is the age after which no receiver plays a frame.
	MaxAudioAge = time.Second

	// minRepeatSpacing is just under one audio frame, so that a copy shares the next frame's datagram.
	minRepeatSpacing = 17 * time.Millisecond
	// RedundancyLate starts lateWindow before the deadline, and repeats whenever the remaining time has
	// shrunk by one part in lateDivisor. The teacher's audio must outlast the longest bursts, so its window
	// grows with the loss rate, and its copies are closer.
	lateWindow           = 350 * time.Millisecond
	teacherWindowPerLoss = 1200 * time.Millisecond
	lateDivisor          = 4
	teacherLateDivisor   = 7
	// teacherStallAllowance is how much longer than its delay a viewer waits for the teacher's audio.
	teacherStallAllowance = 50 * time.Millisecond

	// cleanCopyCount is the number of copies of stage audio and control messages on a clean link. Two
	// would lose a frame every few minutes at 1% loss.
	cleanCopyCount = 3
	// RedundancySpread sends enough copies to lose spreadResidualLoss under independent loss, and at
	// least minSpreadCopyCount for bursts.
	spreadResidualLoss = 0.003
	minSpreadCopyCount = 4
	// RedundancyEarly sends more, because it carries one voice for every listener.
	earlyExtraCopyCount = 2
	// WideUplink carries one voice with all of its copies, a second core's copy, and video with ample parity.
	WideUplink = 900 * congestion.Kbps
	// audioShare is the part of the capacity that the copies of audio may fill. An uplink has one voice, and gets half.
	audioShare = 0.8
)

// repairPlan holds the decisions that are the same for everything in one flush.
type repairPlan struct {
	now        timeline.Instant
	redundancy Redundancy
	// isRepairing is set on a lossy link, and on a clean one for a round trip after a loss.
	isLossy, isRepairing bool
	// hasSpareUplink is set if parity for a publisher, which every viewer waits for, displaces nothing.
	hasSpareUplink bool
	lossRate       float64
	// oneWay is the time for a packet to arrive, and round the time until its repair can be sent.
	oneWay, round time.Duration
	// Audio with the origin lastOrigin arrives just in time to play, and before expiredBefore not at all.
	lastOrigin, expiredBefore timeline.Instant
	// copyCount is the number of copies of RedundancySpread, and the most in flight of RedundancyEarly.
	copyCount uint16
}

func (s *Session) planRepair(now timeline.Instant) repairPlan {
	roundTrip := s.Path.GetRoundTripTime() + s.Path.GetVariation()
	plan := repairPlan{
		now: now, redundancy: s.Policy.Redundancy, isLossy: s.IsLossy(), lossRate: s.Path.Loss.GetRate(),
		oneWay: roundTrip/2 + s.Path.GetQueueDelay(now), copyCount: cleanCopyCount,
	}
	plan.isRepairing = plan.isLossy || now < s.promptUntil
	plan.hasSpareUplink = plan.redundancy == RedundancyEarly && s.Path.GetCapacity() >= WideUplink
	plan.round = plan.oneWay + roundTrip/2 + 2*RepairInterval
	plan.lastOrigin, plan.expiredBefore = now.Add(plan.oneWay-s.Policy.Delay), now.Add(roundTrip/2-MaxAudioAge)
	if s.Policy.IsDelayFixed {
		plan.expiredBefore = now.Add(roundTrip/2 - s.Policy.Delay - 2*RepairInterval)
	}
	if plan.isLossy && plan.isUpFront() {
		needed := max(math.Ceil(math.Log(spreadResidualLoss)/math.Log(plan.lossRate+0.02)), minSpreadCopyCount)
		share := audioShare
		if plan.redundancy == RedundancyEarly {
			needed, share = needed+earlyExtraCopyCount, audioShare/2
		}
		affordable := share * float64(s.Path.GetCapacity()/max(s.audioRate.rate, 1))
		plan.copyCount = uint16(max(min(needed, affordable), 1))
	}
	return plan
}

// isSpeculative reports whether audio may be repeated while a copy is in flight.
func (p *repairPlan) isSpeculative() bool {
	return p.isUpFront() || p.isRepairing && p.redundancy == RedundancyLate
}

func (p *repairPlan) isUpFront() bool {
	return p.redundancy == RedundancySpread || p.redundancy == RedundancyEarly
}

// needsRepeat reports whether an item that has a copy in flight gets another.
func (p *repairPlan) needsRepeat(lane Lane, item *item) bool {
	elapsed, timeLeft := p.now.Sub(item.sentAt), item.origin.Sub(p.lastOrigin)
	switch {
	case elapsed < minRepeatSpacing || item.origin == OriginBulk:
		return false
	case !p.isLossy:
		// A repair is doubled, because there is rarely time for a second round.
		return item.inFlightCount < cleanCopyCount && (item.origin == OriginControl || p.isUpFront() || item.sentCount == 2)
	case item.origin == OriginControl:
		return true
	case p.redundancy == RedundancyEarly:
		return item.sentCount < p.copyCount/2 || elapsed*time.Duration(p.copyCount) >= p.round
	case p.redundancy == RedundancySpread:
		// The last copy leaves in the last flush that is in time.
		remainingCount := int(p.copyCount) - int(item.sentCount)
		if lane == LaneTeacherAudio {
			remainingCount++
		}
		return remainingCount > 0 && timeLeft >= 0 && elapsed*time.Duration(remainingCount) >= elapsed+timeLeft-RepairInterval
	}
	if lane == LaneTeacherAudio {
		timeLeft += teacherStallAllowance
		return timeLeft >= 0 && timeLeft < lateWindow+time.Duration(p.lossRate*float64(teacherWindowPerLoss)) && elapsed*teacherLateDivisor >= timeLeft
	}
	return (timeLeft >= 0 || lane == LaneMessages) && timeLeft < lateWindow && elapsed*lateDivisor >= timeLeft.Abs()
}
