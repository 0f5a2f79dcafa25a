package client

import (
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/timeline"
)

// An end or a deletion takes three commits: the directory marks the record, the shard decides, and the directory records the result.
// A gateway can die between them, so whoever reads a marked record asks the shard and completes the change.

// completeChange passes on record, or its successor if its shard has ended or deleted the class.
func (d *Directory) completeChange(
	now timeline.Instant, record directory.ClassRecord, done func(timeline.Instant, directory.ClassRecord, error),
) {
	if !record.HasPendingChange() || d.isReadOnly {
		done(now, record, nil)
		return
	}
	d.readLifecycle(now, record.Route, func(now timeline.Instant, result *floor.Result, err error) {
		command := directory.Command{Name: record.Name, Route: record.Route}
		switch {
		case result.IsDeleted:
			command.Operation = directory.OperationMarkDeleted
		case result.Lifecycle.HasEnded && !record.Ended:
			command.Operation = directory.OperationEnd
		default:
			done(now, record, err)
			return
		}
		d.proposeForClass(now, command, done)
	})
}

// completeChanges is completeChange for each element of records, which it replaces.
func (d *Directory) completeChanges(now timeline.Instant, records []directory.ClassRecord, done func(error)) {
	if len(records) == 0 {
		done(nil)
		return
	}
	d.completeChange(now, records[0], func(now timeline.Instant, completed directory.ClassRecord, err error) {
		if err != nil {
			done(err)
			return
		}
		records[0] = completed
		d.completeChanges(now, records[1:], done)
	})
}

// startCompletions is completeChanges without a result, for a reader that must not wait for a shard.
func (d *Directory) startCompletions(now timeline.Instant, records []directory.ClassRecord) {
	for _, record := range records {
		if id := record.Route.ID; record.HasPendingChange() && !d.completions[id] {
			d.completions[id] = true
			d.completeChange(now, record, func(timeline.Instant, directory.ClassRecord, error) { delete(d.completions, id) })
		}
	}
}
