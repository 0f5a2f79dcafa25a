package stream

import (
	"math/bits"

	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Lane is a queue of small chunks that are repeated until acknowledged. A lower lane has priority.
type Lane uint8

// Lanes.
const (
	// LaneTeacherAudio and LaneStageAudio drop a frame once it is too late to play.
	LaneTeacherAudio Lane = iota
	// LaneMessages carries requests, answers, subscriptions and other control messages. They never expire.
	LaneMessages
	// LaneEvents carries new events and snapshots, which never expire.
	LaneEvents
	// LaneCatchUp carries what a receiver that is behind needs before it can show the class. It precedes
	// video, and has a share of a path that audio fills.
	LaneCatchUp
	LaneStageAudio
	// LaneBulk carries the board's pages, so that no event waits behind one. They never expire.
	LaneBulk
	laneCount
)

func (l Lane) isAudio() bool { return l == LaneTeacherAudio || l == LaneStageAudio }

func (l Lane) hasDeadline() bool { return l != LaneCatchUp && l != LaneBulk }

// maxLaneLength bounds a lane. It holds more than a second of six speakers.
const maxLaneLength = 512

// Origins of chunks that have no position on the timeline.
const (
	// OriginControl makes a chunk's deadline immediate, so that it is sent redundantly from the start.
	OriginControl timeline.Instant = -1 << 50
	// OriginBulk gives a chunk no deadline, so that it is repeated only when it is missing.
	OriginBulk timeline.Instant = 1 << 50
)

type item struct {
	// chunk is nil once the item is delivered or expired.
	chunk []byte
	// origin is the local time of a frame's capture or an event's stamp.
	origin timeline.Instant
	sentAt timeline.Instant
	// The inFlightCount copies in flight are as likely to be all lost as independentCount independent ones.
	independentCount float32
	inFlightCount    uint16
}

type lane struct {
	items ring.Queue[item]
	// Every undelivered item before scanFrom has a copy in flight, so a link without speculative
	// repeats need not look at those.
	scanFrom uint32
}

func (l *lane) recordOutcome(base uint32, mask uint64, wasInFlight, isDelivered bool) {
	for ; mask != 0; mask &= mask - 1 {
		index := base + uint32(bits.TrailingZeros64(mask))
		if !l.items.Contains(index) {
			continue
		}
		item := l.items.At(index)
		if wasInFlight {
			item.independentCount -= item.independentCount / float32(item.inFlightCount)
			item.inFlightCount--
		}
		if isDelivered {
			item.chunk = nil
		} else if int32(index-l.scanFrom) < 0 {
			l.scanFrom = index
		}
	}
}

// findMissing advances scanFrom to the oldest undelivered item without a copy in flight, and reports whether there is one.
func (l *lane) findMissing() bool {
	for ; l.scanFrom != l.items.End(); l.scanFrom++ {
		if item := l.items.At(l.scanFrom); item.chunk != nil && item.inFlightCount == 0 {
			return true
		}
	}
	return false
}

// trim pops delivered items and those with an origin before expiredBefore, and counts the latter.
func (l *lane) trim(expiredBefore timeline.Instant) (expiredCount uint64) {
	for l.items.Len() > 0 {
		if front := l.items.Front(); front.chunk != nil {
			if front.origin >= expiredBefore {
				break
			}
			expiredCount++
		}
		l.items.Pop()
	}
	l.scanFrom = l.items.ClampIndex(l.scanFrom)
	return expiredCount
}

// QueueChunk queues an encoded chunk and retains it. origin is the local time of its position on the
// timeline, OriginControl or OriginBulk. It returns false if the lane is full.
func (s *Session) QueueChunk(lane Lane, chunk []byte, origin timeline.Instant) bool {
	if s.GetLaneLength(lane) >= maxLaneLength {
		s.host.Stats.OverflowedChunks++
		return false
	}
	if lane.isAudio() {
		s.audioRate.size += len(chunk)
	}
	if len(chunk) > wire.MaxChunkSize {
		s.lanes[lane].queueSegments(lane, chunk, origin)
	} else {
		s.lanes[lane].items.Push(item{chunk: chunk, origin: origin})
	}
	return true
}

// trimLanes drops what is delivered, and the audio that would arrive too late to play.
func (s *Session) trimLanes(now timeline.Instant) {
	// Fresh frames are sent whatever the round trip, because only their acknowledgements can correct it.
	audioExpiry := now.Add(min(s.Path.GetRoundTripTime(), MaxAudioAge)/2 - MaxAudioAge)
	for lane := range laneCount {
		switch {
		case lane.isAudio():
			s.host.Stats.ExpiredAudioFrames += s.lanes[lane].trim(audioExpiry)
		default:
			s.lanes[lane].trim(OriginControl)
		}
	}
}

// GetLaneLength returns the number of chunks from the oldest unacknowledged one on.
func (s *Session) GetLaneLength(lane Lane) int {
	s.lanes[lane].trim(OriginControl)
	return s.lanes[lane].items.Len()
}
