package stream

import (
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// SendLease queues lease behind the subscription for the current demand, and reports whether it did.
func (s *Source) SendLease(now timeline.Instant, lease wire.Lease) bool {
	if s.Session == nil {
		return false
	}
	s.updateSubscription(now)
	lease.SubscriptionVersion = s.subscription.Version
	return s.queueControl(wire.AppendLease(nil, &lease))
}
