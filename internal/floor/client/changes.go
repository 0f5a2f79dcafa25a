package client

import (
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/timeline"
)

// An end or a deletion takes three commits: the directory marks the record, the shard decides, and the directory records the result.
// A gateway can die between them, so whoever reads a marked record asks the shard and completes the change.

// completeChange passes on record, or its successor if its shard has ended or deleted the class.
func (d *Directory) completeChange(now timeline.Instant, record floor.ClassRecord, done func(timeline.Instant, floor.ClassRecord, error)) {
	if !record.HasPendingChange() {
		done(now, record, nil)
		return
	}
	d.readLifecycle(now, record.Route, func(now timeline.Instant, result *floor.Result, err error) {
		command := floor.DirectoryCommand{Name: record.Name, Route: record.Route}
		switch {
		case result.IsDeleted:
			command.Operation = floor.DirectoryMarkDeleted
		case result.Lifecycle.HasEnded && !record.Ended:
			command.Operation = floor.DirectoryEnd
		default:
			done(now, record, err)
			return
		}
		d.proposeForClass(now, command, done)
	})
}

// completeChanges is completeChange for each element of records, which it replaces.
func (d *Directory) completeChanges(now timeline.Instant, records []floor.ClassRecord, done func(error)) {
	if len(records) == 0 {
		done(nil)
		return
	}
	d.completeChange(now, records[0], func(now timeline.Instant, completed floor.ClassRecord, err error) {
		if err != nil {
			done(err)
			return
		}
		records[0] = completed
		d.completeChanges(now, records[1:], done)
	})
}

// startCompletions is completeChanges without a result, for a reader that must not wait for a shard.
func (d *Directory) startCompletions(now timeline.Instant, records []floor.ClassRecord) {
	for _, record := range records {
		if id := record.Route.ID; record.HasPendingChange() && !d.completions[id] {
			d.completions[id] = true
			d.completeChange(now, record, func(timeline.Instant, floor.ClassRecord, error) { delete(d.completions, id) })
		}
	}
}
