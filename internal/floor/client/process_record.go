package client

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/availability"
)

// predecessorStatusCount statuses to each shard describe the previous process. If the log gets none of them, its silence stays a gap.
const predecessorStatusCount = 30

// ProcessRecord is what a core's next process tells floor control about this one.
type ProcessRecord struct {
	// StartUnixSeconds has the process's start on the clock of each shard's leader, or 0 before that shard's first query.
	StartUnixSeconds []uint32 `cbor:"1,keyasint"`
	// ServedClasses includes every class that the process serves, or on which it has something to report.
	ServedClasses []class.ID `cbor:"2,keyasint,omitempty"`
}

// saveProcessRecord follows each change of a recorder's isServed, and of a shard's startUnixSeconds.
func (c *Client) saveProcessRecord() {
	if c.saveRecord == nil {
		return
	}
	var record ProcessRecord
	for _, shard := range c.shards {
		record.StartUnixSeconds = append(record.StartUnixSeconds, shard.startUnixSeconds)
	}
	for _, recorder := range c.visits.recorders {
		if recorder.isServed {
			record.ServedClasses = append(record.ServedClasses, recorder.route.ID)
		}
	}
	c.saveRecord(record)
}

// describePredecessor adds Config.PreviousProcess to a status for the shard with shardIndex.
func (c *Client) describePredecessor(shardIndex int, status *availability.CoreStatus) {
	shard, previous := c.shards[shardIndex], &c.previousProcess
	if shard.startUnixSeconds == 0 {
		shard.startUnixSeconds = status.GetStartUnixSeconds(status.Query.UnixSeconds)
		c.saveProcessRecord()
	}
	if shard.statusCount < predecessorStatusCount && shardIndex < len(previous.StartUnixSeconds) {
		shard.statusCount++
		status.PreviousStartUnixSeconds, status.PreviousClasses = previous.StartUnixSeconds[shardIndex], previous.ServedClasses
	}
}
