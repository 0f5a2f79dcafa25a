package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// selectLogEpoch reports whether this core can host the class of route in that log epoch, and if so drops the class in any other.
// session is that of the person who presents route, or 0 for a node.
func (c *Core) selectLogEpoch(now timeline.Instant, route link.ClassRoute, session uint64) bool {
	hosted := c.findClass(route.ID)
	switch {
	case c.floor.IsRolledBack(now, route):
		return false
	case hosted == nil || hosted.route.LogEpoch == route.LogEpoch:
		return true
	case hosted.closeIfRolledBack(now):
	case hosted.outranksLogEpoch(route, session):
		return false
	default:
		hosted.closeClass(now)
	}
	c.classes = slices.DeleteFunc(c.classes, func(h *hostedClass) bool { return h == hosted })
	return true
}

// outranksLogEpoch decides between two epochs while floor control does not answer. An outdated one loses, and otherwise the lower.
func (h *hostedClass) outranksLogEpoch(route link.ClassRoute, session uint64) bool {
	if isOutdated := h.core.isLogEpochOutdated(route, session); isOutdated != h.core.isLogEpochOutdated(h.route, h.newestSession) {
		return isOutdated
	}
	return h.route.LogEpoch > route.LogEpoch
}

// isLogEpochOutdated reports whether floor control has confirmed another epoch than route's since session started.
func (c *Core) isLogEpochOutdated(route link.ClassRoute, session uint64) bool {
	confirmedAt, hasConflict := c.floor.GetLogEpochConflict(route)
	startedAt := time.Unix(0, 0).Add(link.GetSessionTime(session))
	return hasConflict && !startedAt.After(c.config.GetUnixTime(confirmedAt))
}

// getPersonSession returns 0 for a node, whose connection does not show when its route was issued.
func getPersonSession(peer *link.Identity) uint64 {
	if peer.Role == link.RoleNode {
		return 0
	}
	return peer.Session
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
