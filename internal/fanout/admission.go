package fanout

import (
	"cmp"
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
	// announceDelay gathers the announcements of a wave of joins into few messages.
	announceDelay = 50 * time.Millisecond
	// maxResolvedSessionCount bounds the connections of one person that a further one announces again.
	maxResolvedSessionCount = 8
)

// Admission connects a Server's people to the rest of the cluster. Every field is optional.
type Admission struct {
	// Mesh carries announcements to the cores. A core has none, since every student also uses a relay.
	Mesh link.Mesh
	// Renew returns a fresh ticket and relay list for a person.
	Renew func(identity *link.Identity) []wire.Notice
	// GetEndpoint returns a core's addresses.
	GetEndpoint func(link.NodeID) wire.Endpoint
	// GetRevokedNodes returns wire.Notice.RevokedNodes.
	GetRevokedNodes func() []link.NodeID
	// ReadBan asks floor control about a student's ban, and later calls handleLifted if there is none.
	ReadBan func(now timeline.Instant, student *link.Identity, handleLifted func())
	// Visits records the students' attendance.
	Visits VisitRecorder
	// hasReloaded is set by RenewAll, after which the addresses of a join reply can be outdated.
	hasReloaded bool
	// Until renewsNewcomersUntil, a person who connects may have missed the last RenewAll's change at another node.
	renewsNewcomersUntil timeline.Instant
}

// admissionState is a channel's share of admission.
type admissionState struct {
	// exclusions follows the newest event, not the delayed state from which snapshots are made.
	exclusions class.Exclusions
	// unenforced holds the students whose exclusion has changed since the last updateAdmission, or whose dismissal waits.
	unenforced []class.UserID
	// unverified holds the students whose media starts once exclusions is known to be complete and current.
	unverified []*Subscriber
	// waitingSince is when unverified last stopped being empty, or 0.
	waitingSince timeline.Instant
	// confirmedAt is when the channel last had every event of the class, or 0.
	confirmedAt timeline.Instant
	// From completeSince to completeAt, the channel had those events on a path that no partition hid any from.
	completeSince, completeAt timeline.Instant
	// announcement is sent to cores at announceAt, if it is not empty, with the proofs of its sessions.
	announcement         []byte
	announcedProofs      []link.Proof
	announceAt           timeline.Instant
	cores, replacedCores link.Cores
	id                   class.ID
	// generation is that of cores.
	generation uint32
	visits     VisitRecorder
}

// admitPerson lists a new connection, and dismisses it or the person's older sessions.
func (s *Server) admitPerson(now timeline.Instant, subscriber *Subscriber) {
	subscriber.reviewAt = timeline.Never
	if subscriber.Identity.Role == link.RoleNode {
		return
	}
	person, route := presence.GetPerson(&subscriber.Identity), &subscriber.Identity.Class
	state := &subscriber.channel.admissionState
	state.id, state.visits = route.ID, s.Admission.Visits
	if state.generation == 0 {
		state.cores = route.Cores
	}
	subscriber.reviewAt = now.Add(presence.AnnounceInterval)
	if now < s.Admission.renewsNewcomersUntil {
		subscriber.reviewAt = now.Add(renewalSpread)
	}
	subscriber.Session.Budget = s.findBudget(person)
	s.people[person] = append(s.people[person], subscriber)
	subscriber.openedAt = now
	s.enforceExclusion(now, subscriber)
	if r := &subscriber.channel.admissionState; subscriber.isExcluded && !slices.Contains(r.unenforced, person.User) {
		r.unenforced = append(r.unenforced, person.User)
	}
	s.resolveSessions(now, subscriber)
	isSearchingTeacher := person.Role == link.RoleTeacher && subscriber.channel.ingest == nil
	if s.Admission.hasReloaded || state.generation > 0 || isSearchingTeacher {
		s.queueCoresNotice(subscriber)
	}
}

// resolveSessions ends all but the newest session of the person of admitted. A relay cannot tell a student's ticket from one that another
// relay has sealed, so it leaves students to the cores. Those verify each announcement, and answer an older session that follows a newer.
func (s *Server) resolveSessions(now timeline.Instant, admitted *Subscriber) {
	person := presence.GetPerson(&admitted.Identity)
	newestFirst := slices.SortedStableFunc(slices.Values(s.people[person]),
		func(a, b *Subscriber) int { return cmp.Compare(b.Identity.Session, a.Identity.Session) })
	if isAtCore := admitted.channel.ingest != nil; isAtCore || person.Role.IsStaff() {
		s.dismissOlderSessions(now, person, newestFirst[0].Identity.Session)
	}
	// The limit keeps the announcements linear in the number of connections. The others follow at their reviews.
	for index, subscriber := range newestFirst {
		if index < maxResolvedSessionCount || subscriber == admitted {
			s.announceSession(now, subscriber)
		}
	}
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

// IsDismissed reports whether the connection only waits to be closed.
func (s *Subscriber) IsDismissed() bool { return s.isDismissed }

// Dismiss ends a connection's media and requests at once, and closes it after the notice.
func (s *Server) Dismiss(now timeline.Instant, subscriber *Subscriber, reason wire.Dismissal) {
	s.sendDismissal(now, subscriber, &wire.Notice{Dismissal: reason})
}

func (s *Server) sendDismissal(now timeline.Instant, subscriber *Subscriber, notice *wire.Notice) {
	if subscriber.isDismissed {
		return
	}
	s.host.Stats.DismissedConnections++
	subscriber.isDismissed, subscriber.reviewAt = true, now.Add(dismissalLinger)
	subscriber.applySubscription(now)
	subscriber.Session.QueueChunk(stream.MessageQueue, wire.AppendNotice(nil, notice), stream.OriginControl)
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
	r.announcedProofs = append(r.announcedProofs, subscriber.Identity.SessionProof)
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
	// A relay may lack the key that signs a moderator's ticket.
	isWatchingStaffAtCore := subscriber.Identity.Role.IsWatchingStaff() && subscriber.channel.ingest != nil
	isSubscribed := subscriber.Feed.IsActive() || subscriber.service.isWaiting
	if isSubscribed || isWatchingStaffAtCore || s.Admission.hasReloaded && subscriber.isSpeakerAtRelay(now) {
		s.Renew(subscriber)
	} else if subscriber.dependsOnCores() {
		s.queueCoresNotice(subscriber)
	}
	return true
}

// updateAdmission needs no deadline of its own, because heartbeats and pings advance every class.
func (s *Server) updateAdmission(now timeline.Instant, channel *Channel) {
	r := &channel.admissionState
	s.enforceExclusions(now, r)
	s.verifyStudents(now, channel)
	if len(r.announcement) > 0 && now >= r.announceAt {
		for _, core := range r.cores {
			if core != 0 {
				s.Admission.Mesh.Send(link.Address{Node: core}, link.AttachProofs(slices.Clone(r.announcement), r.announcedProofs))
			}
		}
		r.announcement, r.announcedProofs = nil, nil
	}
}
