package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
)

// returnPeriod lets a student who has left the stage stretch back to the audience delay.
const returnPeriod = 8 * time.Second

// sessionTimeout is the silence after which a session suspends no older one. It spans two pings of an idle connection.
const sessionTimeout = 2 * time.Second

// person is the connection of a teacher or a student.
type person struct {
	*fanout.Subscriber
	// accessUntil is when a student stops receiving from this core.
	accessUntil timeline.Instant
	isSilent    bool
	// stampingSender and hasHeldEpoch belong to a teacher.
	stampingSender stream.LatestSender
	hasHeldEpoch   bool
}

// updateAccess serves the teacher and the students who hold a slot or are returning from one. Of two
// sessions of one person, or of two teachers between whom the log has yet to decide, only the newer is served.
func (h *hostedClass) updateAccess(now timeline.Instant) {
	h.dismissReplacedTeachers(now)
	for _, p := range h.people {
		isTeacher := p.Identity.Role == link.RoleTeacher
		p.isSilent = p.Session.HasLostUplink(now)
		if slot, isOnStage := h.stage.FindUser(p.Identity.User); isOnStage && !isTeacher {
			p.accessUntil = now.Add(returnPeriod)
			if h.stage[slot].Grant != 0 {
				p.Feed.IsPublisher, p.Feed.OwnGrant = true, h.stage[slot].Grant
			}
			h.slots[slot].heardAt = max(h.slots[slot].heardAt, now.Add(-p.Session.GetSilence(now)))
		}
		// Any student can connect, so only those with access cost a search.
		p.SetSuspended(now, h.mustSuspend(now, p))
	}
}

// mustSuspend spares every teacher of an ended class, because only a core can tell a teacher of the end.
func (h *hostedClass) mustSuspend(now timeline.Instant, p *person) bool {
	if p.Identity.Role == link.RoleTeacher {
		return h.endedAt == 0 && h.hasNewerSession(now, p)
	}
	if p.Identity.Role.IsWatchingStaff() {
		// A moderator chooses the core for its requests by the heartbeats, which a suspended connection lacks.
		return false
	}
	return now >= p.accessUntil || h.isAwaitingMutes(now) || h.hasNewerSession(now, p)
}

func (h *hostedClass) hasNewerSession(now timeline.Instant, p *person) bool {
	return slices.ContainsFunc(h.people, func(other *person) bool {
		mine, theirs := &p.Identity, &other.Identity
		isSamePublisher := theirs.Role == mine.Role && (mine.Role == link.RoleTeacher || theirs.User == mine.User)
		return isSamePublisher && theirs.Session > mine.Session && !other.IsDismissed() && other.Session.GetSilence(now) < sessionTimeout
	})
}
