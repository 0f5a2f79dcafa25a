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
	// confirmationLifetime is how long after ConfirmEvents a student's media may start.
	confirmationLifetime = 200 * time.Millisecond
	// verificationTimeout is how long students wait for the class's bans before they get the teacher's audio without
	// them. No node has the bans if all have restarted without a quorum, and audio never waits for floor control.
	verificationTimeout = 1200 * time.Millisecond
	// partitionDetectionDelay exceeds the time from a partition until heartbeats show it.
	partitionDetectionDelay = time.Second
	// banReadInterval bounds the log entries that a waiting student causes.
	banReadInterval = 5 * time.Second
)

// verification says what a subscriber may get while the channel lacks the class's bans.
type verification uint8

const (
	verified verification = iota
	// A student in admissionState.unverified gets nothing while unverified, and the teacher's audio once unverifiable.
	unverified
	unverifiable
)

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
	if index < c.GetNextEventIndex() {
		c.admissionState.confirmedAt = now
	}
}

// hasCurrentExclusions is false until the channel has a snapshot, its exclusions and the events after it.
func (c *Channel) hasCurrentExclusions(now timeline.Instant) bool {
	return c.admissionState.confirmedAt != 0 && now.Sub(c.admissionState.confirmedAt) < confirmationLifetime && c.clock.IsSet() &&
		c.HasExclusions()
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
	c.LoadExclusions(&c.admissionState.exclusions)
	c.enforceAllExclusions()
}

// enforceAllExclusions makes the next update check every listed student.
func (c *Channel) enforceAllExclusions() {
	users := slices.AppendSeq(c.admissionState.unenforced, maps.Keys(c.admissionState.exclusions))
	slices.Sort(users)
	c.admissionState.unenforced = slices.Compact(users)
}

// ConfirmExclusions records whether heartbeat shows that the channel has every acknowledged removal, ban and unban.
func (c *Channel) ConfirmExclusions(now timeline.Instant, heartbeat *wire.Heartbeat) {
	if heartbeat.HasQuorum && heartbeat.EventIndex < c.GetNextEventIndex() && c.HasExclusions() {
		c.admissionState.completeSince = cmp.Or(c.admissionState.getCompleteSince(now), now)
		c.admissionState.completeAt = now
	}
}

// getCompleteSince returns the start of the current series of confirmations, or 0.
func (r *admissionState) getCompleteSince(now timeline.Instant) timeline.Instant {
	if now.Sub(r.completeAt) > confirmationLifetime {
		return 0
	}
	return r.completeSince
}

// enforceExclusion dismisses an excluded student. A dismissal is final, so for an exclusion from before the connection
// it waits until no unban can be missing. Until then the student gets nothing from this node, and tries others.
func (s *Server) enforceExclusion(now timeline.Instant, subscriber *Subscriber) {
	clock, r := subscriber.channel.clock, &subscriber.channel.admissionState
	exclusion, isExcluded := r.exclusions[subscriber.Identity.User]
	isExcluded = isExcluded && subscriber.Identity.Role == link.RoleStudent && exclusion.Since != subscriber.liftedBan
	hasChanged := isExcluded != subscriber.isExcluded
	if hasChanged {
		subscriber.isExcluded = isExcluded
		subscriber.applySubscription(now)
		s.Wake(now, subscriber)
	}
	if !isExcluded {
		return
	}
	isConfirmed := r.completeAt.Sub(max(r.completeSince, subscriber.openedAt)) >= partitionDetectionDelay
	switch {
	case !clock.IsSet() || !isConfirmed && exclusion.Since < clock.GetClassTime(subscriber.openedAt):
		if hasChanged {
			notice := wire.AppendNotice(nil, &wire.Notice{Dismissal: wire.DismissalPending})
			subscriber.Session.QueueChunk(stream.MessageQueue, notice, stream.OriginControl)
		}
		if exclusion.IsBan && now >= subscriber.banReadAt && r.getCompleteSince(now) == 0 && s.Admission.ReadBan != nil {
			// The student stays in admissionState.unenforced, so the next update applies the answer.
			subscriber.banReadAt = now.Add(banReadInterval)
			s.Admission.ReadBan(now, &subscriber.Identity, func() { subscriber.liftedBan = exclusion.Since })
		}
	case exclusion.IsBan:
		s.Dismiss(now, subscriber, wire.DismissalBanned)
	default:
		s.Dismiss(now, subscriber, wire.DismissalRemoved)
	}
}

// enforceExclusions keeps in admissionState.unenforced the students whose dismissal waits.
func (s *Server) enforceExclusions(now timeline.Instant, r *admissionState) {
	r.unenforced = slices.DeleteFunc(r.unenforced, func(user class.UserID) (isEnforced bool) {
		isEnforced = true
		for _, subscriber := range s.people[presence.Person{Class: r.id, Role: link.RoleStudent, User: user}] {
			s.enforceExclusion(now, subscriber)
			isEnforced = isEnforced && (!subscriber.isExcluded || subscriber.isDismissed)
		}
		return isEnforced
	})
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
