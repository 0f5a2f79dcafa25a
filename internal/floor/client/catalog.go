package client

import (
	"cmp"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// LookupClassByID reads the class with name and id, also if a newer class has that name. An id of 0
// selects the newest.
func (d *Directory) LookupClassByID(now timeline.Instant, name string, id class.ID, done func(directory.ClassRecord, error)) {
	d.proposeForClass(
		now,
		directory.Command{Operation: directory.OperationLookup, Name: name, Route: link.ClassRoute{ID: id}},
		func(now timeline.Instant, record directory.ClassRecord, err error) {
			if err != nil {
				done(record, err)
				return
			}
			d.completeChange(now, record, omitTime(done))
		},
	)
}

// ListClasses reads the classes that have not ended, in order of creation. They are transferred only if they have changed.
func (d *Directory) ListClasses(now timeline.Instant, done func([]directory.ClassRecord, error)) {
	known := d.running
	command := directory.Command{
		Operation: directory.OperationList, Digest: known.Digest, SessionTime: d.sessionTime, SessionClock: d.sessionClock,
	}
	d.proposeCommand(now, command, func(now timeline.Instant, result *directory.Result, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		if result.Digest != known.Digest {
			known, d.running = *result, *result
		}
		if result.Fence != nil {
			d.listFence, d.listedAt = *result.Fence, now
		}
		if !d.isReadOnly {
			d.MergeSessionTime(result.SessionTime)
			d.startCompletions(now, known.Records)
			d.reconcileShards(now, result.RepeatedDeletionCount)
		}
		done(slices.Clone(known.Records), nil)
	})
}

// GetLastList returns the newest result of ListClasses, which the caller must not modify, and a digest of it.
func (d *Directory) GetLastList() (records []directory.ClassRecord, digest uint64) {
	return d.running.Records, d.running.Digest
}

// GetLastCourseBans returns the bans that came with the newest result of ListClasses.
func (d *Directory) GetLastCourseBans() directory.CourseBans { return d.running.CourseBans }

// SetReadOnly keeps the lists of d from repairing the directory, which only a gateway may change.
func (d *Directory) SetReadOnly() { d.isReadOnly = true }

// MergeSessionTime records the time of a session, and returns the latest one known. ListClasses exchanges it with the directory.
func (d *Directory) MergeSessionTime(sessionTime time.Duration) time.Duration {
	d.sessionTime = max(d.sessionTime, sessionTime)
	return d.sessionTime
}

// SetSessionClock sets the reading of the session clock that the next ListClasses reports.
func (d *Directory) SetSessionClock(reading time.Duration) { d.sessionClock = reading }

// ListEndedClasses reads up to directory.EndedPageLength ended classes, the newest first.
func (d *Directory) ListEndedClasses(now timeline.Instant, query directory.EndedQuery, done func([]directory.ClassRecord, error)) {
	command := directory.Command{Operation: directory.OperationListEnded, Ended: query}
	d.proposeCommand(now, command, func(now timeline.Instant, result *directory.Result, listErr error) {
		if result.IsBeforeUnknown {
			listErr = ErrClassNotFound
		}
		d.completeChanges(now, result.Records, func(err error) { done(result.Records, cmp.Or(listErr, err)) })
	})
}

// DeleteClass deletes the slides, board and attendance of an ended class, then marks its record. In that order, an
// interrupted call can be repeated. It fails with ErrRefused if the class is running.
func (d *Directory) DeleteClass(
	now timeline.Instant, record directory.ClassRecord, actor floor.Actor, done func(directory.ClassRecord, error),
) {
	if !record.Ended {
		done(record, ErrRefused)
		return
	}
	// A rollback of the shard alone may have lost the end. Otherwise this request has no effect.
	end := class.Request{Kind: class.RequestEnd}
	d.submitRequest(now, record.Route, actor, end, func(now timeline.Instant, _ *floor.Result, err error) {
		if err != nil {
			done(record, err)
			return
		}
		d.submitThenPropose(now, record, newGatewayCommand(record.Route, actor, class.RequestDeleteAttendance), omitTime(done))
	})
}

// EndAbandonedClass ends the class of record, or fails with ErrRefused if it no longer has lifecycle or the timeouts
// of record.Schedule.
func (d *Directory) EndAbandonedClass(
	now timeline.Instant, record directory.ClassRecord, lifecycle class.Lifecycle, actor floor.Actor,
	done func(directory.ClassRecord, error),
) {
	command := newGatewayCommand(record.Route, actor, class.RequestEnd)
	command.ExpectedLifecycle = &lifecycle
	d.submitThenPropose(now, record, command, omitTime(done))
}

// CancelPendingEnds makes the shard refuse each end that had begun when record was read, unless it has ended the class already. One that
// begins later raises record.ScheduleRevision.
func (d *Directory) CancelPendingEnds(now timeline.Instant, record directory.ClassRecord, done func(timeline.Instant, error)) {
	if !record.MayHaveEnded {
		done(now, nil)
		return
	}
	command := newGatewayCommand(record.Route, floor.Actor{}, class.RequestReadLifecycle)
	command.ScheduleRevision = record.ScheduleRevision
	d.submitCommand(now, record.Route, command, func(now timeline.Instant, _ *floor.Result, err error) { done(now, err) })
}

func newGatewayCommand(route link.ClassRoute, actor floor.Actor, kind class.RequestKind) floor.Command {
	command := floor.NewCommand(&link.Identity{Class: route, Role: link.RoleNode}, &class.Request{Kind: kind})
	command.Actor = actor
	return command
}

// submitThenPropose marks record, commits an end or a deletion in the class's shard, and then records it in the directory.
func (d *Directory) submitThenPropose(
	now timeline.Instant, record directory.ClassRecord, command floor.Command, done func(timeline.Instant, directory.ClassRecord, error),
) {
	preparation, completion := directory.OperationPrepareEnd, directory.OperationEnd
	if command.Request.Kind == class.RequestDeleteAttendance {
		preparation, completion = directory.OperationPrepareDeletion, directory.OperationMarkDeleted
	}
	change := directory.Command{Operation: preparation, Name: record.Name, Route: record.Route}
	d.proposeForClass(now, change, func(now timeline.Instant, prepared directory.ClassRecord, err error) {
		if err == nil && command.ExpectedLifecycle != nil && prepared.Schedule.HasLaterTimeouts(record.Schedule) {
			err = ErrRefused
		}
		command.ScheduleRevision, command.KeepsEvents = prepared.ScheduleRevision, prepared.Schedule.IsRecorded && prepared.IsPlaced()
		if err != nil {
			done(now, record, err)
			return
		}
		d.submitCommand(now, record.Route, command, func(now timeline.Instant, _ *floor.Result, err error) {
			if err != nil {
				done(now, record, err)
				return
			}
			change.Operation = completion
			d.proposeForClass(now, change, done)
		})
	})
}
