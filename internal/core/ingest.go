package core

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stamping"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// HandlePublishedFrame implements fanout.Ingest.
func (h *hostedClass) HandlePublishedFrame(now timeline.Instant, subscriber *fanout.Subscriber, frame *wire.Frame) {
	age := h.upstream.Clock.GetClassTime(now).Sub(frame.Capture)
	if !h.upstream.Clock.IsSet() || age < -stamping.MaxCaptureLead || age > stamping.MaxCaptureAge ||
		!h.isPublisher(&subscriber.Identity, frame) {
		h.core.refusedFrames++
		return
	}
	h.isIngesting = true
	h.upstream.Merger.AddFrame(now, frame)
	h.isIngesting = false
}

func (h *hostedClass) isPublisher(identity *link.Identity, frame *wire.Frame) bool {
	if frame.Stream.Slot == class.TeacherSlot {
		// The frames just after the last event carry playout to it.
		return identity.Role == link.RoleTeacher && (h.endedAt == 0 || frame.Capture.Sub(h.stamping.lastStamp) < stream.MaxAudioAge)
	}
	g := h.findGrant(frame.Stream.Grant)
	return g != nil && g.user == identity.User && g.slot == frame.Stream.Slot && frame.Stream.Track <= wire.GetVideoTrack(0) &&
		frame.Capture >= g.from && frame.Capture < g.until
}
