package recorder

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// backlogInterval separates the requests to one core. It is below settleDelay, so a frame that the stream lacks joins its segment.
	backlogInterval = time.Second
	// backlogTimeout is how long an ended class waits for further cores, once the backlog of one is read.
	backlogTimeout   = 5 * time.Second
	frameSetWordSize = 64
)

// backlogReader follows one core's backlog of the teacher's audio.
type backlogReader struct {
	next      recording.BacklogPosition
	requestAt timeline.Instant
	// drainedAt is the time of the last reply without further frames.
	drainedAt timeline.Instant
}

type frameSetKey struct {
	stream wire.StreamID
	word   uint32
}

// frameSet has one bit for each sequence number.
type frameSet map[frameSetKey]uint64

func (s frameSet) addFrame(frame *wire.Frame) (isNew bool) {
	key, bit := frameSetKey{frame.Stream, frame.Sequence / frameSetWordSize}, uint64(1)<<(frame.Sequence%frameSetWordSize)
	isNew = s[key]&bit == 0
	s[key] |= bit
	return isNew
}

func (c *capture) requestBacklogs(now timeline.Instant) {
	for _, core := range c.route.Cores.GetNodes() {
		if c.backlogs[core] == nil {
			c.backlogs[core] = &backlogReader{next: recording.BacklogPosition{Class: c.route.ID, LogEpoch: c.route.LogEpoch}}
		}
		if reader := c.backlogs[core]; now >= reader.requestAt {
			reader.requestAt = now.Add(backlogInterval)
			c.recorder.mesh.Send(link.Address{Node: core}, recording.EncodeBacklogRequest(reader.next))
		}
	}
}

func (c *capture) handleBacklog(now timeline.Instant, core link.NodeID, reply *recording.BacklogReply) {
	reader := c.backlogs[core]
	frames, err := recording.DecodeFrames(reply.Frames)
	if err != nil || reader == nil || reply.Next.LogEpoch != c.route.LogEpoch {
		return
	}
	for index := range frames {
		if frame := &frames[index]; frame.IsAudio() && frame.Stream.Slot == class.TeacherSlot {
			// A segment that has ended waits only for settleDelay.
			segmentEnd := recording.GetSegmentStart(recording.GetSegmentNumber(frame.Capture) + 1)
			c.HandleFrame(now.Add(-max(min(c.heartbeatTime, segmentEnd).Sub(frame.Capture), 0)), frame)
		}
	}
	reader.next = reply.Next
	if reply.HasMore {
		reader.requestAt = now
	} else {
		reader.drainedAt = now
	}
}

// hasReadBacklogs reports whether the cores of an unlisted class have no further frames.
func (c *capture) hasReadBacklogs(now timeline.Instant) bool {
	cores, drainedCount := c.route.Cores.GetNodes(), 0
	for _, core := range cores {
		if reader := c.backlogs[core]; reader != nil && reader.drainedAt > c.unlistedAt {
			drainedCount++
		}
	}
	return drainedCount == len(cores) || drainedCount > 0 && now.Sub(c.unlistedAt) > backlogTimeout
}

// captureHandler receives the messages for CapturePort.
type captureHandler struct{ recorder *Recorder }

// HandleMessage implements link.MessageHandler.
func (h captureHandler) HandleMessage(now timeline.Instant, from link.Address, message []byte) {
	if reply, isReply := recording.DecodeBacklogReply(message); !isReply {
		h.recorder.floor.HandleMessage(now, from, message)
	} else if c := h.recorder.findCapture(reply.Next.Class); c != nil {
		c.handleBacklog(now, from.Node, &reply)
	}
}
