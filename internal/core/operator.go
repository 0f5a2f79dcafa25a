package core

import (
	"zuhra.academy/classroom/internal/api/status"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/timeline"
)

// Inspect describes the classes and connections that query selects.
func (c *Core) Inspect(now timeline.Instant, query status.Query) status.Report {
	classes := make([]fanout.InspectedClass, len(c.classes))
	for index, served := range c.classes {
		classes[index] = fanout.InspectedClass{ID: served.route.ID, Channel: served.channel, Upstream: served.upstream}
	}
	return c.server.Inspect(now, c.config.Self, query, classes)
}

// RenewAll sends every person a fresh ticket and relay list soon.
func (c *Core) RenewAll(now timeline.Instant) { c.server.RenewAll(now) }

// HasUnreportedVisits reports whether an exit would lose attendance.
func (c *Core) HasUnreportedVisits() bool { return c.floor.HasUnreportedVisits() }

// EndVisits precedes an exit. It ends every visit, and returns HasUnreportedVisits.
func (c *Core) EndVisits(now timeline.Instant) (hasUnreported bool) {
	c.server.EndVisits(now)
	return c.floor.FlushVisits(now)
}

// DismissRevokedPeople is fanout.Server.DismissRevokedPeople.
func (c *Core) DismissRevokedPeople(now timeline.Instant, keyGeneration uint32) {
	c.server.DismissRevokedPeople(now, keyGeneration)
}
