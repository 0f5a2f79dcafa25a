package core

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// HandleFrame implements stream.Sink. Its check of the grant only saves bandwidth, because clients enforce the stage.
func (h *hostedClass) HandleFrame(now timeline.Instant, frame *wire.Frame) {
	h.path.recordFrame(frame)
	if frame.Stream.Slot != class.TeacherSlot {
		timers := &h.slots[frame.Stream.Slot]
		timers.heardAt = now
		if h.isIngesting && !timers.limit.admitFrame(now, frame) {
			h.core.refusedFrames++
			return
		}
		// A frame from a peer may be ahead of its grant, so an unknown grant passes.
		if g := h.findGrant(frame.Stream.Grant); g != nil && (frame.Capture >= g.until || h.isMuted(g, frame)) {
			return
		}
	}
	h.channel.AddFrame(now, frame, h.isIngesting)
}

// HandleHeartbeat implements stream.UpstreamOwner. Each core sends its children its own heartbeats.
func (h *hostedClass) HandleHeartbeat(timeline.Instant, *stream.Source, *wire.Heartbeat) {}

// HandleEvent implements stream.Sink. It receives each event once, with the stamp of the holder, of a peer or of floor control.
func (h *hostedClass) HandleEvent(now timeline.Instant, event *class.Event) {
	h.stamping.sequencer.AddEvent(now, event)
	h.stamping.lastStamp = max(h.stamping.lastStamp, event.Stamp)
	h.channel.AddEvent(now, event)
	if event.Kind == class.EventEnd {
		h.endedAt = now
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
	h.stamping.sequencer.AddSnapshot(header)
	h.stage, h.stamping.lastStamp = header.Stage, max(h.stamping.lastStamp, header.Stamp)
	h.updateGrants(now, header.Stamp)
}
