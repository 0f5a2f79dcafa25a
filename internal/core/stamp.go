package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// peerStampTimeout is how long a core without the teacher waits for a live peer's stamp. Two stamps
	// of one event are safe, because floor control commits the later.
	peerStampTimeout = 200 * time.Millisecond
	// A core that misses a peer and sees no teacher waits for isolatedStampTimeout, and meanwhile asks
	// floor control for the final stamps: the missing peer may have the teacher, and commit earlier ones.
	isolatedStampTimeout = 2 * time.Second
	watchInterval        = 100 * time.Millisecond
)

type committedEvent struct {
	event      class.Event
	receivedAt timeline.Instant
}

// handleCommittedEvent receives floor control's events, in order.
func (h *hostedClass) handleCommittedEvent(now timeline.Instant, event class.Event) {
	if event.Stamp != 0 {
		h.upstream.Merger.AddEvent(now, &event)
		return
	}
	if h.unstamped.Len() == 0 || event.Index > h.unstamped.At(h.unstamped.End()-1).event.Index {
		h.unstamped.Push(committedEvent{event, now})
	}
}

// findTeacher returns the teacher's connection if this core is the one that it takes media from.
func (h *hostedClass) findTeacher() *person {
	for _, p := range h.people {
		if p.Identity.Role == link.RoleTeacher && p.Feed.IsActive() && !p.Subscription.IsBackup && !p.isSilent {
			return p
		}
	}
	return nil
}

func (h *hostedClass) stampDueEvents(now timeline.Instant) {
	merger := &h.upstream.Merger
	for h.unstamped.Len() > 0 {
		committed := *h.unstamped.Front()
		if committed.event.Index >= merger.GetNextEvent() {
			if committed.event.Stamp = h.chooseStamp(now, &committed); committed.event.Stamp == 0 {
				return
			}
			h.core.stampedEvents++
			merger.AddEvent(now, &committed.event)
		}
		h.unstamped.Pop()
	}
}

// chooseStamp returns the stamp of the next event, or 0 while another core may stamp it.
func (h *hostedClass) chooseStamp(now timeline.Instant, committed *committedEvent) timeline.ClassTime {
	classNow := h.upstream.Clock.GetClassTime(now)
	teacher, other := h.findTeacher(), h.findTeacherPeer(now)
	if teacher != nil {
		// The teacher's previous core may have committed this stamp. Floor control supplies the event, so a
		// client cannot invent one.
		if stamp := teacher.getHandedStamp(committed.event.Index); stamp != 0 {
			return max(min(stamp, classNow), classNow.Add(-maxFrameAge), h.lastStamp, 1)
		}
	}
	var timeout time.Duration
	switch {
	case len(h.peers) == 0 || teacher != nil && (other == nil || slices.Index(h.route.Cores[:], other.GetTarget().Node) > h.rank):
	case other != nil || h.hasEveryPeer(now):
		timeout = peerStampTimeout + time.Duration(h.rank)*peerStampTimeout/2
	default:
		timeout = isolatedStampTimeout
		if next := h.upstream.Merger.GetNextEvent(); now >= h.watchAt && now.Sub(committed.receivedAt) > watchInterval {
			h.watchAt = now.Add(watchInterval)
			h.core.floor.Watch(now, h.route, next)
		}
	}
	if now.Sub(committed.receivedAt) < timeout {
		return 0
	}
	return max(classNow, h.nextStamp)
}

// confirmStamps tells floor control which events the teacher's client has. The client marks its video
// with them, so they gate its frames on whichever core it uses next.
func (h *hostedClass) confirmStamps(now timeline.Instant) {
	if teacher := h.findTeacher(); teacher != nil {
		if confirmed := teacher.Feed.GetConfirmedEvent(); confirmed > h.confirmedEvent {
			h.confirmedEvent = confirmed
			h.core.floor.ConfirmStamps(now, h.route.ID, confirmed)
		}
	}
}

// HandleEvent implements stream.Sink. It receives this core's stamps and its peer's, whichever is first.
func (h *hostedClass) HandleEvent(now timeline.Instant, event *class.Event) {
	h.nextStamp, h.lastStamp = max(h.nextStamp, event.Stamp), max(h.lastStamp, event.Stamp)
	h.channel.AddEvent(now, event)
	h.core.floor.ReportStamps(now, h.route.ID, event.Index, []timeline.ClassTime{h.getReportedStamp(event)})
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
	h.stage, h.nextStamp = header.Stage, max(h.nextStamp, header.Stamp)
	h.lastStamp, h.marks.isStale = max(h.lastStamp, header.Stamp), true
	h.updateGrants(now, header.Stamp)
}
