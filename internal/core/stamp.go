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
	// confirmationTimeout is the time for the teacher's confirmation to commit and for a probe to show that.
	confirmationTimeout = 300 * time.Millisecond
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
	// The final stamp is after every frame that this core has forwarded without the event.
	lowerBound := max(h.lastStamp, h.marks.unmarkedThrough+1, h.getReleaseBound(&committed.event))
	if teacher != nil {
		// The teacher's previous core may have committed this stamp. Floor control supplies the event, so a
		// client cannot invent one.
		if stamp := teacher.getHandedStamp(committed.event.Index); stamp != 0 && classNow.Sub(stamp) <= maxFrameAge {
			// Peers have relied on this core's heartbeats, so the report is after those.
			h.marks.ingestedThrough = max(h.marks.ingestedThrough, classNow)
			return max(min(stamp, classNow), lowerBound)
		}
	}
	isStamped := slices.ContainsFunc(h.peers, func(p peer) bool {
		return p.isAlive(now) && p.GetHeartbeat().EventIndex >= committed.event.Index
	})
	// A peer that was missing may have confirmed a stamp and then restarted. After a pause, old heartbeats
	// arrive as if they were new, so their class time counts too.
	isPeerMissing := h.marks.peerMissingAt >= committed.receivedAt || !h.hasPeersStampsThrough(classNow.Add(-peerStampTimeout))
	var timeout time.Duration
	switch {
	case isStamped || committed.event.Index <= h.barriers.finalIndex || !h.hasLease(teacher, classNow) && (other != nil || isPeerMissing):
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
	isKnownToTeacher := teacher != nil && committed.event.Index < max(teacher.Subscription.From.NextEvent, teacher.lease.NextEvent)
	if timeout == foreignStampTimeout || isKnownToTeacher || committed.event.Index <= h.marks.minMark {
		// A stamp of another core, or of an earlier process of this one, may be final. So viewers get a lower
		// bound of it, and floor control gets the current time.
		h.marks.ingestedThrough = max(h.marks.ingestedThrough, classNow)
		return lowerBound
	}
	return max(classNow, h.nextStamp)
}

// getReleaseBound returns a time after every frame that this core has forwarded of the speakers whom
// event releases, or 0.
func (h *hostedClass) getReleaseBound(event *class.Event) (bound timeline.ClassTime) {
	for slot := range h.slots {
		if event.Kind == class.EventEnd || event.Kind == class.EventRelease && class.Slot(slot) == event.Slot {
			bound = max(bound, h.slots[slot].forwardedThrough+1)
		}
	}
	return bound
}

// confirmStamps tells floor control which events the teacher's client has. The client marks its video
// with them, so they gate its frames on whichever core it uses next.
func (h *hostedClass) confirmStamps(now timeline.Instant) {
	m := &h.marks
	// A core that has not heard of the teacher's arrival can stamp by its clock for peerStampTimeout.
	if m.teacher == nil || m.teacher.lease.NextEvent == 0 || now.Sub(m.teacherSince) < peerStampTimeout {
		return
	}
	lease, classNow := &m.teacher.lease, h.upstream.Clock.GetClassTime(now)
	if m.raisedThrough <= lease.PreviousUntil {
		if classNow <= lease.PreviousUntil {
			return
		}
		// Until now another core may have stamped, and forwarded frames without the events.
		h.raiseUnconfirmedReports(now, classNow)
	}
	next, forwardedThrough := h.limitConfirmation(classNow, min(lease.NextEvent, h.upstream.Merger.GetNextEvent()))
	if next <= m.confirmedEvent+1 {
		return
	}
	if forwardedThrough > m.raisedThrough {
		h.raiseUnconfirmedReports(now, forwardedThrough)
	}
	m.confirmedEvent = next - 1
	h.core.floor.ConfirmStamps(now, h.route.ID, m.confirmedEvent, m.teacher.Identity.Session)
}

// HandleEvent implements stream.Sink. It receives this core's stamps and its peer's, whichever is first.
func (h *hostedClass) HandleEvent(now timeline.Instant, event *class.Event) {
	h.nextStamp, h.lastStamp = max(h.nextStamp, event.Stamp), max(h.lastStamp, event.Stamp)
	h.channel.AddEvent(now, event)
	h.reportStamp(now, event.Index, max(event.Stamp, h.getReleaseBound(event)))
	if event.Kind == class.EventBoard && h.expectsConfirmation(now) {
		h.core.floor.DeferReport(h.route.ID, event.Index, now.Add(confirmationTimeout))
	}
	if event.Kind.EndsGrant() {
		h.sharing.lastRelease, h.sharing.sendAt = event.Index, now
	}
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
	h.sharing.lastRelease = header.Index
	h.updateGrants(now, header.Stamp)
}
