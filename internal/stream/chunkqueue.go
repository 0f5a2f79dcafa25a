package stream

import (
	"math/bits"
	"time"

	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// QueueID names a queue of small chunks that are repeated until acknowledged. A lower queue has priority.
type QueueID uint8

// Queues.
const (
	// TeacherAudioQueue and StageAudioQueue drop a frame once it is too late to play.
	TeacherAudioQueue QueueID = iota
	// MessageQueue carries requests, answers, subscriptions and other control messages. They never expire.
	MessageQueue
	// EventQueue carries new events and snapshots, which never expire.
	EventQueue
	// CatchUpQueue carries what a receiver that is behind needs before it can show the class. It precedes
	// video, and has a share of a path that audio fills.
	CatchUpQueue
	StageAudioQueue
	// BulkQueue carries the board's pages, so that no event waits behind one. They never expire.
	BulkQueue
	queueCount
)

func (l QueueID) isAudio() bool { return l == TeacherAudioQueue || l == StageAudioQueue }

func (l QueueID) hasDeadline() bool { return l != CatchUpQueue && l != BulkQueue }

// maxQueueLength bounds a queue. It holds more than a second of six speakers.
const maxQueueLength = 512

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
	copyState
}

type chunkQueue struct {
	items ring.Queue[item]
	// Every undelivered item before scanFrom has a copy in flight, so a link without speculative
	// repeats need not look at those.
	scanFrom uint32
}

func (l *chunkQueue) recordOutcome(base uint32, mask uint64, wasInFlight, isDelivered bool) {
	for ; mask != 0; mask &= mask - 1 {
		index := base + uint32(bits.TrailingZeros64(mask))
		if !l.items.Contains(index) {
			continue
		}
		item := l.items.At(index)
		if wasInFlight {
			item.removeCopy()
		}
		if isDelivered {
			item.chunk = nil
		} else if int32(index-l.scanFrom) < 0 {
			l.scanFrom = index
		}
	}
}

// findMissing advances scanFrom to the oldest undelivered item without a copy in flight, and reports whether there is one.
func (l *chunkQueue) findMissing() bool {
	for ; l.scanFrom != l.items.End(); l.scanFrom++ {
		if item := l.items.At(l.scanFrom); item.chunk != nil && item.inFlightCount == 0 {
			return true
		}
	}
	return false
}

// trim pops delivered items and those with an origin before expiredBefore, and counts the latter.
func (l *chunkQueue) trim(expiredBefore timeline.Instant) (expiredCount uint64) {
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
// timeline, OriginControl or OriginBulk. It returns false if the queue is full.
func (s *Session) QueueChunk(queueID QueueID, chunk []byte, origin timeline.Instant) bool {
	if s.queues[queueID].items.Len() >= maxQueueLength && s.GetQueueLength(queueID) >= maxQueueLength {
		s.host.Stats.OverflowedChunks++
		return false
	}
	if queueID.isAudio() {
		s.audioRate.size += len(chunk)
	}
	if len(chunk) > wire.MaxChunkSize {
		s.queues[queueID].queueSegments(queueID, chunk, origin)
	} else {
		s.queues[queueID].items.Push(item{chunk: chunk, copyState: copyState{origin: origin}})
	}
	return true
}

// QueueAudio is QueueChunk for an audio frame. A frame with isSentOnce is not repaired.
func (s *Session) QueueAudio(queueID QueueID, chunk []byte, origin timeline.Instant, isSentOnce bool) {
	if items := &s.queues[queueID].items; s.QueueChunk(queueID, chunk, origin) {
		items.At(items.End() - 1).isSentOnce = isSentOnce
	}
}

// trimQueues drops what is delivered, and the audio that would arrive too late to play.
func (s *Session) trimQueues(now timeline.Instant) {
	roundTrip, measuredQueueDelay := s.Path.GetRoundTripTime(), min(s.Path.GetMeasuredQueueDelay(), maxQueueDelay)
	if s.IsLossy() && s.Path.HasSample() && !s.IsOverfilled() {
		// Both measurements include jitter and queues that have drained since, and a frame's last copies are the valuable ones.
		roundTrip, measuredQueueDelay = s.Path.GetMinRoundTripTime(), 0
	}
	// Fresh frames are sent whatever the round trip, because only their acknowledgements can correct it.
	audioExpiry := now.Add(min(roundTrip, MaxAudioAge)/2 - MaxAudioAge + playoutMargin)
	for queueID := range queueCount {
		switch {
		case queueID == StageAudioQueue && !s.Policy.IsPublisher:
			// A backlog is sent oldest first, so without the queue's delay every frame of it could arrive just too late.
			queueDelay := max(s.Path.GetQueueDelay(now), measuredQueueDelay)
			s.host.Stats.ExpiredAudioFrames += s.queues[queueID].trim(audioExpiry.Add(queueDelay))
		case queueID.isAudio():
			s.host.Stats.ExpiredAudioFrames += s.queues[queueID].trim(audioExpiry)
		default:
			s.queues[queueID].trim(OriginControl)
		}
	}
}

// GetQueueLength returns the number of chunks from the oldest unacknowledged one on.
func (s *Session) GetQueueLength(queueID QueueID) int {
	s.queues[queueID].trim(OriginControl)
	return s.queues[queueID].items.Len()
}

// GetQueuedCount returns the number of items that the queue has ever had, modulo 2^32.
func (s *Session) GetQueuedCount(queueID QueueID) uint32 { return s.queues[queueID].items.End() }

// GetUndeliveredAudioAge returns the age of the oldest audio frame that is not acknowledged, or 0.
func (s *Session) GetUndeliveredAudioAge(now timeline.Instant) (age time.Duration) {
	for _, queueID := range [...]QueueID{TeacherAudioQueue, StageAudioQueue} {
		if items := &s.queues[queueID].items; items.Len() > 0 {
			age = max(age, now.Sub(items.Front().origin))
		}
	}
	return age
}
