package client

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// SetRecording stores record.Recording if its Revision follows the stored one. done gets the stored record in either case.
func (d *Directory) SetRecording(now timeline.Instant, record directory.ClassRecord, done func(directory.ClassRecord, error)) {
	command := directory.Command{
		Operation: directory.OperationSetRecording, Name: record.Name, Route: record.Route, Recording: record.Recording,
	}
	if record.MayHaveLostRecording() {
		// A directory.OperationAdoptRecording can precede the command without changing the revision.
		command.Recording.IsUnpublished = true
	}
	d.proposeForClass(now, command, func(_ timeline.Instant, stored directory.ClassRecord, err error) { done(stored, err) })
}

// ReleaseEvents lets the shard of route delete the events of an ended class, which no recorder needs any more.
func (d *Directory) ReleaseEvents(now timeline.Instant, route link.ClassRoute, done func(error)) {
	command := newGatewayCommand(route, floor.Actor{}, class.RequestReadLifecycle)
	command.ReleasesEvents = true
	d.submitCommand(now, route, command, func(_ timeline.Instant, _ *floor.Result, err error) { done(err) })
}
