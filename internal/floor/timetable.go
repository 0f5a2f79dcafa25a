package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// timetableState is what a class's shard knows about the class's record in the directory.
type timetableState struct {
	// CanceledRevision is the highest Command.ScheduleRevision with which a class.RequestEnd is refused.
	CanceledRevision uint32 `cbor:"1,keyasint,omitempty"`
}

// cancelPendingEnds applies the ScheduleRevision of a class.RequestReadLifecycle. A late copy cancels no later end.
func (t *timetableState) cancelPendingEnds(command *Command) {
	t.CanceledRevision = max(t.CanceledRevision, command.ScheduleRevision)
}

// isEndOutdated reports whether command is a class.RequestEnd whose expected lifecycle has changed, or that a later write has canceled.
func (c *classState) isEndOutdated(command *Command) bool {
	return command.ExpectedLifecycle != nil && *command.ExpectedLifecycle != c.head.Lifecycle ||
		command.ScheduleRevision != 0 && command.ScheduleRevision <= c.timetable.CanceledRevision
}

// recordPreparation is recordAvailability for a gateway's entry that a class can get before it has cores. Until it has, ticks skip it.
func (c *classState) recordPreparation(cores link.Cores) {
	if cores != (link.Cores{}) || !c.tracker.RecordUnplacedEntry() {
		c.recordAvailability()
	}
}

func (c *Command) isPreparation() bool {
	return c.Role == link.RoleNode && (c.Request.Kind.IsExclusion() || c.Request.Kind == class.RequestReadLifecycle)
}
