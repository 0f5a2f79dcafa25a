package client

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// ReportHeardSlots sets floor.Watch.HeardSlots of a watched class.
func (c *Client) ReportHeardSlots(id class.ID, slots wire.SlotSet) {
	if watched := c.watches[id]; watched != nil {
		watched.position.HeardSlots = slots
	}
}

// SendTimeout proposes a core's command for a watched class, and reports whether it did. It neither waits for a quorum nor retries,
// because what the core has observed may no longer hold by then.
func (c *Client) SendTimeout(now timeline.Instant, command *floor.Command) bool {
	if !c.HasQuorum(now, command.Class) {
		return false
	}
	c.watches[command.Class].shard.tracker.sendProposal(now, floor.MessageProposal, &floor.Batch{Commands: []floor.Command{*command}})
	return true
}
