package participant

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	leaseRenewalInterval = 60 * time.Millisecond
	// A lease lasts this long beyond the link's one-way delay. While a core is down, the next one
	// acknowledges no event until the lease to the previous one has ended.
	cleanLeaseDuration = 300 * time.Millisecond
	lossyLeaseDuration = 700 * time.Millisecond
)

// lessor gives the teacher's lease to one core at a time. docs/floor.md has the rules.
type lessor struct {
	// lease is the last one sent, on session.
	lease   wire.Lease
	session *stream.Session
	renewAt timeline.Instant
}

func (l *lessor) recordEvent(event *class.Event) {
	if event.Kind.EndsGrant() {
		l.lease.LastRelease = event.Index
	}
}

// renewLease sends a lease to the core that gets the video: periodically, and at once for a new event.
func (l *lessor) renewLease(now timeline.Instant, r *routes) {
	source := r.getPrimaryCore()
	if source == nil || source.Session == nil || !r.upstream.Clock.IsSet() {
		return
	}
	next := l.lease
	classNow := r.upstream.Clock.GetClassTime(now)
	next.NextEvent = r.upstream.Merger.GetNextEvent()
	if source.Session != l.session {
		next.PreviousUntil = l.lease.Until
	} else if now < l.renewAt && next.NextEvent == l.lease.NextEvent {
		return
	}
	duration := cleanLeaseDuration
	if source.Session.IsLossy() {
		duration = lossyLeaseDuration
	}
	next.Sequence++
	next.Until = max(next.Until, classNow.Add(duration+source.Session.Path.GetRoundTripTime()/2))
	if source.SendLease(now, next) {
		l.lease, l.session, l.renewAt = next, source.Session, now.Add(leaseRenewalInterval)
	}
}

// forgetTimes follows a step back of the class clock.
func (l *lessor) forgetTimes() { l.lease.Until, l.lease.PreviousUntil = 0, 0 }
