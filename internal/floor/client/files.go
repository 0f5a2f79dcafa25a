package client

import (
	"errors"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// largeFileTimeout covers the largest board or list of questions at 8 Mbit/s.
const largeFileTimeout = 2 * time.Minute

// ErrNoFile reports that a file has been deleted, or has never existed.
var ErrNoFile = errors.New("the class's shard does not hold the data")

// ReadFile makes a floor.FileRead. The data includes every change that was acknowledged before the call.
func (d *Directory) ReadFile(now timeline.Instant, route link.ClassRoute, file floor.FileID, done func([]byte, error)) {
	if int(route.Shard) >= d.getShardCount() {
		done(nil, ErrShard)
		return
	}
	if file != floor.BoardFile && file != floor.PreparedBoardFile && file != floor.QuestionsFile {
		d.startFileRead(now, route, file, directoryTimeout, done)
		return
	}
	// The long timeout applies only once a small read has shown a quorum.
	probe := d.newFileRead(route, floor.ShownPagesFile)
	probe.done = func(now timeline.Instant, _ *directory.Result, err error) {
		if err != nil {
			done(nil, err)
		} else {
			d.startFileRead(now, route, file, largeFileTimeout, done)
		}
	}
	d.startCall(now, probe)
}

func (d *Directory) newFileRead(route link.ClassRoute, file floor.FileID) *directoryCall {
	d.lastToken++
	read := &floor.FileRead{Class: route.ID, Token: d.lastToken, File: file}
	return &directoryCall{tracker: d.trackers[route.Shard], token: read.Token, proposal: &floor.Batch{Read: read}}
}

func (d *Directory) startFileRead(
	now timeline.Instant, route link.ClassRoute, file floor.FileID, timeout time.Duration, done func([]byte, error),
) {
	call := d.newFileRead(route, file)
	call.done = func(_ timeline.Instant, _ *directory.Result, err error) {
		if err == nil && len(call.shardResult.Data) == 0 {
			err = ErrNoFile
		}
		done(call.shardResult.Data, err)
	}
	d.startCall(now, call)
	call.expiry = now.Add(timeout)
}

// ReadAttendance reads one page of a class's attendance report.
func (d *Directory) ReadAttendance(now timeline.Instant, route link.ClassRoute, pageIndex uint32, done func(report.Page, error)) {
	d.ReadFile(now, route, floor.FirstAttendanceFile+floor.FileID(pageIndex), func(data []byte, err error) {
		var page report.Page
		if err == nil {
			page, err = report.DecodePage(data, route.StartUnixSeconds)
		}
		done(page, err)
	})
}
