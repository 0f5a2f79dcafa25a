package check

import "zuhra.academy/classroom/internal/class"

// AddCommittedEvents compares the record with events, which were read from floor control with their final stamps. It
// fills in those that clients received only within snapshots, so that the audit can verify what follows them. Call it
// after Leave, and before Finish.
func (c *ClassRecord) AddCommittedEvents(events []class.Event) {
	c.updateData(func(data *classData) {
		var snapshotIndex class.EventIndex
		for _, snapshot := range data.Snapshots {
			snapshotIndex = max(snapshotIndex, snapshot.Index)
		}
		for index := range events {
			event := &events[index]
			if record := data.getEvent(event.Index); record.Event != nil {
				record.Forked = record.Forked || !areEventsEqual(record.Event, event)
			} else if event.Index <= snapshotIndex {
				data.addEvent(event)
			}
		}
	})
}
