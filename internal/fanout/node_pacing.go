package fanout

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// This file decides when a node sends to another node. A send costs both of them about the same whatever its size, so frames that
// no person on stage waits for leave together with a heartbeat (journal/decisions/class-cost.md).

// recorderInterval separates the sends to a recorder. It is a third of the heartbeat age at which a node replaces its parent, so one lost
// datagram causes no move.
const recorderInterval = 2 * wire.HeartbeatInterval

// getNodeInterval returns the period of the sends to a child node. It returns 0 for a person, and for a node that gets each frame at once.
func (s *Subscriber) getNodeInterval() time.Duration {
	switch {
	case !s.Session.Policy.IsProvisioned || s.channel.ingest == nil || s.Feed.IsLocalOnly && !s.channel.pacesPeers:
		// A relay passes on the batches of its parents at once.
		return 0
	case s.IsRecorder:
		return recorderInterval
	default:
		return wire.HeartbeatInterval
	}
}

// isSendDue reports whether a node or a person on stage is served now that its channel has new data or a new heartbeat.
func (s *Subscriber) isSendDue(now timeline.Instant, hasNewData, hasNewHeartbeat bool) bool {
	interval := s.getNodeInterval()
	if interval == 0 {
		return hasNewData
	}
	// A heartbeat can be early relative to the previous one, if that was late.
	minInterval := interval - wire.HeartbeatInterval*3/4
	return hasNewHeartbeat && (interval == wire.HeartbeatInterval || now.Sub(s.Session.GetFlushTime()) >= minInterval)
}

// HasUnservedData reports whether the channel has gained anything but a heartbeat since the last ServeChannel.
func (c *Channel) HasUnservedData() bool { return c.servedVersion != c.GetVersion() }

// HasActiveChild reports whether a core sends the class to a relay, a recorder or a person.
func (c *Channel) HasActiveChild() bool {
	return slices.ContainsFunc(c.immediate, func(s *Subscriber) bool { return !s.Feed.IsLocalOnly && s.Feed.IsActive() })
}

// SetPeerPacing says whether the other cores get one send for each heartbeat and acknowledge lazily, as relays do. Otherwise they get
// each frame at once.
func (c *Channel) SetPeerPacing(isPaced bool) {
	c.pacesPeers = isPaced
	for _, subscriber := range c.immediate {
		if subscriber.Feed.IsLocalOnly {
			subscriber.Session.Policy.HasLazyAcks = isPaced
		}
	}
}
