package recorder

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// backlogInterval separates the requests to one core. It is below settleDelay, so a frame that the stream lacks joins its segment.
	backlogInterval = time.Second
	// minBacklogTimeout is the time for which the capture of an ended class stays subscribed.
	minBacklogTimeout = 5 * time.Second
	frameSetWordSize  = 64
)

// backlogReader follows one core's backlog of the teacher's audio.
type backlogReader struct {
	core      link.NodeID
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

func (c *capture) findBacklogReader(core link.NodeID) *backlogReader {
	isMatch := func(reader *backlogReader) bool { return reader.core == core }
	if index := slices.IndexFunc(c.backlogs, isMatch); index >= 0 {
		return c.backlogs[index]
	}
	return nil
}

// addBacklogReaders removes no reader, because a replaced core can have had the teacher behind a partition.
func (c *capture) addBacklogReaders(record *floordirectory.ClassRecord) {
	for _, core := range slices.Concat(record.Route.Cores[:], record.ReplacedCores[:]) {
		if core != 0 && c.findBacklogReader(core) == nil {
			start := recording.BacklogPosition{Class: c.route.ID, LogEpoch: c.route.LogEpoch}
			c.backlogs = append(c.backlogs, &backlogReader{core: core, next: start})
		}
	}
}

func (c *capture) requestBacklogs(now timeline.Instant) {
	for _, reader := range c.backlogs {
		if now >= reader.requestAt {
			reader.requestAt = now.Add(backlogInterval)
			c.recorder.mesh.Send(link.Address{Node: reader.core}, recording.EncodeBacklogRequest(reader.next))
		}
	}
}

func (c *capture) handleBacklog(now timeline.Instant, core link.NodeID, reply *recording.BacklogReply) {
	reader := c.findBacklogReader(core)
	frames, err := recording.DecodeFrames(reply.Frames)
	if err != nil || reader == nil || reply.Next.LogEpoch != c.route.LogEpoch {
		return
	}
	for _, frame := range frames {
		if frame.IsAudio() && frame.Stream.Slot == class.TeacherSlot {
			// A segment that has ended waits only for settleDelay.
			segmentEnd := recording.GetSegmentStart(recording.GetSegmentNumber(frame.Capture) + 1)
			c.HandleFrame(now.Add(-max(min(c.heartbeatTime, segmentEnd).Sub(frame.Capture), 0)), &frame)
		}
	}
	reader.next = reply.Next
	if reply.HasMore {
		reader.requestAt = now
	} else {
		reader.drainedAt = now
	}
}

// hasReadBacklogs reports whether the cores of an unlisted class have no further frames. A silent core has some until they expire.
// The age of the class does not shorten that, because a core that was down keeps its stored frames for as long after its start.
func (c *capture) hasReadBacklogs(now timeline.Instant) bool {
	return now.Sub(c.unlistedAt) > recording.BacklogDuration ||
		!slices.ContainsFunc(c.backlogs, func(reader *backlogReader) bool { return reader.drainedAt <= c.unlistedAt })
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
