package core

import (
	"bytes"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// peerTimeout is the heartbeat age at which a core stops waiting for its peer's stamps.
	peerTimeout = 150 * time.Millisecond
	// maxHeldFrameCount exceeds what six speakers send in peerTimeout.
	maxHeldFrameCount = 256
)

// heldFrame is a student's frame whose grant the peer may have ended without this core knowing yet.
type heldFrame struct {
	frame   wire.Frame
	isLocal bool
}

// HandleFrame implements stream.Sink.
func (h *hostedClass) HandleFrame(now timeline.Instant, frame *wire.Frame) {
	if frame.Stream.Slot == class.TeacherSlot {
		h.forwardTeacherFrame(now, frame)
		return
	}
	h.slots[frame.Stream.Slot].heardAt = now
	if h.isIngesting && !h.slots[frame.Stream.Slot].limit.admitFrame(now, frame) {
		h.core.refusedFrames++
		return
	}
	if h.heldFrames.Len() == 0 && h.knowsEventsThrough(now, frame.Capture) {
		h.forwardStudentFrame(now, frame, h.isIngesting)
		return
	}
	held := h.heldFrames.Push(heldFrame{*frame, h.isIngesting})
	held.frame.Payload = bytes.Clone(frame.Payload)
}

// knowsEventsThrough reports whether no event can still arrive with a stamp at or before classTime.
// The core with the teacher stamps first. The other learns it from its heartbeats, for as long as they come.
func (h *hostedClass) knowsEventsThrough(now timeline.Instant, classTime timeline.ClassTime) bool {
	return h.peer == nil || h.findTeacher() != nil || !h.peer.IsDelivering(now, peerTimeout) || classTime <= h.peerCompleteThrough
}

// HandleHeartbeat implements stream.UpstreamOwner. Each core sends its children its own heartbeats.
func (h *hostedClass) HandleHeartbeat(_ timeline.Instant, _ *stream.Source, heartbeat *wire.Heartbeat) {
	if heartbeat.EventIndex < h.upstream.Merger.GetNextEvent() {
		h.peerCompleteThrough = heartbeat.Time
	}
}

func (h *hostedClass) releaseHeldFrames(now timeline.Instant) {
	for ; h.heldFrames.Len() > 0; h.heldFrames.Pop() {
		held := h.heldFrames.Front()
		if h.heldFrames.Len() < maxHeldFrameCount && !h.knowsEventsThrough(now, held.frame.Capture) {
			return
		}
		h.forwardStudentFrame(now, &held.frame, held.isLocal)
	}
}

func (h *hostedClass) forwardStudentFrame(now timeline.Instant, frame *wire.Frame, isLocal bool) {
	// A frame from the peer may be ahead of its grant, so an unknown grant passes. Clients check it.
	if g := h.findGrant(frame.Stream.Grant); g == nil || frame.Capture < g.until {
		h.nextStamp = max(h.nextStamp, frame.Capture+1)
		h.channel.AddFrame(now, frame, isLocal)
	}
}

func (h *hostedClass) forwardTeacherFrame(now timeline.Instant, frame *wire.Frame) {
	if !frame.IsAudio() {
		// The teacher's own mark counts only for events that this core lacks.
		if h.isIngesting && frame.EventIndex < h.upstream.Merger.GetNextEvent() {
			frame.EventIndex = 0
		}
		frame.EventIndex = max(frame.EventIndex, h.channel.GetEventIndexAt(frame.Capture))
		h.nextStamp = max(h.nextStamp, frame.Capture+1)
	}
	h.channel.AddFrame(now, frame, h.isIngesting)
}
