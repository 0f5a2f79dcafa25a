package core

import (
	"maps"
	"slices"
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
)

type backlogKey struct {
	classID  class.ID
	logEpoch link.LogEpoch
}

type backlogFrame struct {
	wire.Frame
	arrivedAt timeline.Instant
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
	b, stored := h.core.getOrCreateBacklog(now, key), backlogFrame{*frame, now}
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
		frames, size = append(frames, b.frames[index].Frame), size+len(b.frames[index].Payload)
	}
	position.BacklogID, position.FrameCount = b.id, b.expiredCount+index
	c.mesh.Send(from, recording.EncodeBacklogReply(recording.BacklogReply{
		Next: position, Frames: recording.EncodeFrames(recording.SortDistinctFrames(frames)),
		HasMore: index < len(b.frames) || c.backlogs.isRestoring,
	}))
}

// trimExpiredFrames returns the time of its next effect.
func (s *audioBacklogs) trimExpiredFrames(now timeline.Instant) timeline.Instant {
	if len(s.byClass) == 0 {
		return timeline.Never
	}
	if now >= s.trimAt {
		s.trimAt = now.Add(backlogTrimInterval)
		maps.DeleteFunc(s.byClass, func(_ backlogKey, b *audioBacklog) bool {
			count := slices.IndexFunc(b.frames, func(f backlogFrame) bool { return now.Sub(f.arrivedAt) < recording.BacklogDuration })
			if count < 0 {
				count = len(b.frames)
			}
			clear(b.frames[:count])
			b.frames, b.expiredCount = b.frames[count:], b.expiredCount+count
			return now.Sub(b.usedAt) >= recording.BacklogDuration
		})
	}
	return s.trimAt
}
