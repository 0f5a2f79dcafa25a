package client

import (
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// reachTimeout spans several probes, and most elections.
const reachTimeout = 500 * time.Millisecond

// FindLeader sends one probe to the replicas of the class's shard unless its leader is known. That also opens the connections in
// both directions, for which a first request would otherwise wait five round trips.
func (c *Client) FindLeader(now timeline.Instant, route link.ClassRoute) {
	if int(route.Shard) >= len(c.shards) {
		return
	}
	if shard := c.shards[route.Shard]; shard.tracker.leader == 0 {
		shard.tracker.setActive(now, true)
		shard.tracker.sendProbe(now, shard.newProbe)
	}
}

// ReachesQuorum reports whether the class's shard has lately answered with a quorum. A client that watches no class
// probes only while it has requests, so it assumes a quorum until one of them has waited for reachTimeout.
func (c *Client) ReachesQuorum(now timeline.Instant, route link.ClassRoute) bool {
	if int(route.Shard) >= len(c.shards) {
		return false
	}
	shard := c.shards[route.Shard]
	tracker, timeout := &shard.tracker, reachTimeout+shard.tracker.slack
	if len(shard.watches) == 0 && (!tracker.isActive || now.Sub(tracker.activeSince) < timeout) {
		return true
	}
	return tracker.quorumAt != 0 && now.Sub(tracker.quorumAt) < timeout
}

// AcceptsPromotions reports whether the client would forward a promotion in the watched class of route now.
func (c *Client) AcceptsPromotions(now timeline.Instant, route link.ClassRoute) bool {
	return int(route.Shard) < len(c.shards) && c.shards[route.Shard].tracker.acceptsPromotions(now)
}
