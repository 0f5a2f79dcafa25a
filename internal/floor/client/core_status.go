package client

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// answerCoreQuery reports whether data is a floor.MessageCoreQuery from a replica, and answers it.
func (c *Client) answerCoreQuery(now timeline.Instant, from link.Address, data []byte) bool {
	message, err := floor.ParseMessage(data)
	if err != nil || message.Kind != floor.MessageCoreQuery || int(message.Group) >= len(c.shards) {
		return false
	}
	tracker := &c.shards[message.Group].tracker
	status := availability.CoreStatus{UptimeSeconds: uint32(now.Sub(cmp.Or(c.visits.startedAt, now)) / time.Second)}
	if !tracker.isReplica(from.Node) || floor.DecodeBody(message.Body, &status.Query) != nil {
		return false
	}
	c.describePredecessor(int(message.Group), &status)
	for _, recorder := range c.visits.recorders {
		if floor.Group(recorder.route.Shard) == message.Group && !recorder.isIdle() {
			status.UnreportedClasses = append(status.UnreportedClasses, recorder.route.ID)
		}
	}
	tracker.mesh.Send(from, floor.EncodeMessage(floor.MessageCoreStatus, message.Group, &status))
	return true
}
