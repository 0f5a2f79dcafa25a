package core

import (
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// This file keeps the backlogs of recorded classes across a restart. A teacher's ticket or a recorder's request marks a class as recorded.

// StoredFrame is an audio frame of the teacher of a recorded class. Nobody modifies its payload.
type StoredFrame struct {
	Key   recording.Key
	Frame wire.Frame
}

// storeNewFrames passes on the frames that b got since the last call, which include those from before the class was known as recorded.
func (c *Core) storeNewFrames(key backlogKey, b *audioBacklog) {
	if c.config.StoreFrame == nil || !b.isRecorded {
		return
	}
	for _, frame := range b.frames[max(b.storedCount-b.expiredCount, 0):] {
		c.config.StoreFrame(StoredFrame{Frame: frame.Frame, Key: recording.Key{
			Class: key.classID, LogEpoch: key.logEpoch, Track: recording.TrackAudio, Number: recording.GetSegmentNumber(frame.Capture),
		}})
	}
	b.storedCount = b.expiredCount + len(b.frames)
}

// RestoreFrames takes a part of what earlier processes have passed to Config.StoreFrame, and keeps it for recording.BacklogDuration.
// Until the call with isLast, recorders learn that each backlog has further frames.
func (c *Core) RestoreFrames(now timeline.Instant, frames []StoredFrame, isLast bool) {
	for _, stored := range frames {
		key := backlogKey{stored.Key.Class, stored.Key.LogEpoch}
		b := c.getOrCreateBacklog(now, key)
		b.isRecorded = true
		c.storeNewFrames(key, b)
		// A recorder that has read the frame from an earlier process may never ask again.
		b.frames = append(b.frames, backlogFrame{Frame: stored.Frame, keptFrom: now, isRead: true})
		b.storedCount++
	}
	c.backlogs.isRestoring = !isLast
}
