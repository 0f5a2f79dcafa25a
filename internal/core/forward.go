package core

import (
	"bytes"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// maxHeldFrameCount is two seconds of a speaker's audio and video.
const maxHeldFrameCount = 128

// HandleFrame implements stream.Sink.
func (h *hostedClass) HandleFrame(now timeline.Instant, frame *wire.Frame) {
	h.path.recordFrame(frame)
	slot := frame.Stream.Slot
	h.slots[slot].heardAt = now
	switch held := &h.stamping.heldFrames[slot]; {
	case !h.slots[slot].limit.admitFrame(now, frame, h.isIngesting) || len(*held) == maxHeldFrameCount:
		h.core.refusedFrames++
	case slot == class.TeacherSlot:
		h.channel.AddFrame(now, frame, h.isIngesting)
		full := frame.GetFullLayer()
		h.addToBacklog(now, &full)
	case len(*held) > 0 || h.isReleasing(slot):
		stored := *frame
		stored.Payload = bytes.Clone(frame.Payload)
		*held = append(*held, stored)
	default:
		h.forwardStudentFrame(now, frame, h.isIngesting)
	}
}

// isReleasing reports whether the log has ended the grant that slot has in the forwarded events.
func (h *hostedClass) isReleasing(slot class.Slot) bool {
	grant, head := h.stage[slot].Grant, &h.stamping.Head
	return grant != 0 && grant <= head.Index && grant != head.Grants[slot]
}

func (h *hostedClass) releaseHeldFrames(now timeline.Instant) {
	for slot, held := range &h.stamping.heldFrames {
		if len(held) > 0 && !h.isReleasing(class.Slot(slot)) {
			h.stamping.heldFrames[slot] = nil
			for index := range held {
				// A peer drops the frames that it has sent itself.
				h.forwardStudentFrame(now, &held[index], true)
			}
		}
	}
}

// forwardStudentFrame stops a speaker at the release's stamp also for the clients that have yet to get it. A frame
// from a peer may be ahead of its grant, so an unknown grant passes. Clients enforce the stage either way.
func (h *hostedClass) forwardStudentFrame(now timeline.Instant, frame *wire.Frame, isLocal bool) {
	if g := h.findGrant(frame.Stream.Grant); g == nil || frame.Capture < g.until && !h.isMuted(g, frame) {
		h.channel.AddFrame(now, frame, isLocal)
	}
}

// HandleHeartbeat implements stream.UpstreamOwner. Each core sends its children its own heartbeats.
func (h *hostedClass) HandleHeartbeat(now timeline.Instant, _ *stream.Source, heartbeat *wire.Heartbeat) {
}

// HandleEvent implements stream.Sink. It receives each event once, with the stamp of the holder, of a peer or of floor control.
func (h *hostedClass) HandleEvent(now timeline.Instant, event *class.Event) {
	h.stamping.lastStamp = max(h.stamping.lastStamp, event.Stamp)
	h.channel.AddEvent(now, event)
	if event.Kind == class.EventEnd {
		h.endedAt = now
	}
	if event.Kind == class.EventInvite {
		h.slots[event.Slot].invitedAt = now
	}
	if event.Kind != class.EventBoard {
		h.stage.Apply(event)
		h.updateGrants(now, event.Stamp)
	}
}

// HandleSnapshot implements stream.Sink.
func (h *hostedClass) HandleSnapshot(now timeline.Instant, header *class.State, snapshot []byte) {
	if h.channel.SetSnapshot(snapshot) != nil {
		h.core.host.Stats.MalformedDatagrams++
	}
	if header.Ended {
		h.endedAt = now
	}
	h.stage, h.stamping.lastStamp = header.Stage, max(h.stamping.lastStamp, header.Stamp)
	h.updateGrants(now, header.Stamp)
}
