package core

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// peerStampTimeout is how long a core without the teacher waits for its peer's stamp. Two stamps of
// one event are safe, because floor control commits the later.
const peerStampTimeout = 200 * time.Millisecond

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
	h.unstamped.Push(committedEvent{event, now})
}

// findTeacher returns the teacher's connection if this core is the one that it takes media from.
func (h *hostedClass) findTeacher() *person {
	for _, p := range h.people {
		if p.Identity.Role == link.RoleTeacher && p.Feed.IsActive() {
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
			if h.peer != nil && h.findTeacher() == nil && now.Sub(committed.receivedAt) < peerStampTimeout {
				return
			}
			committed.event.Stamp = max(h.upstream.Clock.GetClassTime(now), h.nextStamp)
			h.core.stampedEvents++
			merger.AddEvent(now, &committed.event)
		}
		h.unstamped.Pop()
	}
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
	h.nextStamp = max(h.nextStamp, event.Stamp)
	h.channel.AddEvent(now, event)
	h.core.floor.ReportStamps(now, h.route.ID, event.Index, []timeline.ClassTime{event.Stamp})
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
	h.updateGrants(now, header.Stamp)
}
