package core

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// selectLogEpoch reports whether this core can host the class of route in that log epoch. A class has only one epoch, which a ticket of
// its staff proves. So if isStaff is set, the core drops a class that it hosts in another.
func (c *Core) selectLogEpoch(now timeline.Instant, route link.ClassRoute, isStaff bool) bool {
	hosted := c.findClass(route.ID)
	switch {
	case c.floor.IsRolledBack(now, route):
		return false
	case hosted == nil || hosted.route.LogEpoch == route.LogEpoch:
		return true
	case isStaff:
		hosted.closeClass(now)
		c.classes = slices.DeleteFunc(c.classes, func(h *hostedClass) bool { return h == hosted })
	}
	return isStaff
}

// refuseLogEpoch dismisses peer or, while its epoch may be the current one, lets it dial again.
func (c *Core) refuseLogEpoch(now timeline.Instant, conn link.ConnID, peer *link.Identity) {
	if c.floor.IsRolledBack(now, peer.Class) {
		c.server.DismissConnection(now, conn, peer, c.floor.SelectLogEpoch(now, peer.Class, 0))
	} else {
		c.host.Network.Close(conn)
	}
}

func (h *hostedClass) closeIfRolledBack(now timeline.Instant) bool {
	isRolledBack := h.upstream.IsRolledBack || h.core.floor.IsRolledBack(now, h.route)
	if isRolledBack {
		h.upstream.Close()
		h.core.server.DismissChannel(now, h.channel, h.core.floor.SelectLogEpoch(now, h.route, h.upstream.NewLogEpoch))
		h.core.floor.Unwatch(h.route.ID)
	}
	return isRolledBack
}
