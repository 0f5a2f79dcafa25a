package recorder

import (
	"errors"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
)

// catchUp is the state of a capture that reads floor control's files of events, because a watch has sent a snapshot in their place.
type catchUp struct {
	// snapshot is stored only if no file has the next event. It is nil once a full file has been read.
	snapshot  *class.State
	isReading bool
}

// applyEvent ignores any event but the next one with its final stamp.
func (c *capture) applyEvent(now timeline.Instant, event *class.Event) {
	if event.Stamp != 0 && event.Index == c.log.state.Index+1 && !c.hasRefusedEntries {
		c.addEntry(now, c.log.ApplyEvent(event))
	}
}

// readEventFile starts the next read of c.catchUp. After the last file, handleTick watches from the next event.
func (c *capture) readEventFile(now timeline.Instant) {
	current := c.catchUp
	if current.isReading || c.hasRefusedEntries {
		return
	}
	current.isReading = true
	c.recorder.directory.ReadFile(now, c.route, floor.GetEventFile(c.log.state.Index+1), func(data []byte, err error) {
		current.isReading = false
		if !slices.Contains(c.recorder.captures, c) || err != nil && !errors.Is(err, floorclient.ErrNoFile) {
			return
		}
		// The read can have lasted for seconds, and the last tick is at most tickInterval ago.
		now := c.recorder.tickAt.Add(-tickInterval)
		events, err := floor.DecodeEventFile(data)
		for index := range events {
			c.applyEvent(now, &events[index].Event)
		}
		if c.hasRefusedEntries {
			return
		}
		if err == nil && len(events) == floor.EventFileLength {
			// The time for an ended class counts from the last progress.
			current.snapshot, c.unlistedAt = nil, max(c.unlistedAt, now)
			return
		}
		if current.snapshot != nil {
			c.applySnapshot(now, current.snapshot)
		}
		c.catchUp = nil
	})
}

// applySnapshot leaves a gap in the events.
func (c *capture) applySnapshot(now timeline.Instant, state *class.State) {
	// The snapshot of an archived class has only its end, and would hide the last page of a whole recording.
	if isArchived := state.Ended && state.Epoch.Index == 0; isArchived {
		c.log.state = *state
	} else if state.Index >= c.log.state.Index+floor.EventFileLength {
		// An earlier snapshot answers an earlier watch, and the next one has the events.
		c.log.state = *state
		c.addEntry(now, recording.Entry{Index: state.Index, Stamp: state.Stamp, Checkpoint: c.log.encodeCheckpoint(), IsSnapshot: true})
	}
}
