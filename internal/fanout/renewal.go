package fanout

import (
	"time"

	"zuhra.academy/classroom/internal/fanout/presence"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const renewalSpread = 2 * time.Second

// Renew queues fresh signatures, and a fresh ticket and relay list for a person who has not been dismissed.
func (s *Server) Renew(subscriber *Subscriber) {
	subscriber.Session.RepeatAttestations()
	if s.Admission.Renew == nil || subscriber.isDismissed {
		return
	}
	for _, notice := range s.Admission.Renew(&subscriber.Identity) {
		subscriber.Session.QueueChunk(stream.MessageQueue, wire.AppendNotice(nil, &notice), stream.OriginBulk)
	}
}

// RenewAll renews every person within renewalSpread and a tick, after a change of keys or relays.
func (s *Server) RenewAll(now timeline.Instant) {
	s.Admission.hasReloaded, s.Admission.renewsNewcomersUntil = true, now.Add(presence.AnnounceInterval)
	for _, subscriber := range s.subscribers {
		subscriber.scheduleRenewal(now)
		subscriber.channel.replication.renewAt = 0
	}
}

// scheduleRenewal picks a time that is independent of the order of the calls.
func (s *Subscriber) scheduleRenewal(now timeline.Instant) {
	if s.Identity.Role != link.RoleNode && !s.isDismissed {
		s.reviewAt = min(s.reviewAt, now.Add(time.Duration(uint32(s.Session.GetConn()))*time.Millisecond%renewalSpread))
	}
}

// isSpeakerWithoutCores reports whether a speaker takes the class from this relay. The cores' addresses may have changed.
func (s *Subscriber) isSpeakerWithoutCores(now timeline.Instant) bool {
	return s.Subscription.Active && !s.Subscription.IsBackup && s.isSpeakerAtRelay(now)
}

func (s *Subscriber) isSpeakerAtRelay(now timeline.Instant) bool {
	if s.channel.ingest != nil || s.Identity.Role != link.RoleStudent || s.isDismissed {
		return false
	}
	stage := &s.channel.GetState(now).Stage
	slot, hasSlot := stage.FindUser(s.Identity.User)
	return hasSlot && stage[slot].Grant != 0
}

// DismissRevokedPeople dismisses everybody whose Identity.KeyGeneration is below keyGeneration.
func (s *Server) DismissRevokedPeople(now timeline.Instant, keyGeneration uint32) {
	for _, subscriber := range s.subscribers {
		if subscriber.Identity.Role != link.RoleNode && subscriber.Identity.KeyGeneration < keyGeneration {
			s.Dismiss(now, subscriber, wire.DismissalRevoked)
		}
	}
}
