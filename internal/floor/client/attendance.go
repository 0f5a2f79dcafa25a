package client

import (
	"errors"
	"fmt"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// ErrNoAttendance reports that a class's attendance report has been deleted.
var ErrNoAttendance = errors.New("the class's shard holds no attendance report")

// LookupClassByID reads the class with name and id, also if a newer class has that name. An id of 0
// selects the newest.
func (d *Directory) LookupClassByID(now timeline.Instant, name string, id class.ID, done func(floor.ClassRecord, error)) {
	d.proposeForClass(now, floor.DirectoryCommand{Operation: floor.DirectoryLookup, Name: name, Route: link.ClassRoute{ID: id}}, omitTime(done))
}

// ReadAttendance reads one page of a class's attendance report. It includes every change that was
// acknowledged before the call.
func (d *Directory) ReadAttendance(now timeline.Instant, route link.ClassRoute, pageIndex uint32, done func(floor.AttendancePage, error)) {
	if int(route.Shard) >= d.getShardCount() {
		done(floor.AttendancePage{}, ErrShard)
		return
	}
	d.submitRequest(now, route, class.Request{Kind: class.RequestReadAttendance, Offset: pageIndex}, func(_ timeline.Instant, result *floor.Result, err error) {
		var page floor.AttendancePage
		switch {
		case err != nil:
		case result.Attendance == nil:
			err = ErrNoAttendance
		default:
			if err = floor.DecodeBody(result.Attendance, &page); err != nil {
				err = fmt.Errorf("decode page %d of the attendance of class %d: %w", pageIndex, route.ID, err)
			}
		}
		done(page, err)
	})
}
