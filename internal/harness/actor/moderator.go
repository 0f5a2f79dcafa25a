package actor

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// retryInterval separates reads of an empty hand queue, and attempts at a refused demotion.
	retryInterval = 250 * time.Millisecond
	// listTimeout is the wait for the hand queue, which floor control cannot read without a quorum.
	listTimeout = 750 * time.Millisecond
	// auditDelay is the time from the end of a storm to the listing of the whole hand queue.
	auditDelay = time.Second
)

// promotion follows one student from the teacher's invitation to the release of the slot.
type promotion struct {
	user class.UserID
	// stay and toggleStay are those of scenario.Invitation. toggleStay is cleared once it has been used.
	stay, toggleStay time.Duration
	// sequence is that of the newest invitation or demotion, and dueKind the next one, to be sent at dueAt.
	sequence  uint32
	dueKind   class.RequestKind
	dueAt     timeline.Instant
	isGranted bool
}

// moderator is the part of a teacher that reads the hand queue, invites and demotes.
type moderator struct {
	submitRequest   func(now timeline.Instant, request class.Request) uint32
	recordHandQueue func(started timeline.Instant, hands []class.Hand)
	// isLightViewer, if set, names the students who are never invited.
	isLightViewer func(class.UserID) bool

	// invitations and auditTimes hold what is still to do, in order of time.
	invitations []scenario.Invitation
	auditTimes  []timeline.Instant
	promotions  []promotion

	// listSequence is the unanswered read of the queue's head, or 0. listAt is the earliest time of the next.
	listSequence uint32
	listAt       timeline.Instant
	// audit is nil unless the whole queue is being listed, since auditStart.
	audit      *class.HandListing
	auditStart timeline.Instant
}

func newModerator(plan *scenario.ClassPlan, submitRequest func(timeline.Instant, class.Request) uint32,
	recordHandQueue func(timeline.Instant, []class.Hand),
) *moderator {
	m := &moderator{submitRequest: submitRequest, recordHandQueue: recordHandQueue, invitations: plan.Invitations}
	for _, storm := range plan.Storms {
		m.auditTimes = append(m.auditTimes, toTrueTime(storm.GetEnd()+auditDelay))
	}
	for _, at := range plan.HandAudits {
		m.auditTimes = append(m.auditTimes, toTrueTime(at))
	}
	slices.Sort(m.auditTimes)
	return m
}

// resumeLesson drops what an earlier session of the teacher had to do, and takes over its stage.
func (m *moderator) resumeLesson(now timeline.Instant, stage *class.Stage, stay time.Duration) {
	m.invitations = slices.DeleteFunc(slices.Clone(m.invitations), func(i scenario.Invitation) bool { return toTrueTime(i.At) < now })
	m.auditTimes = slices.DeleteFunc(m.auditTimes, func(at timeline.Instant) bool { return at < now })
	for index := range stage {
		if slot := &stage[index]; slot.User != "" {
			m.promotions = append(m.promotions, promotion{
				user: slot.User, stay: stay, isGranted: slot.Grant != 0, dueKind: class.RequestDemote, dueAt: now.Add(stay),
			})
		}
	}
}

func (m *moderator) performActions(now timeline.Instant) timeline.Instant {
	deadline := m.inviteVolunteers(now)
	for index := range m.promotions {
		p := &m.promotions[index]
		if p.dueAt <= now {
			p.dueAt = now.Add(retryInterval)
			p.sequence = m.submitRequest(now, class.Request{Kind: p.dueKind, User: p.user})
			if p.sequence != 0 {
				p.dueAt = timeline.Never
			}
		}
		deadline = min(deadline, p.dueAt)
	}
	return min(deadline, m.listHands(now), m.auditHands(now))
}

// inviteVolunteers keeps to the plan's invitations while the queue cannot be read.
func (m *moderator) inviteVolunteers(now timeline.Instant) timeline.Instant {
	for m.listSequence != 0 && m.canInvite() {
		if at := max(toTrueTime(m.invitations[0].At), m.listAt.Add(listTimeout-retryInterval)); at > now {
			return at
		}
		m.inviteVolunteer(now)
	}
	return timeline.Never
}

// inviteVolunteer uses up the next invitation.
func (m *moderator) inviteVolunteer(now timeline.Instant) {
	if user := m.invitations[0].Volunteer; user != "" && m.findPromotion(user) < 0 {
		m.startPromotion(now, user)
	} else {
		m.invitations = m.invitations[1:]
	}
}

func (m *moderator) startPromotion(now timeline.Instant, user class.UserID) {
	m.promotions = append(m.promotions, promotion{
		user: user, stay: m.invitations[0].Stay, toggleStay: m.invitations[0].ToggleStay,
		dueKind: class.RequestInvite, dueAt: now,
	})
	m.invitations = m.invitations[1:]
}

func (m *moderator) listHands(now timeline.Instant) timeline.Instant {
	if m.listSequence != 0 || !m.canInvite() {
		return timeline.Never
	}
	if at := max(toTrueTime(m.invitations[0].At), m.listAt); at > now {
		return at
	}
	m.listAt = now.Add(retryInterval)
	m.listSequence = m.submitRequest(now, class.Request{Kind: class.RequestListHands})
	return m.listAt
}

func (m *moderator) auditHands(now timeline.Instant) timeline.Instant {
	if m.audit == nil {
		if len(m.auditTimes) == 0 {
			return timeline.Never
		}
		if m.auditTimes[0] > now {
			return m.auditTimes[0]
		}
		m.audit, m.auditStart, m.auditTimes = class.NewHandListing(0), now, m.auditTimes[1:]
	}
	m.audit.SubmitReads(func(request class.Request) uint32 { return m.submitRequest(now, request) })
	return now.Add(retryInterval)
}

func (m *moderator) canInvite() bool {
	return len(m.invitations) > 0 && (m.invitations[0].Forced || len(m.promotions) < class.StudentSlotCount)
}

func (m *moderator) handleAnswer(now timeline.Instant, answer *class.Answer) {
	if answer.Outcome == class.OutcomePending {
		return
	}
	if m.audit != nil && m.audit.IsAwaiting(answer.Sequence) {
		m.handleAuditPage(answer)
		return
	}
	if answer.Sequence == m.listSequence {
		m.listSequence = 0
		if answer.Outcome == class.OutcomeAccepted {
			m.handleHandPage(now, answer)
		}
		return
	}
	index := slices.IndexFunc(m.promotions, func(p promotion) bool { return p.sequence == answer.Sequence })
	if index < 0 || answer.Outcome != class.OutcomeRefused {
		return
	}
	if p := &m.promotions[index]; p.dueKind == class.RequestInvite {
		m.promotions = slices.Delete(m.promotions, index, index+1)
	} else if answer.Refusal != class.RefusalNotOnStage {
		p.dueAt = now.Add(retryInterval)
	}
}

// handleAuditPage abandons a listing that is refused, as after the end of the class.
func (m *moderator) handleAuditPage(answer *class.Answer) {
	if answer.Outcome != class.OutcomeAccepted {
		m.audit = nil
	} else if m.audit.AddPage(answer); m.audit.IsComplete() {
		m.recordHandQueue(m.auditStart, m.audit.GetHands())
		m.audit = nil
	}
}

// handleHandPage invites from the head of the queue. If light viewers fill that, it invites the plan's volunteers.
func (m *moderator) handleHandPage(now timeline.Instant, answer *class.Answer) {
	isDue := func() bool { return m.canInvite() && toTrueTime(m.invitations[0].At) <= now }
	hasLightViewer := false
	for _, hand := range answer.Hands {
		if m.isLightViewer != nil && m.isLightViewer(hand.User) {
			hasLightViewer = true
		} else if isDue() && m.findPromotion(hand.User) < 0 {
			m.startPromotion(now, hand.User)
		}
	}
	for hasLightViewer && isDue() {
		m.inviteVolunteer(now)
	}
}

func (m *moderator) findPromotion(user class.UserID) int {
	return slices.IndexFunc(m.promotions, func(p promotion) bool { return p.user == user })
}

func (m *moderator) handleStageEvent(now timeline.Instant, kind class.EventKind, user class.UserID) {
	index := m.findPromotion(user)
	if index < 0 {
		return
	}
	p := &m.promotions[index]
	switch {
	case kind == class.EventGrant:
		p.isGranted, p.dueKind, p.dueAt = true, class.RequestDemote, now.Add(p.stay)
		if p.toggleStay > 0 {
			p.dueAt = now.Add(p.toggleStay)
		}
	case kind == class.EventRelease && p.isGranted && p.toggleStay > 0:
		*p = promotion{user: user, stay: p.stay, dueKind: class.RequestInvite, dueAt: now}
	case kind == class.EventRelease:
		m.promotions = slices.Delete(m.promotions, index, index+1)
	}
}
