package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// Two stamps of one event are safe if floor control sees both, because it commits the later. But the
// teacher's core can commit its stamp alone, so the others leave stamping to it.
const (
	// peerStampTimeout covers a change of the teacher's core. In a class without a teacher, each core
	// waits that much longer than the one before it.
	peerStampTimeout = 200 * time.Millisecond
	// A core that misses a peer and sees no teacher waits for foreignStampTimeout. While it waits for
	// another core, it asks floor control for the final stamps every watchInterval.
	foreignStampTimeout = 2 * time.Second
	watchInterval       = 100 * time.Millisecond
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
		if stamp := teacher.getHandedStamp(committed.event.Index); stamp != 0 && classNow.Sub(stamp) <= maxFrameAge {
			return max(min(stamp, classNow), h.lastStamp, 1)
		}
	}
	isStamped := slices.ContainsFunc(h.peers, func(p peer) bool {
		return p.isAlive(now) && p.GetHeartbeat().EventIndex >= committed.event.Index
	})
	var timeout time.Duration
	switch {
	case isStamped || teacher == nil && (other != nil || !h.hasEveryPeer(now)):
		timeout = foreignStampTimeout
		if now >= h.watchAt && now.Sub(committed.receivedAt) > peerStampTimeout {
			h.watchAt = now.Add(watchInterval)
			h.core.floor.Watch(now, h.route, h.upstream.Merger.GetNextEvent())
		}
		if teacher == nil && other != nil {
			return 0
		}
	case teacher == nil && len(h.peers) > 0:
		timeout = time.Duration(h.rank+1)*peerStampTimeout + max(h.marks.teacherPossibleAt.Sub(committed.receivedAt), 0)
	case other != nil && now.Sub(h.marks.teacherSince) < foreignStampTimeout:
		timeout = 2 * peerStampTimeout
	}
	if now.Sub(committed.receivedAt) < timeout {
		return 0
	}
	isKnownToTeacher := teacher != nil && committed.event.Index < teacher.Subscription.From.NextEvent
	if timeout == foreignStampTimeout || isKnownToTeacher || committed.event.Index <= h.marks.minMark {
		// A stamp of another core, or of an earlier process of this one, may be final. So viewers get a lower
		// bound of it, and floor control gets the current time.
		h.marks.ingestedThrough = max(h.marks.ingestedThrough, classNow)
		return max(h.lastStamp, h.marks.unmarkedThrough+1)
	}
	return max(classNow, h.nextStamp)
}

// confirmStamps tells floor control which events the teacher's client has. The client marks its video
// with them, so they gate its frames on whichever core it uses next.
func (h *hostedClass) confirmStamps(now timeline.Instant) {
	if teacher := h.findTeacher(); teacher != nil {
		if confirmed := teacher.Feed.GetConfirmedEvent(); confirmed > h.confirmedEvent {
			if teacher.Session.HasRecentGap(now) && (!h.hasEveryPeer(now) || h.findTeacherPeer(now) != nil) {
				// The missing datagram may be the subscription with which the teacher left for that peer.
				h.raiseUnconfirmedReports(now)
			}
			h.confirmedEvent = confirmed
			h.core.floor.ConfirmStamps(now, h.route.ID, confirmed)
		}
	}
}

// HandleEvent implements stream.Sink. It receives this core's stamps and its peer's, whichever is first.
func (h *hostedClass) HandleEvent(now timeline.Instant, event *class.Event) {
	h.nextStamp, h.lastStamp = max(h.nextStamp, event.Stamp), max(h.lastStamp, event.Stamp)
	h.channel.AddEvent(now, event)
	reported := event.Stamp
	if event.Kind == class.EventRelease {
		// This core may have forwarded the speaker's frames while the stamping core was unreachable.
		reported = max(reported, h.slots[event.Slot].forwardedThrough+1)
	}
	h.reportStamp(now, event.Index, reported)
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
