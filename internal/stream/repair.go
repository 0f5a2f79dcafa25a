package stream

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/stream/congestion"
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

	// The last copy on stage leaves within lastCopyMargin of the last useful moment, which jitter blurs as much.
	lastCopyMargin = 12 * time.Millisecond
	// burstSpacing, every second flush, puts a copy into any three consecutive slots between two bursts.
	burstSpacing = minRepeatSpacing + RepairInterval
	// A listener who can wait gets copies of an overdue frame for maxOvertime. That covers the lead with
	// which it announces a falling delay, and a speaker's lag.
	maxOvertime = 300 * time.Millisecond
	// stageDeadline is the age after which a publisher's frame serves only the audience.
	stageDeadline = 300 * time.Millisecond

	// Without a bound, late acknowledgements cause copies, whose queue delays the acknowledgements further.
	// In one round, a frame of the audience gets these shares of the copies of all audio that the link
	// affords. The teacher's frames and events get at least essentialCopyCount.
	teacherLateShare, speakerLateShare = 1.5, 0.5
	essentialCopyCount                 = 3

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
	// isNarrowStage marks a lossy link to or from a core that is too narrow for the stage's deadline.
	isNarrowStage bool
	lossRate      float64
	// oneWay is the time for a packet to arrive, and round the time until its repair can be sent.
	oneWay, round time.Duration
	// overtime is how long after its deadline a frame is still repeated.
	overtime time.Duration
	// minSpacings bounds the copies of RedundancyLate and of events by what the link affords.
	minSpacings [laneCount]time.Duration
	// Audio with the origin lastOrigin arrives just in time to play, and before uselessBefore not at all.
	// It is kept until expiredBefore, in case the listener starts to wait.
	lastOrigin, expiredBefore, uselessBefore timeline.Instant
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
	plan.isNarrowStage = s.Policy.IsUrgent && plan.isLossy && plan.redundancy != RedundancySpread && s.Path.GetCapacity() < WideUplink
	plan.round = plan.oneWay + roundTrip/2 + 2*RepairInterval
	plan.lastOrigin, plan.expiredBefore = now.Add(plan.oneWay-s.Policy.Delay), now.Add(roundTrip/2-MaxAudioAge)
	plan.uselessBefore = plan.expiredBefore
	if s.Policy.IsDelayFixed && plan.isLossy {
		plan.uselessBefore = now.Add(roundTrip/2 - s.Policy.Delay - 2*RepairInterval)
	} else {
		plan.overtime = maxOvertime
	}
	affordable := float64(s.Path.GetCapacity() / max(s.audioRate.rate, s.audioRate.latest, 1))
	if plan.isLossy {
		plan.minSpacings = [laneCount]time.Duration{
			LaneTeacherAudio: time.Duration(float64(plan.round) / max(teacherLateShare*affordable, essentialCopyCount)),
			LaneMessages:     plan.round / essentialCopyCount,
			LaneEvents:       plan.round / essentialCopyCount,
			LaneStageAudio:   time.Duration(float64(plan.round) / max(speakerLateShare*affordable, 1)),
		}
	}
	if plan.isLossy && plan.isUpFront() {
		needed := max(math.Ceil(math.Log(spreadResidualLoss)/math.Log(plan.lossRate+0.02)), minSpreadCopyCount)
		share := audioShare
		if plan.redundancy == RedundancyEarly {
			needed, share = needed+earlyExtraCopyCount, audioShare/2
		}
		// A wide link gets up to twice as many, within half of the share.
		plan.copyCount = uint16(max(min(needed, share*affordable), min(2*needed, share*affordable/2), 1))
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
	case p.redundancy == RedundancyNone:
		return false
	case (!lane.isAudio() || p.redundancy == RedundancyLate) && elapsed < p.minSpacings[lane]:
		return false
	case p.redundancy == RedundancyEarly:
		isFresh := p.now.Sub(item.origin)+p.oneWay < stageDeadline
		return item.sentCount < p.copyCount/2 && !p.isNarrowStage || elapsed*time.Duration(p.copyCount) >= p.round || isFresh && elapsed >= burstSpacing
	case timeLeft < -lastCopyMargin && lane.isAudio() && (lane != LaneTeacherAudio || p.isUpFront()):
		return timeLeft > -p.overtime && elapsed >= burstSpacing
	case p.redundancy == RedundancySpread:
		remainingCount := int(p.copyCount) - int(item.sentCount)
		if lane == LaneTeacherAudio {
			remainingCount++
		}
		return timeLeft < lastCopyMargin || remainingCount > 0 && elapsed*time.Duration(remainingCount) >= elapsed+timeLeft-lastCopyMargin
	}
	if lane == LaneTeacherAudio {
		timeLeft += teacherStallAllowance
		return timeLeft >= -p.overtime && timeLeft < lateWindow+time.Duration(p.lossRate*float64(teacherWindowPerLoss)) && elapsed*teacherLateDivisor >= timeLeft.Abs()
	}
	return timeLeft < lateWindow && elapsed*lateDivisor >= timeLeft.Abs()
}
