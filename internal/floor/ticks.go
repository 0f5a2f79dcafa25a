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

func (s *Shard) applyTick(index uint64, tick *Batch, output Output) {
	tick.CoreStatuses = slices.DeleteFunc(tick.CoreStatuses, func(status availability.CoreStatus) bool {
		return status.IsStale(s.conditions.UnixSeconds)
	})
	for _, state := range s.classes {
		// A class that no entry has changed is in no snapshot, so only some replicas have it.
		isIdle := state.version.ChangedIndex == 0 || state.head.Ended && len(state.tracker.ListWatchedCores()) == 0
		isIdle = isIdle || state.tracker.IsUnplaced() && !state.hasUnplacedRemoval()
		if !isIdle && state.version.AdmitEntry(index) {
			state.applyTick(index, tick, output)
		}
	}
}

// hasUnplacedRemoval reports whether a class without cores needs ticks.
func (c *classState) hasUnplacedRemoval() bool { return len(c.removals)+len(c.legacyRemovals.Idle) > 0 }

func (c *classState) applyTick(index uint64, tick *Batch, output Output) {
	c.convertLegacyState()
	if !c.tracker.IsUnplaced() {
		c.recordAvailability()
	}
	for i := range tick.CoreStatuses {
		c.tracker.ApplyCoreStatus(&tick.CoreStatuses[i], c.id, len(c.register.GetRows()) > 0)
	}
	switch {
	case c.head.Ended:
	case c.hasLegacyRules():
		c.endRemovals(c.expireLegacyRemovals(tick.CoreStatuses), output)
	case c.logClock.CountTick(index, tick.AppliedIndex):
		if reveal := c.quizzes.ApplyTick(slices.Contains(tick.BackloggedClasses, c.id)); reveal.Kind != 0 {
			c.appendEvent(reveal, nil, output)
		}
		c.endRemovals(c.removals.ApplyTick(c.final.Index), output)
	}
}

func (c *classState) endRemovals(users []class.UserID, output Output) {
	for _, user := range users {
		c.appendEvent(class.Event{Kind: class.EventUnban, User: user}, nil, output)
	}
}

// recordAvailability precedes the other effects of an entry on the class.
func (c *classState) recordAvailability() {
	if c.hasLegacyRules() {
		c.legacyQuizzes.AdvanceLogClock(c.tracker.GetAvailableUnixSeconds())
	}
	c.tracker.RecordEntry()
}
