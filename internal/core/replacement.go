package core

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/placement/reroute"
	"zuhra.academy/classroom/internal/timeline"
)

// sendAliveMessages returns the next deadline.
func (c *Core) sendAliveMessages(now timeline.Instant) timeline.Instant {
	if c.config.GetGateways == nil || c.host.State.IsDraining {
		return timeline.Never
	}
	if now >= c.aliveAt {
		c.aliveAt = now.Add(reroute.Interval)
		for _, gateway := range c.config.GetGateways() {
			c.mesh.Send(link.Address{Node: gateway}, reroute.NewAliveMessage())
		}
	}
	return c.aliveAt
}

// changeCores connects a hosted class to its new peers, or drops it if this core has lost its position.
func (c *Core) changeCores(now timeline.Instant, change link.CoreChange) {
	hosted := c.findClass(change.Class)
	switch {
	case hosted == nil || change.Generation == 0:
	case change.Cores[hosted.rank] != c.config.Self:
		hosted.closeClass(now)
		c.classes = slices.DeleteFunc(c.classes, func(h *hostedClass) bool { return h == hosted })
	default:
		hosted.route.Cores = change.Cores
		hosted.upstream.ChangeCores(now, change.Cores)
		c.server.ChangeCores(now, hosted.channel, change)
	}
}
