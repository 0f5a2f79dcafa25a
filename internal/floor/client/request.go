package client

import (
	"errors"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// ErrRefused reports that a shard refused the request of SubmitRequest, which then had no effect.
var ErrRefused = errors.New("the class's shard refused the request")

// SubmitRequest commits a node's request in the shard of a class.
func (d *Directory) SubmitRequest(now timeline.Instant, route link.ClassRoute, request class.Request, done func(error)) {
	if int(route.Shard) >= d.getShardCount() {
		done(ErrShard)
		return
	}
	d.submitRequest(now, route, request, func(_ timeline.Instant, _ *floor.Result, err error) { done(err) })
}

func (d *Directory) submitRequest(now timeline.Instant, route link.ClassRoute, request class.Request, done func(timeline.Instant, *floor.Result, error)) {
	d.lastToken++
	command := floor.NewCommand(&link.Identity{Class: route, Role: link.RoleNode}, &request)
	command.Session = d.lastToken
	call := &directoryCall{tracker: d.trackers[route.Shard], token: d.lastToken, proposal: &floor.Batch{Commands: []floor.Command{command}}}
	call.done = func(now timeline.Instant, result *floor.DirectoryResult, err error) {
		if err == nil && result.IsConflict {
			err = ErrRefused
		}
		done(now, &call.shardResult, err)
	}
	d.startCall(now, call)
}
