package relay

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// unattendedSearchTimeout is far longer than a search of all candidates.
const unattendedSearchTimeout = 20 * time.Second

// limitSearch ends a fruitless search for the teacher while no viewer is at or below this worker. Each dial keeps the class on another
// relay, so relays would otherwise keep an empty class on each other for as long as one of its cores is down.
func (c *relayedClass) limitSearch(now timeline.Instant) {
	if c.searchNeededAt == 0 || c.channel.HasViewers() || !c.heartbeat.MissesCore || c.heartbeat.TeacherAge < lateAge {
		c.searchNeededAt = now
	}
	var distance uint8
	if now.Sub(c.searchNeededAt) > unattendedSearchTimeout {
		// A child counts its viewers only at its primary, but may find the teacher through any parent.
		distance = min(c.channel.GetChildViewerDistance(c.subscriberCount)+1, wire.MaxViewerDistance)
	}
	c.channel.SetViewerDistance(distance)
	c.parents.isUnattended = distance == wire.MaxViewerDistance
}
