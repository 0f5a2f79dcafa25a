package recorder

import (
	"maps"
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

// backlogReader follows one core's backlog of the teacher's audio in one log epoch.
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

func (c *capture) findBacklogReader(core link.NodeID, epoch link.LogEpoch) *backlogReader {
	isMatch := func(reader *backlogReader) bool { return reader.core == core && reader.next.LogEpoch == epoch }
	if index := slices.IndexFunc(c.backlogs, isMatch); index >= 0 {
		return c.backlogs[index]
	}
	return nil
}

func (c *capture) addBacklogReader(core link.NodeID, epoch link.LogEpoch) {
	if core != 0 && c.findBacklogReader(core, epoch) == nil {
		c.backlogs = append(c.backlogs, &backlogReader{core: core, next: recording.BacklogPosition{Class: c.route.ID, LogEpoch: epoch}})
	}
}

// addBacklogReaders removes no reader, because a replaced core can have had the teacher behind a partition.
func (c *capture) addBacklogReaders(record *floordirectory.ClassRecord) {
	for _, core := range slices.Concat(record.Route.Cores[:], record.ReplacedCores[:]) {
		c.addBacklogReader(core, c.route.LogEpoch)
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
	reader := c.findBacklogReader(core, reply.Next.LogEpoch)
	frames, err := recording.DecodeFrames(reply.Frames)
	if err != nil || reader == nil {
		return
	}
	for _, epoch := range reply.EarlierEpochs {
		c.addBacklogReader(core, epoch)
	}
	frames = slices.DeleteFunc(frames, func(frame wire.Frame) bool { return !frame.IsAudio() || frame.Stream.Slot != class.TeacherSlot })
	if reply.Next.LogEpoch == c.route.LogEpoch {
		for _, frame := range frames {
			// A segment that has ended waits only for settleDelay.
			segmentEnd := recording.GetSegmentStart(recording.GetSegmentNumber(frame.Capture) + 1)
			c.HandleFrame(now.Add(-max(min(c.heartbeatTime, segmentEnd).Sub(frame.Capture), 0)), &frame)
		}
	} else if !c.storeEarlierAudio(reply.Next.LogEpoch, frames) {
		return
	}
	reader.next = reply.Next
	if reply.HasMore {
		reader.requestAt = now
	} else {
		reader.drainedAt = now
	}
}

// storeEarlierAudio adds frames to the part of the recording from before a rollback. It returns false if the archive has no room.
func (c *capture) storeEarlierAudio(epoch link.LogEpoch, frames []wire.Frame) (isAccepted bool) {
	bySegment := map[uint32][]wire.Frame{}
	for _, frame := range frames {
		number := recording.GetSegmentNumber(frame.Capture)
		bySegment[number] = append(bySegment[number], frame)
	}
	for _, number := range slices.Sorted(maps.Keys(bySegment)) {
		key := recording.Key{Class: c.route.ID, LogEpoch: epoch, Track: recording.TrackAudio, Number: number}
		if !c.storeObject(key, recording.EncodeFrames(bySegment[number])) {
			return false
		}
	}
	return true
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
