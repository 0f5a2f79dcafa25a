package client

import (
	"errors"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/fence"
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
	command := floor.NewCommand(&link.Identity{Class: route, Role: link.RoleNode}, &request)
	command.Actor = actor
	d.submitCommand(now, route, command, done)
}

func (d *Directory) submitCommand(
	now timeline.Instant,
	route link.ClassRoute,
	command floor.Command,
	done func(timeline.Instant, *floor.Result, error),
) {
	d.proposeToShard(now, route, &fence.Fence{}, func(token uint64, fence *fence.Fence) *floor.Batch {
		command.Session = token
		if floor.NeedsFence(command.Request.Kind) {
			command.Fence = fence
		}
		return &floor.Batch{Commands: []floor.Command{command}}
	}, done)
}
