package core

import (
	"bytes"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// holdTimeout is the heartbeat age at which frames stop waiting for a peer. It is three heartbeats,
	// because the stage must not notice that the teacher's core has died.
	holdTimeout = 3 * wire.HeartbeatInterval
	// maxHeldFrameCount exceeds what a speaker may send while frames wait.
	maxHeldFrameCount = 64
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
	queue := &h.heldFrames[frame.Stream.Slot]
	if queue.Len() == 0 && h.knowsEventsThrough(now, frame.Capture) {
		h.forwardStudentFrame(now, frame, h.isIngesting)
		return
	}
	held := queue.Push(heldFrame{*frame, h.isIngesting})
	held.frame.Payload = bytes.Clone(frame.Payload)
}

// knowsEventsThrough reports whether no event can still arrive with a stamp at or before classTime.
// The core with the teacher stamps first. The others learn it from its heartbeats, for as long as they
// come. A frame from the future waits for its time, so that it does not delay the stamps.
func (h *hostedClass) knowsEventsThrough(now timeline.Instant, classTime timeline.ClassTime) bool {
	if classTime > h.upstream.Clock.GetClassTime(now) {
		return !h.upstream.Clock.IsSet()
	}
	if h.findTeacher() != nil {
		return true
	}
	isPending := func(p peer) bool { return p.IsDelivering(now, holdTimeout) && classTime > p.completeThrough }
	if p := h.findTeacherPeer(now); p != nil {
		return !isPending(*p)
	}
	return !slices.ContainsFunc(h.peers, isPending)
}

// HandleHeartbeat implements stream.UpstreamOwner. Each core sends its children its own heartbeats.
func (h *hostedClass) HandleHeartbeat(timeline.Instant, *stream.Source, *wire.Heartbeat) {}

func (h *hostedClass) releaseHeldFrames(now timeline.Instant) {
	for slot := range h.heldFrames {
		for queue := &h.heldFrames[slot]; queue.Len() > 0; queue.Pop() {
			held := queue.Front()
			if queue.Len() < maxHeldFrameCount && !h.knowsEventsThrough(now, held.frame.Capture) {
				break
			}
			h.forwardStudentFrame(now, &held.frame, held.isLocal)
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
