package client

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// LookupClassByID reads the class with name and id, also if a newer class has that name. An id of 0
// selects the newest.
func (d *Directory) LookupClassByID(now timeline.Instant, name string, id class.ID, done func(floor.ClassRecord, error)) {
	d.proposeForClass(
		now,
		floor.DirectoryCommand{Operation: floor.DirectoryLookup, Name: name, Route: link.ClassRoute{ID: id}},
		omitTime(done),
	)
}

// ListClasses reads the classes that have not ended, in order of creation. They are transferred only if they have changed.
func (d *Directory) ListClasses(now timeline.Instant, done func([]floor.ClassRecord, error)) {
	known := d.running
	command := floor.DirectoryCommand{Operation: floor.DirectoryList, Digest: known.Digest}
	d.proposeCommand(now, command, func(_ timeline.Instant, result *floor.DirectoryResult, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		if result.Digest != known.Digest {
			known, d.running = *result, *result
		}
		done(slices.Clone(known.Records), nil)
	})
}

// ListEndedClasses reads up to floor.EndedPageLength ended classes, the newest first.
func (d *Directory) ListEndedClasses(now timeline.Instant, query floor.EndedQuery, done func([]floor.ClassRecord, error)) {
	command := floor.DirectoryCommand{Operation: floor.DirectoryListEnded, Ended: query}
	d.proposeCommand(now, command, func(_ timeline.Instant, result *floor.DirectoryResult, err error) { done(result.Records, err) })
}

// DeleteClass deletes the slides, board and attendance of an ended class, then marks its record. In that order, an
// interrupted call can be repeated. It fails with ErrRefused if the class is running.
func (d *Directory) DeleteClass(now timeline.Instant, record floor.ClassRecord, actor floor.Actor, done func(floor.ClassRecord, error)) {
	d.submitThenPropose(now, record, actor, class.RequestDeleteAttendance, floor.DirectoryMarkDeleted, done)
}

// submitThenPropose commits a request of kind in the class's shard, and then operation in the directory.
func (d *Directory) submitThenPropose(
	now timeline.Instant, record floor.ClassRecord, actor floor.Actor, kind class.RequestKind, operation floor.DirectoryOperation,
	done func(floor.ClassRecord, error),
) {
	d.submitRequest(now, record.Route, actor, class.Request{Kind: kind}, func(now timeline.Instant, _ *floor.Result, err error) {
		if err != nil {
			done(record, err)
			return
		}
		d.proposeForClass(now, floor.DirectoryCommand{Operation: operation, Name: record.Name, Route: record.Route}, omitTime(done))
	})
}
