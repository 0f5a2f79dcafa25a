package core

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// This file keeps one promise through changes and restarts of cores: a frame of the teacher's video is
// marked with every event whose final stamp is at or before its capture. Either the core raises the
// frame's mark, or it reports a stamp after the frame. docs/floor.md lists the rules.

// maxHeldVideoCount is the cached frames of three layers that a teacher sends to a new core.
const maxHeldVideoCount = 512

// videoMarks is what a core must remember about the teacher's video that it has ingested.
type videoMarks struct {
	// ingestedThrough is at or after the capture of every frame that this core, an earlier process of it, or
	// the teacher's previous core may have forwarded without the mark of an event that comes now.
	ingestedThrough timeline.ClassTime
	// deferred holds the reports until the class clock is set, which initializes ingestedThrough.
	deferred []deferredReport
	// unmarkedThrough is the newest capture that this core has forwarded without the mark of the next
	// event, whose final stamp is therefore later.
	unmarkedThrough timeline.ClassTime
	// minMark covers the events that an earlier process of this core may have reported. isStale is set
	// from a snapshot until minMark includes the events that came with it.
	minMark class.EventIndex
	isStale bool
	// teacher is the connection that findTeacher last returned.
	teacher      *person
	teacherSince timeline.Instant
	// confirmedEvent is the last event that teacher has confirmed. The reports of the later ones are
	// after raisedThrough.
	confirmedEvent class.EventIndex
	raisedThrough  timeline.ClassTime
	// teacherPossibleAt is the last time at which a core had the teacher, and peerMissingAt the last at
	// which a peer's heartbeat was late.
	teacherPossibleAt, peerMissingAt timeline.Instant
}

type deferredReport struct {
	event class.EventIndex
	stamp timeline.ClassTime
}

// heldVideo is a frame that came before the teacher's subscription, or before the class's events.
type heldVideo struct {
	frame      wire.Frame
	receivedAt timeline.Instant
}

// getHandedStamp returns the stamp that the teacher's client had for event when it last subscribed, or 0.
func (p *person) getHandedStamp(event class.EventIndex) timeline.ClassTime {
	stamps := p.Subscription.Stamps
	if index := len(stamps) - (int(p.Subscription.From.NextEvent) - int(event)); index >= 0 && index < len(stamps) {
		return stamps[index]
	}
	return 0
}

// updateMarks runs once the class clock is set, before events are stamped or confirmed.
func (h *hostedClass) updateMarks(now timeline.Instant) {
	m, next := &h.marks, h.upstream.Merger.GetNextEvent()
	if m.isStale && next != 0 {
		m.isStale, m.minMark = false, max(m.minMark, next-1)
		if h.unstamped.Len() > 0 {
			m.minMark = max(m.minMark, h.unstamped.At(h.unstamped.End()-1).event.Index)
		}
		for _, p := range h.peers {
			m.minMark = max(m.minMark, p.GetHeartbeat().EventIndex)
		}
	}
	if m.ingestedThrough == 0 {
		m.ingestedThrough = h.upstream.Clock.GetClassTime(now)
		for _, report := range m.deferred {
			h.reportStamp(now, report.event, report.stamp)
		}
		m.deferred = nil
	}
	if teacher := h.findTeacher(); teacher != m.teacher {
		m.teacher, m.teacherSince, m.confirmedEvent, m.raisedThrough = teacher, now, 0, 0
	}
	if !h.hasEveryPeer(now) {
		m.peerMissingAt = now
	}
	if m.teacher != nil || h.findTeacherPeer(now) != nil {
		m.teacherPossibleAt = now
	}
	for _, p := range h.people {
		for ; p.heldVideo.Len() > 0; p.heldVideo.Pop() {
			if held := p.heldVideo.Front(); h.canMarkVideo(p, held.frame.Capture) {
				h.ingestTeacherVideo(now, p, &held.frame)
			} else if now.Sub(held.receivedAt) < stream.MaxAudioAge/2 && p.heldVideo.Len() < maxHeldVideoCount {
				break
			}
		}
	}
}

// raiseUnconfirmedReports moves the report of every event that the teacher has yet to confirm past classTime.
func (h *hostedClass) raiseUnconfirmedReports(now timeline.Instant, classTime timeline.ClassTime) {
	h.marks.raisedThrough = classTime
	next := h.upstream.Merger.GetNextEvent()
	for event := max(h.marks.confirmedEvent+1, next-min(next, floor.MaxUnstampedCount)); event < next; event++ {
		h.core.floor.ReportStamps(now, h.route.ID, event, []timeline.ClassTime{classTime + 1})
	}
}

func (h *hostedClass) canMarkVideo(teacher *person, capture timeline.ClassTime) bool {
	if teacher != h.marks.teacher || h.marks.isStale || h.upstream.Merger.GetNextEvent() == 0 {
		return false
	}
	hasEvents := h.hasLease(teacher, capture) || h.hasEventsThrough(capture)
	h.barriers.isNeeded = h.barriers.isNeeded || !hasEvents
	return hasEvents
}

// handleTeacherVideo ingests or holds an authorized frame.
func (h *hostedClass) handleTeacherVideo(now timeline.Instant, teacher *person, frame *wire.Frame) {
	if teacher.heldVideo.Len() == 0 && h.canMarkVideo(teacher, frame.Capture) {
		h.ingestTeacherVideo(now, teacher, frame)
	} else {
		teacher.heldVideo.Push(heldVideo{*frame, now})
	}
}

// ingestTeacherVideo never lowers the teacher's own mark, whose event may have an earlier final stamp
// than this core has for it.
func (h *hostedClass) ingestTeacherVideo(now timeline.Instant, teacher *person, frame *wire.Frame) {
	frame.EventIndex = max(frame.EventIndex, h.marks.minMark)
	for event := teacher.Subscription.From.NextEvent; event > frame.EventIndex+1; event-- {
		if teacher.getHandedStamp(event-1) <= frame.Capture {
			frame.EventIndex = event - 1
		}
	}
	h.marks.ingestedThrough = max(h.marks.ingestedThrough, frame.Capture)
	h.ingestFrame(now, frame)
}

// reportStamp reports a later stamp than the event's own if this core has ingested frames past it.
func (h *hostedClass) reportStamp(now timeline.Instant, event class.EventIndex, stamp timeline.ClassTime) {
	m := &h.marks
	if m.ingestedThrough == 0 {
		m.deferred = append(m.deferred, deferredReport{event, stamp})
		return
	}
	h.core.floor.ReportStamps(now, h.route.ID, event, []timeline.ClassTime{max(stamp, m.ingestedThrough+1, m.raisedThrough+1)})
}
