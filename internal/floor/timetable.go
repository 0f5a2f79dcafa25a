package floor

// timetableState is what a class's shard knows about the class's record in the directory.
type timetableState struct {
	// CanceledRevision is the highest Command.ScheduleRevision whose timeout must no longer end the class.
	CanceledRevision uint32 `cbor:"1,keyasint,omitempty"`
}

// cancelTimeouts applies the ScheduleRevision of a class.RequestReadLifecycle. A late copy cancels no later timeout.
func (t *timetableState) cancelTimeouts(command *Command) {
	t.CanceledRevision = max(t.CanceledRevision, command.ScheduleRevision)
}

// isTimeoutOutdated reports whether command is a conditional class.RequestEnd whose lifecycle or schedule may have changed.
func (c *classState) isTimeoutOutdated(command *Command) bool {
	return command.ExpectedLifecycle != nil && *command.ExpectedLifecycle != c.head.Lifecycle ||
		command.ScheduleRevision != 0 && command.ScheduleRevision <= c.timetable.CanceledRevision
}
