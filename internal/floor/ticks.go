package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/link"
)

// HasRunningClass reports whether any class has not ended.
func (s *Shard) HasRunningClass() bool {
	for _, state := range s.classes {
		if !state.head.Ended {
			return true
		}
	}
	return false
}

// ListWatchedCores returns, in ascending order, the cores from which any class expects an availability.CoreStatus.
func (s *Shard) ListWatchedCores() (nodes []link.NodeID) {
	for _, state := range s.classes {
		nodes = append(nodes, state.tracker.ListWatchedCores()...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (s *Shard) applyTick(index uint64, statuses []availability.CoreStatus, output Output) {
	statuses = slices.DeleteFunc(statuses, func(status availability.CoreStatus) bool { return status.IsStale(s.conditions.UnixSeconds) })
	for _, state := range s.classes {
		// A class that no entry has changed is in no snapshot, so only some replicas have it.
		isIdle := state.version.ChangedIndex == 0 || state.head.Ended && len(state.tracker.ListWatchedCores()) == 0
		isIdle = isIdle || state.tracker.IsUnplaced() && len(state.removals.Idle) == 0
		if !isIdle && state.version.AdmitEntry(index) {
			state.applyTick(statuses, output)
		}
	}
}

func (c *classState) applyTick(statuses []availability.CoreStatus, output Output) {
	if !c.tracker.IsUnplaced() {
		c.recordAvailability()
	}
	for i := range statuses {
		c.tracker.ApplyCoreStatus(&statuses[i], c.id, len(c.register.GetRows()) > 0)
	}
	if !c.head.Ended {
		cores := c.tracker.ListWatchedCores()
		for _, user := range c.removals.ExpireRemovals(c.state, statuses, cores, c.isProvenAbsent, c.hasMissedTeacher) {
			c.appendEvent(class.Event{Kind: class.EventUnban, User: user}, nil, output)
		}
	}
}

// recordAvailability precedes the other effects of an entry on the class.
func (c *classState) recordAvailability() {
	c.quizzes.AdvanceLogClock(c.tracker.GetAvailableUnixSeconds())
	c.tracker.RecordEntry()
}
