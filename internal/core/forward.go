package core

import (
	"bytes"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// maxHeldFrameCount exceeds what a speaker may send in the time for which a frame is useful.
const maxHeldFrameCount = 128

// heldFrame is a student's frame whose grant the peer may have ended without this core knowing yet.
type heldFrame struct {
	frame   wire.Frame
	isLocal bool
}

// HandleFrame implements stream.Sink.
func (h *hostedClass) HandleFrame(now timeline.Instant, frame *wire.Frame) {
	h.path.recordFrame(frame)
	if frame.Stream.Slot == class.TeacherSlot {
		h.forwardTeacherFrame(now, frame)
		return
	}
	h.slots[frame.Stream.Slot].heardAt = now
	if g := h.findGrant(frame.Stream.Grant); g != nil {
		g.hasFrame = true
	}
	if h.isIngesting && !h.slots[frame.Stream.Slot].limit.admitFrame(now, frame) {
		h.core.refusedFrames++
		return
	}
	queue := &h.heldFrames[frame.Stream.Slot]
	if queue.Len() == 0 && h.hasProof(now, frame) {
		h.forwardStudentFrame(now, frame, h.isIngesting)
		return
	}
	held := queue.Push(heldFrame{*frame, h.isIngesting})
	held.frame.Payload = bytes.Clone(frame.Payload)
}

func (h *hostedClass) observePeerFrame(frame *wire.Frame) {
	if g := h.findGrant(frame.Stream.Grant); g != nil {
		g.provenThrough = max(g.provenThrough, frame.Capture)
	}
}

// hasProof accepts a peer's proof too, so that speakers pass a broken link between two cores by way of the third.
func (h *hostedClass) hasProof(now timeline.Instant, frame *wire.Frame) bool {
	g := h.findGrant(frame.Stream.Grant)
	return g != nil && frame.Capture <= g.provenThrough || h.canForwardStudentFrame(now, frame.Capture)
}

// HandleHeartbeat implements stream.UpstreamOwner. Each core sends its children its own heartbeats.
func (h *hostedClass) HandleHeartbeat(timeline.Instant, *stream.Source, *wire.Heartbeat) {}

func (h *hostedClass) releaseHeldFrames(now timeline.Instant) {
	for slot := range h.heldFrames {
		for queue := &h.heldFrames[slot]; queue.Len() > 0; queue.Pop() {
			if held := queue.Front(); h.hasProof(now, &held.frame) {
				h.forwardStudentFrame(now, &held.frame, held.isLocal)
			} else if queue.Len() < maxHeldFrameCount {
				break
			} else {
				h.core.refusedFrames++
			}
		}
	}
}

func (h *hostedClass) forwardStudentFrame(now timeline.Instant, frame *wire.Frame, isLocal bool) {
	// A frame from the peer may be ahead of its grant, so an unknown grant passes. Clients check it.
	if g := h.findGrant(frame.Stream.Grant); g == nil || frame.Capture < g.until && !h.isMuted(g, frame) {
		h.nextStamp = max(h.nextStamp, frame.Capture+1)
		timers := &h.slots[frame.Stream.Slot]
		timers.forwardedThrough = max(timers.forwardedThrough, frame.Capture)
		h.channel.AddFrame(now, frame, isLocal)
	}
}

func (h *hostedClass) forwardTeacherFrame(now timeline.Instant, frame *wire.Frame) {
	if !frame.IsAudio() {
		frame.EventIndex = max(frame.EventIndex, h.channel.GetEventIndexAt(frame.Capture))
		h.nextStamp = max(h.nextStamp, frame.Capture+1)
		if frame.EventIndex < h.upstream.Merger.GetNextEvent() {
			h.marks.unmarkedThrough = max(h.marks.unmarkedThrough, frame.Capture)
		}
	}
	h.channel.AddFrame(now, frame, h.isIngesting)
}
