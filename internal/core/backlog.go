package core

import (
	"maps"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	backlogTrimInterval = time.Second
	// maxBacklogReplySize bounds the payloads in one reply, and payloadBlockSize is the size of the allocations that hold them.
	maxBacklogReplySize, payloadBlockSize = 128 << 10, 4 << 10
	// maxUnreadFrameAge is the time for which a frame of a recorded class waits in memory for its first read by a recorder.
	maxUnreadFrameAge = 12 * time.Hour
	// maxUnreadFrameCount is shared equally among the recorded classes, and bounds their frames unless those are younger than
	// recording.BacklogDuration. It is about 200 MB, or five hours of speech.
	maxUnreadFrameCount = 1 << 20
)

type backlogKey struct {
	classID  class.ID
	logEpoch link.LogEpoch
}

type backlogFrame struct {
	wire.Frame
	// keptFrom is the time of the frame's arrival or, once isRead is set, of its first read.
	keptFrom timeline.Instant
	isRead   bool
}

// audioBacklog holds the teacher's recent audio frames in the order of their arrival. It can outlast its hostedClass.
type audioBacklog struct {
	id     int64
	frames []backlogFrame
	// expiredCount frames have preceded frames.
	expiredCount int
	// storedCount frames, including the expired ones, have gone to Config.StoreFrame, which gets none unless isRecorded is set.
	storedCount int
	isRecorded  bool
	// payloads is the block that takes the next payload.
	payloads []byte
	// usedAt is the time of the last frame or request.
	usedAt timeline.Instant
}

// audioBacklogs holds the backlogs of a core. Every class has one, because a core may not know that a class is recorded.
type audioBacklogs struct {
	byClass map[backlogKey]*audioBacklog
	trimAt  timeline.Instant
	// isRestoring is set until the last Core.RestoreFrames.
	isRestoring bool
}

func (c *Core) getOrCreateBacklog(now timeline.Instant, key backlogKey) *audioBacklog {
	backlog := c.backlogs.byClass[key]
	if backlog == nil {
		backlog = &audioBacklog{id: c.config.GetUnixTime(now).UnixNano()}
		c.backlogs.byClass[key] = backlog
	}
	backlog.usedAt = now
	return backlog
}

// addToBacklog takes each frame of the teacher that the core forwards.
func (h *hostedClass) addToBacklog(now timeline.Instant, frame *wire.Frame) {
	if !frame.IsAudio() {
		return
	}
	key := backlogKey{h.route.ID, h.route.LogEpoch}
	b, stored := h.core.getOrCreateBacklog(now, key), backlogFrame{Frame: *frame, keptFrom: now}
	if cap(b.payloads)-len(b.payloads) < len(frame.Payload) {
		b.payloads = make([]byte, 0, max(payloadBlockSize, len(frame.Payload)))
	}
	b.payloads = append(b.payloads, frame.Payload...)
	stored.Payload = b.payloads[len(b.payloads)-len(frame.Payload):]
	b.frames, b.isRecorded = append(b.frames, stored), b.isRecorded || h.isRecorded
	h.core.storeNewFrames(key, b)
}

func (c *Core) answerBacklogRequest(now timeline.Instant, from link.Address, position recording.BacklogPosition) {
	key := backlogKey{position.Class, position.LogEpoch}
	b := c.getOrCreateBacklog(now, key)
	b.isRecorded = true
	c.storeNewFrames(key, b)
	index := 0
	if position.BacklogID == b.id {
		index = min(max(position.FrameCount, b.expiredCount)-b.expiredCount, len(b.frames))
	}
	var frames []wire.Frame
	for size := 0; index < len(b.frames) && size < maxBacklogReplySize; index++ {
		frame := &b.frames[index]
		if !frame.isRead {
			// The reply can be lost, and so can the recorder.
			frame.keptFrom, frame.isRead = now, true
		}
		frames, size = append(frames, frame.Frame), size+len(frame.Payload)
	}
	position.BacklogID, position.FrameCount = b.id, b.expiredCount+index
	c.mesh.Send(from, recording.EncodeBacklogReply(recording.BacklogReply{
		Next: position, Frames: recording.EncodeFrames(recording.SortDistinctFrames(frames)),
		HasMore: index < len(b.frames) || c.backlogs.isRestoring,
	}))
}

// countExpiredFrames spares the unread frames of a recorded class, as far as they are among the newest maxFrameCount.
func (b *audioBacklog) countExpiredFrames(now timeline.Instant, maxFrameCount int) int {
	for index := range b.frames {
		age, isUnread := now.Sub(b.frames[index].keptFrom), b.isRecorded && !b.frames[index].isRead
		if age < recording.BacklogDuration || isUnread && age < maxUnreadFrameAge && len(b.frames)-index <= maxFrameCount {
			return index
		}
	}
	return len(b.frames)
}

// trimExpiredFrames returns the time of its next effect.
func (s *audioBacklogs) trimExpiredFrames(now timeline.Instant) timeline.Instant {
	if len(s.byClass) == 0 {
		return timeline.Never
	}
	if now >= s.trimAt {
		s.trimAt = now.Add(backlogTrimInterval)
		recordedCount := 0
		for _, b := range s.byClass {
			if b.isRecorded && len(b.frames) > 0 {
				recordedCount++
			}
		}
		maps.DeleteFunc(s.byClass, func(_ backlogKey, b *audioBacklog) bool {
			count := b.countExpiredFrames(now, maxUnreadFrameCount/max(recordedCount, 1))
			clear(b.frames[:count])
			b.frames, b.expiredCount = b.frames[count:], b.expiredCount+count
			return len(b.frames) == 0 && now.Sub(b.usedAt) >= recording.BacklogDuration
		})
	}
	return s.trimAt
}
