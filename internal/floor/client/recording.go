package client

import (
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/timeline"
)

// SetRecording stores record.Recording if its Revision follows the stored one. done gets the stored record in either case.
func (d *Directory) SetRecording(now timeline.Instant, record directory.ClassRecord, done func(directory.ClassRecord, error)) {
	command := directory.Command{
		Operation: directory.OperationSetRecording, Name: record.Name, Route: record.Route, Recording: record.Recording,
	}
	d.proposeForClass(now, command, func(_ timeline.Instant, stored directory.ClassRecord, err error) { done(stored, err) })
}
