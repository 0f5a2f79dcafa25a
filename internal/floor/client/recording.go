package client

import (
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/timeline"
)

// SetRecording stores record.Recording if its Revision follows the stored one. done gets the stored record in either case.
func (d *Directory) SetRecording(now timeline.Instant, record floor.ClassRecord, done func(floor.ClassRecord, error)) {
	command := floor.DirectoryCommand{
		Operation: floor.DirectorySetRecording, Name: record.Name, Route: record.Route, Recording: record.Recording,
	}
	d.proposeForClass(now, command, func(_ timeline.Instant, stored floor.ClassRecord, err error) { done(stored, err) })
}
