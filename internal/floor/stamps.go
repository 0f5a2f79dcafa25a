package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// MaxUnstampedCount is the number of events without a final stamp at which ordered requests wait.
	MaxUnstampedCount = 4096
	// maxRecentCount is the number of finally stamped events that a watcher can read without a snapshot.
	maxRecentCount = 1024
)

// unstampedEvent is a committed event that has no final stamp yet.
type unstampedEvent struct {
	Event Event `cbor:"1,keyasint"`
	// Reports holds the highest stamp that each of classState.cores has reported, or 0.
	Reports     [link.MaxCoreCount]timeline.ClassTime `cbor:"2,keyasint"`
	IsConfirmed bool                                  `cbor:"3,keyasint,omitempty"`
	// Waiter is nil for an event that a node requested.
	Waiter *waiter `cbor:"4,keyasint,omitempty"`
}

// waiter is the request that an event's final stamp answers.
type waiter struct {
	Key    Key          `cbor:"1,keyasint"`
	Origin link.Address `cbor:"2,keyasint"`
}

// appendEvent gives event the next index and returns that index.
func (c *classState) appendEvent(event class.Event, author *waiter, output Output) class.EventIndex {
	event.Index = c.head.Index + 1
	c.head.Apply(&event)
	c.unstamped = append(c.unstamped, unstampedEvent{Event: Event{event}, Waiter: author})
	output.NotifyEvent(c.id)
	return event.Index
}

// recordStamp notes a core's report, and finalizes in index order every event that it completes.
func (c *classState) recordStamp(core link.NodeID, report StampReport, output Output) {
	coreIndex := slices.Index(c.cores[:], core)
	if coreIndex < 0 || report.Index <= c.final.Index || report.Index > c.head.Index || report.Stamp > class.MaxStamp {
		return
	}
	reported := &c.unstamped[report.Index-c.final.Index-1]
	// A stamp of 0 means "none", so the lowest final stamp is 1.
	reported.Reports[coreIndex] = max(reported.Reports[coreIndex], report.Stamp, 1)
	reported.IsConfirmed = reported.IsConfirmed || report.IsConfirmed && report.TeacherSession >= c.teacherSession
	c.needsConfirmation = c.needsConfirmation && !report.IsConfirmed
	for len(c.unstamped) > 0 && c.canFinalize(&c.unstamped[0]) {
		c.finalizeOldestEvent(output)
	}
}

// canFinalize reports whether no core can carry the teacher's video past the event without having it:
// either every core has it, or the teacher's client has it and hands it to the next core.
func (c *classState) canFinalize(candidate *unstampedEvent) bool {
	for index, core := range c.cores {
		if core != 0 && candidate.Reports[index] == 0 {
			return candidate.IsConfirmed
		}
	}
	return candidate.IsConfirmed || !c.needsConfirmation
}

func (c *classState) finalizeOldestEvent(output Output) {
	oldest := c.unstamped[0]
	c.unstamped = c.unstamped[1:]
	event := oldest.Event
	event.Stamp = max(slices.Max(oldest.Reports[:]), c.final.Stamp)
	c.applyFinalEvent(&event.Event)
	c.recent = append(c.recent, event)
	c.recent = c.recent[max(0, len(c.recent)-maxRecentCount):]
	if oldest.Waiter == nil {
		return
	}
	key := oldest.Waiter.Key
	answer := Answer{class.Answer{Sequence: key.Sequence, Outcome: class.OutcomeAccepted, Index: event.Index, Stamp: event.Stamp}}
	if current := c.members[key.User].getSession(key.Session); current != nil {
		if index, isFound := current.findAnswer(key.Sequence); isFound {
			current.Answers[index] = answer
		}
	}
	answer.HandCount = c.getHandCount()
	output.SendResult(oldest.Waiter.Origin, Result{Key: key, Answer: &answer})
}
