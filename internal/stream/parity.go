package stream

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/wire"
)

// A lossy link's next shard is the one that saves the most frames. journal/decisions/video-scheduling.md compares other values.
const (
	// minSurplusGain is the number of frames that surplus parity must save for each shard that it wastes.
	minSurplusGain = 0.15
	// referenceFrameCount frames wait for one more round of a reference frame's repair.
	referenceFrameCount = 3
	// A student's frame has lost time on its uplink. A publisher's is missed by every viewer, and its bytes are no egress.
	studentWeight, publisherWeight, lowestLayerPublisherWeight = 2, 4, 50
	// roundDiscount is the logarithm of the factor by which each further round of feedback lowers the gain.
	roundDiscount = 1.2
	// Copies of a block that are closer than these shares of a burst are not worth their bytes.
	blockBurstShare, uplinkBurstShare = 0.75, 0.5
	// The values of other shards, relative to that of a needed one of the same priority.
	lateShardValue, likelyShardValue, maxSurplusValue = 0.7, 0.5, 0.9
	// The spare copies of audio precede the shards below spareCopyValue, and at a publisher all that are not needed.
	spareCopyValue = 0.3
)

// priorityValues holds the value of a needed shard. Its steps are about the inverse of a bad link's loss rate, so the
// first surplus shard of a block that is due ranks with the needed shards of the next priority.
var priorityValues = [PriorityCount]float64{9, 3, 2, 1, 0.5, 0.17}

const (
	// reservedVideoShare of a lossy link is reserved for the teacher's lowest layer, if minReservedVideoGoodput
	// is left after the loss and one and a half times the audio.
	reservedVideoShare      = 0.25
	minReservedVideoGoodput = 200 * congestion.Kbps
	// freezeTimeout is the time past the deadline of the last delivered reference frame from which the picture is frozen.
	freezeTimeout = 600 * time.Millisecond
	// Once the last frame that arrived in time is longFreezeAge old, the layer gets longFreezeShare to catch up
	// (journal/bugs/k54-search-behind-cores.md).
	longFreezeAge   = time.Second
	longFreezeShare = 0.45
	// On stage any reservation makes speech miss its shorter deadline, so it waits until a keyframe has failed.
	stageFreezeAge = 2200 * time.Millisecond
	// A speaker's frame gets minFrozenCopyCount independent copies before the keyframe that ends a freeze.
	minFrozenCopyCount = 2.5
)

// shardCandidate is a block that should get another shard, unless value is 0.
type shardCandidate struct {
	value    float64
	number   uint32
	isNeeded bool
}

// selectLossyShards selects shards in the order of their values. It returns false if the queue or the batch is full.
func (c *scheduler) selectLossyShards() bool {
	s := c.session
	candidates := s.host.shardCandidates[:0]
	for number := s.blocks.Start(); number != s.blocks.End(); number++ {
		if candidate := c.evaluateShard(number); candidate.value > 0 {
			candidates = append(candidates, candidate)
		}
	}
	s.host.shardCandidates = candidates
	for hasSpareCopies := false; ; {
		best := &shardCandidate{}
		s.Path.IsLimitingVideo = false
		for index := range candidates {
			if candidates[index].value > best.value {
				best = &candidates[index]
			}
			s.Path.IsLimitingVideo = s.Path.IsLimitingVideo || candidates[index].isNeeded
		}
		if !hasSpareCopies && !s.Path.IsLimitingVideo && (best.value < spareCopyValue || s.Policy.IsPublisher) {
			hasSpareCopies = true
			c.selectSpareCopies()
		}
		shardCount := len(s.host.shards)
		if best.value == 0 || !c.selectBlock(best.number, 1, 0) {
			return best.value == 0
		}
		*best = c.evaluateShard(best.number)
		if len(s.host.shards) == shardCount {
			// The block or the peer has used up its parity.
			*best = shardCandidate{}
		}
	}
}

func (c *scheduler) evaluateShard(number uint32) shardCandidate {
	sent := c.session.blocks.At(number)
	if sent.block == nil {
		return shardCandidate{}
	}
	candidate := shardCandidate{priorityValues[sent.priority], number, c.getShardCount(sent, false) > 0}
	isLate := c.now.Add(c.oneWay) > sent.deadline.Add(displayGracePeriod)
	switch {
	case candidate.isNeeded && isLate && sent.openTracks == 0:
		candidate.value *= lateShardValue
	case candidate.isNeeded:
	case c.isLikelyIncomplete(sent):
		candidate.value *= likelyShardValue
	default:
		frameCount := c.getFrameCount(&sent.block.content)
		gain := c.getSurplusOdds(sent)
		if gain*frameCount >= minSurplusGain {
			// The discount takes an exponential, and most blocks are not worth a shard even without it.
			gain *= c.getRoundDiscount(sent)
		}
		if gain*frameCount < minSurplusGain {
			return shardCandidate{}
		}
		candidate.value *= min(gain, maxSurplusValue)
	}
	return candidate
}

// isLikelyIncomplete reports whether a block lacks its overdue shards, or would still need more than another one
// with a standard deviation fewer losses than expected.
func (c *scheduler) isLikelyIncomplete(sent *sentBlock) bool {
	missingCount := float64(sent.missingCount)
	return sent.inFlightCount < sent.missingCount ||
		c.rule.correlationTime == 0 && (float64(sent.inFlightCount)+0.5)*(1-c.lossRate) < missingCount-math.Sqrt(missingCount*c.lossRate)
}

// getFrameCount returns the weighted number of frames that are missed if a block is late.
func (c *scheduler) getFrameCount(content *BlockContent) float64 {
	count := 1.0
	if content.References != 0 {
		count = referenceFrameCount
	}
	switch isPublisher := c.session.Policy.IsPublisher; {
	case isPublisher && content.Tracks&wire.UpperLayers == 0:
		return count * lowestLayerPublisherWeight
	case isPublisher:
		return count * publisherWeight
	case content.Tracks&wire.GetSlotVideo(class.TeacherSlot) == 0:
		return count * studentWeight
	default:
		return count
	}
}

// getSurplusOdds returns the probability that one more shard saves a block that has enough in flight, divided by the
// probability that the shard is wasted.
func (c *scheduler) getSurplusOdds(sent *sentBlock) float64 {
	if c.rule.correlationTime > 0 {
		return c.getCopyOdds(sent)
	}
	return getShardOdds(int(sent.missingCount), int(sent.inFlightCount), max(c.lossRate, minLossRate))
}

// getRoundDiscount returns the factor, at most 1, by which the rounds of feedback that still fit lower a surplus shard's gain.
func (c *scheduler) getRoundDiscount(sent *sentBlock) float64 {
	if slack := sent.deadline.Sub(c.now) - c.oneWay; slack > 0 {
		return math.Exp(-roundDiscount * float64(slack) / float64(c.round))
	}
	return 1
}

// getShardOdds is for independent loss: a shard saves its block if it arrives, with missingCount-1 of those in flight.
func getShardOdds(missingCount, inFlightCount int, lossRate float64) float64 {
	// term is the binomial probability of arrivedCount, relative to that of missingCount-1.
	term, sum := 1.0, 0.0
	for arrivedCount := missingCount; arrivedCount <= inFlightCount; arrivedCount++ {
		term *= float64(inFlightCount-arrivedCount+1) / float64(arrivedCount) * (1 - lossRate) / lossRate
		sum += term
	}
	return (1 - lossRate) / sum
}

// getCopyOdds is for bursts, which erase a whole flush, so that only a later copy of the whole block helps.
func (c *scheduler) getCopyOdds(sent *sentBlock) float64 {
	count, weight := sent.independentCount, sent.copyWeight
	if sent.unsentCopyCount > 0 {
		// The rest of a copy keeps the odds with which it began.
		count -= weight * (1 - float32(sent.unsentCopyCount)/float32(sent.missingCount))
	} else {
		burstShare := blockBurstShare
		if c.session.Policy.IsPublisher {
			burstShare = uplinkBurstShare
		}
		if !c.rule.isSpaced(&sent.copyState, burstShare) {
			return 0
		}
		weight = c.rule.getCopyWeight(&sent.copyState)
	}
	missRate := math.Exp(float64(max(count, 1)) * c.rule.logLossRate)
	// The shards of a large block leave over some time, so a part of its copy often suffices.
	return missRate * (1 - math.Exp(float64(weight)*c.rule.logLossRate)) / (1 - missRate) / math.Sqrt(float64(sent.missingCount))
}

// getReservedVideoRate returns the rate that the speakers' copies leave to the teacher's lowest layer.
func (s *Session) getReservedVideoRate() congestion.Rate {
	capacity := s.Path.GetCapacity()
	if s.Policy.IsPublisher || !s.IsLossy() ||
		capacity*congestion.Rate(1-s.Path.Loss.GetSteadyRate())-1.5*s.audioRate.rate < minReservedVideoGoodput {
		return 0
	}
	return capacity * reservedVideoShare
}

// needsVideoReservation is false for a receiver that is catching up, because it shows no picture until then.
func (c *scheduler) needsVideoReservation() bool {
	s := c.session
	return s.Path.IsLimitingVideo && !s.Path.IsHolding(c.now) && s.getReservedVideoRate() > 0 && !c.findMissing(CatchUpQueue)
}

// selectReservedVideo keeps the speakers' copies, which can fill any link below 1.5 Mbit/s, from freezing the teacher's
// picture for seconds. In the audience its reference frames precede the copies of frames that are not due yet. A keyframe
// that ends a freeze also precedes the later copies of due frames. No copy waits whose frame may expire.
func (c *scheduler) selectReservedVideo() {
	s := c.session
	if !c.needsVideoReservation() {
		return
	}
	if s.Policy.IsUrgent {
		if c.now.Sub(s.shownCapture) > stageFreezeAge {
			c.selectReservedShards(false, reservedVideoShare)
		}
		return
	}
	if c.now.Sub(s.shownCapture) > longFreezeAge {
		c.selectCopiesBeforeVideo(func(candidate copyCandidate) bool { return c.mayExpire(candidate) && c.isInLastRound(candidate) })
		c.selectReservedShards(false, longFreezeShare)
	} else if c.now.Sub(s.referenceDeadline) > freezeTimeout {
		c.selectCopiesBeforeVideo(func(candidate copyCandidate) bool {
			return s.queues[StageAudioQueue].items.At(candidate.index).independentCount < minFrozenCopyCount || c.mayExpire(candidate)
		})
		c.selectReservedShards(true, reservedVideoShare)
	}
	c.selectCopiesBeforeVideo(func(candidate copyCandidate) bool { return c.isInLastRound(candidate) || c.mayExpire(candidate) })
	c.selectReservedShards(false, reservedVideoShare)
}

// selectCopiesBeforeVideo selects the required copies, but of the speakers' only those for which isUrgent holds.
func (c *scheduler) selectCopiesBeforeVideo(isUrgent func(copyCandidate) bool) {
	c.selectCopies(func(candidate copyCandidate, _ int) bool {
		return !candidate.isSpare && (candidate.queueID != StageAudioQueue || isUrgent(candidate)) && c.hasBudget(copyAllowance)
	})
}

func (c *scheduler) selectReservedShards(isKeyframeOnly bool, share congestion.Rate) {
	s := c.session
	// A keyframe with an earlier deadline is too old to be shown.
	oldestDeadline := c.now.Add(c.oneWay + s.Policy.Delay - MaxAudioAge)
	for number := s.blocks.Start(); number != s.blocks.End(); number++ {
		sent := s.blocks.At(number)
		if sent.block == nil || sent.openTracks&wire.GetVideoBit(class.TeacherSlot, 0) == 0 ||
			isKeyframeOnly && (sent.block.content.Keyframes == 0 || sent.deadline < oldestDeadline) {
			continue
		}
		for c.hasBudget(copyAllowance) && c.evaluateShard(number).value > 0 &&
			c.takeReserved(&s.videoReservation, share, sent.block.encoder.GetShardSize()) {
			c.selectBlock(number, 1, copyAllowance)
		}
	}
}
