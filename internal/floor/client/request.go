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
	d.SubmitRequestAs(now, route, floor.Actor{}, request, done)
}

// SubmitRequestAs is SubmitRequest on behalf of actor.
func (d *Directory) SubmitRequestAs(
	now timeline.Instant,
	route link.ClassRoute,
	actor floor.Actor,
	request class.Request,
	done func(error),
) {
	d.submitRequest(now, route, actor, request, func(_ timeline.Instant, _ *floor.Result, err error) { done(err) })
}

func (d *Directory) submitRequest(
	now timeline.Instant,
	route link.ClassRoute,
	actor floor.Actor,
	request class.Request,
	done func(timeline.Instant, *floor.Result, error),
) {
	if int(route.Shard) >= d.getShardCount() {
		done(now, &floor.Result{}, ErrShard)
		return
	}
	d.lastToken++
	command := floor.NewCommand(&link.Identity{Class: route, Role: link.RoleNode}, &request)
	command.Session, command.Actor = d.lastToken, actor
	call := &directoryCall{tracker: d.trackers[route.Shard], token: d.lastToken, proposal: &floor.Batch{Commands: []floor.Command{command}}}
	call.done = func(now timeline.Instant, result *floor.DirectoryResult, err error) {
		if err == nil && result.IsConflict {
			err = ErrRefused
		}
		done(now, &call.shardResult, err)
	}
	d.startCall(now, call)
}
