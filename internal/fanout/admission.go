package fanout

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout/presence"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// dismissalLinger is the time in which a dismissal is repeated before its connection closes.
	dismissalLinger = 3 * time.Second
	renewalSpread   = 2 * time.Second
	// announceDelay gathers the announcements of a wave of joins into few messages.
	announceDelay = 50 * time.Millisecond
	// confirmationLifetime is how long after ConfirmEvents a student's media may start.
	confirmationLifetime = 200 * time.Millisecond
	// verificationTimeout is how long students wait for the class's bans before they get the teacher's audio without
	// them. No node has the bans if all have restarted without a quorum, and audio never waits for floor control.
	verificationTimeout = 1200 * time.Millisecond
)

// Admission connects a Server's people to the rest of the cluster. Every field is optional.
type Admission struct {
	// Mesh carries announcements to the cores. A core has none, since every student also uses a relay.
	Mesh link.Mesh
	// Renew returns a fresh ticket and relay list for a person.
	Renew func(identity *link.Identity) []wire.Notice
	// GetEndpoint returns a core's addresses.
	GetEndpoint func(link.NodeID) wire.Endpoint
	// Visits records the students' attendance.
	Visits VisitRecorder
}

// verification says what a subscriber may get while the channel lacks the class's bans.
type verification uint8

const (
	verified verification = iota
	// A student in admissionState.unverified gets nothing while unverified, and the teacher's audio once unverifiable.
	unverified
	unverifiable
)

// admissionState is a channel's share of admission.
type admissionState struct {
	// exclusions follows the newest event, not the delayed state from which snapshots are made.
	exclusions class.Exclusions
	// unenforced holds the students whose exclusion has changed since the last updateAdmission.
	unenforced []class.UserID
	// unverified holds the students whose media starts once exclusions is known to be complete and current.
	unverified []*Subscriber
	// waitingSince is when unverified last stopped being empty, or 0.
	waitingSince timeline.Instant
	// confirmedAt is when the channel last had every event of the class, or 0.
	confirmedAt timeline.Instant
	// announcement is sent to cores at announceAt, if it is not empty.
	announcement []byte
	announceAt   timeline.Instant
	cores        link.Cores
	id           class.ID
	// coresNotice is the chunk that names cores, or nil if they are the class's first.
	coresNotice []byte
	visits      VisitRecorder
}

// AddEvent is Buffer.AddEvent that also notes removals and bans.
func (c *Channel) AddEvent(now timeline.Instant, event *class.Event) {
	c.Buffer.AddEvent(now, event)
	if event.Kind.IsExclusion() {
		c.admissionState.exclusions.Apply(event)
		c.admissionState.unenforced = append(c.admissionState.unenforced, event.User)
	}
}

// SetSnapshot is Buffer.SetSnapshot that also notes removals and bans.
func (c *Channel) SetSnapshot(snapshot []byte) error {
	err := c.Buffer.SetSnapshot(snapshot)
	if err == nil {
		c.reloadExclusions()
	}
	return err
}

// ConfirmEvents reports that index is the class's newest event at now, according to a live node.
func (c *Channel) ConfirmEvents(now timeline.Instant, index class.EventIndex) {
	if index < c.events.getEnd() {
		c.admissionState.confirmedAt = now
	}
}

// hasCurrentExclusions is false until the channel has a snapshot, its exclusions and the events after it.
func (c *Channel) hasCurrentExclusions(now timeline.Instant) bool {
	return c.admissionState.confirmedAt != 0 && now.Sub(c.admissionState.confirmedAt) < confirmationLifetime && c.clock.IsSet() &&
		!c.events.state.Board.IsPageMissing(class.ExclusionsPage) && !c.events.pages.hasNewExclusions
}

// requireVerification withholds the media of a student who has just activated a subscription.
func (s *Subscriber) requireVerification(previous *wire.Subscription) {
	if s.Identity.Role == link.RoleStudent && s.Subscription.Active && !previous.Active && s.verification == verified {
		s.verification = unverified
		s.channel.admissionState.unverified = append(s.channel.admissionState.unverified, s)
	}
}

// reloadExclusions keeps the known exclusions while a new snapshot's list is still on its way.
func (c *Channel) reloadExclusions() {
	if !c.events.state.Board.IsPageMissing(class.ExclusionsPage) {
		c.admissionState.exclusions = maps.Clone(c.events.state.Exclusions)
	}
	for unapplied, index := &c.events.unapplied, c.events.unapplied.Start(); index != unapplied.End(); index++ {
		c.admissionState.exclusions.Apply(*unapplied.At(index))
	}
	c.admissionState.unenforced = slices.Sorted(maps.Keys(c.admissionState.exclusions))
}

// admitPerson lists a new connection, and dismisses it or the person's older sessions.
func (s *Server) admitPerson(now timeline.Instant, subscriber *Subscriber) {
	subscriber.reviewAt = timeline.Never
	if subscriber.Identity.Role == link.RoleNode {
		return
	}
	person, route := presence.GetPerson(&subscriber.Identity), &subscriber.Identity.Class
	subscriber.channel.admissionState.id, subscriber.channel.admissionState.cores, subscriber.channel.admissionState.visits = route.ID,
		route.Cores, s.Admission.Visits
	subscriber.reviewAt = now.Add(presence.AnnounceInterval)
	s.people[person] = append(s.people[person], subscriber)
	s.enforceExclusion(now, subscriber)
	newest := uint64(0)
	for _, other := range s.people[person] {
		newest = max(newest, other.Identity.Session)
	}
	s.dismissOlderSessions(now, person, newest)
	s.announceSession(now, subscriber)
	subscriber.queueCoresNotice()
}

func (s *Server) removePerson(subscriber *Subscriber) {
	if r := &subscriber.channel.admissionState; subscriber.verification != verified {
		r.unverified = slices.DeleteFunc(r.unverified, func(other *Subscriber) bool { return other == subscriber })
	}
	person := presence.GetPerson(&subscriber.Identity)
	if rest := slices.DeleteFunc(s.people[person], func(other *Subscriber) bool { return other == subscriber }); len(rest) > 0 {
		s.people[person] = rest
	} else {
		delete(s.people, person)
	}
}

// HandleMessage reports whether message is a core's list of newest sessions, and if so dismisses older ones.
func (s *Server) HandleMessage(now timeline.Instant, message []byte) bool {
	return presence.ReadSessions(message, func(person presence.Person, session uint64) { s.dismissOlderSessions(now, person, session) })
}

// dismissOlderSessions leaves teachers alone, whose sessions the epochs order.
func (s *Server) dismissOlderSessions(now timeline.Instant, person presence.Person, newest uint64) {
	for _, subscriber := range s.people[person] {
		if subscriber.Identity.Session < newest && person.Role != link.RoleTeacher {
			s.Dismiss(now, subscriber, wire.DismissalReplaced)
		}
	}
}

func (s *Server) enforceExclusion(now timeline.Instant, subscriber *Subscriber) {
	channel := subscriber.channel
	exclusion, isListed := channel.admissionState.exclusions[subscriber.Identity.User]
	switch {
	case !isListed || subscriber.Identity.Role != link.RoleStudent:
	case exclusion.IsBan:
		s.Dismiss(now, subscriber, wire.DismissalBanned)
	case channel.clock.IsSet() && exclusion.IsActive(channel.clock.GetClassTime(now)):
		s.Dismiss(now, subscriber, wire.DismissalRemoved)
	}
}

// IsDismissed reports whether the connection only waits to be closed.
func (s *Subscriber) IsDismissed() bool { return s.isDismissed }

// Dismiss ends a connection's media and requests at once, and closes it after the notice.
func (s *Server) Dismiss(now timeline.Instant, subscriber *Subscriber, reason wire.Dismissal) {
	if subscriber.isDismissed {
		return
	}
	s.host.Stats.DismissedConnections++
	subscriber.isDismissed, subscriber.reviewAt = true, now.Add(dismissalLinger)
	subscriber.applySubscription(now)
	subscriber.Session.QueueChunk(stream.LaneMessages, wire.AppendNotice(nil, &wire.Notice{Dismissal: reason}), stream.OriginControl)
	s.Wake(now, subscriber)
}

func (s *Server) announceSession(now timeline.Instant, subscriber *Subscriber) {
	if s.Admission.Mesh == nil || subscriber.isDismissed {
		return
	}
	r := &subscriber.channel.admissionState
	if len(r.announcement) == 0 {
		r.announceAt = now.Add(announceDelay)
	}
	r.announcement = presence.AppendSession(r.announcement, presence.GetPerson(&subscriber.Identity), subscriber.Identity.Session)
}

// Renew queues a fresh ticket and relay list for a person who has not been dismissed.
func (s *Server) Renew(subscriber *Subscriber) {
	if s.Admission.Renew == nil || subscriber.isDismissed {
		return
	}
	for _, notice := range s.Admission.Renew(&subscriber.Identity) {
		subscriber.Session.QueueChunk(stream.LaneMessages, wire.AppendNotice(nil, &notice), stream.OriginBulk)
	}
}

// RenewAll renews every person within renewalSpread and a tick, after a change of keys or relays.
func (s *Server) RenewAll(now timeline.Instant) {
	for _, subscriber := range s.subscribers {
		subscriber.scheduleRenewal(now)
	}
}

// scheduleRenewal picks a time that is independent of the order of the calls.
func (s *Subscriber) scheduleRenewal(now timeline.Instant) {
	if s.Identity.Role != link.RoleNode && !s.isDismissed {
		s.reviewAt = min(s.reviewAt, now.Add(time.Duration(uint32(s.Session.GetConn()))*time.Millisecond%renewalSpread))
	}
}

// reviewAdmission does a person's periodic work, and reports whether the connection may stay open.
func (s *Server) reviewAdmission(now timeline.Instant, subscriber *Subscriber) bool {
	if now < subscriber.reviewAt {
		return true
	}
	if subscriber.isDismissed {
		return false
	}
	subscriber.reviewAt = now.Add(presence.AnnounceInterval)
	s.announceSession(now, subscriber)
	if subscriber.Feed.IsActive() {
		s.Renew(subscriber)
	}
	return true
}

// verifyStudents starts the media of the students who wait for the class's bans.
func (s *Server) verifyStudents(now timeline.Instant, channel *Channel) {
	r := &channel.admissionState
	if len(r.unverified) == 0 {
		r.waitingSince = 0
		return
	}
	r.waitingSince = cmp.Or(r.waitingSince, now)
	next := verified
	if !channel.hasCurrentExclusions(now) {
		if next = unverifiable; now.Sub(r.waitingSince) < verificationTimeout {
			return
		}
	}
	for _, subscriber := range r.unverified {
		if subscriber.verification != next {
			subscriber.verification = next
			subscriber.applySubscription(now)
			s.Wake(now, subscriber)
		}
	}
	if next == verified {
		r.unverified = nil
	}
}

// updateAdmission needs no deadline of its own, because heartbeats and pings advance every class.
func (s *Server) updateAdmission(now timeline.Instant, channel *Channel) {
	r := &channel.admissionState
	for _, user := range r.unenforced {
		for _, subscriber := range s.people[presence.Person{Class: r.id, Role: link.RoleStudent, User: user}] {
			s.enforceExclusion(now, subscriber)
		}
	}
	// A removal is judged on the class clock, which a new relay can learn after its snapshot.
	if channel.clock.IsSet() {
		r.unenforced = nil
	}
	s.verifyStudents(now, channel)
	if len(r.announcement) > 0 && now >= r.announceAt {
		for _, core := range r.cores {
			if core != 0 {
				s.Admission.Mesh.Send(link.Address{Node: core}, slices.Clone(r.announcement))
			}
		}
		r.announcement = nil
	}
}
