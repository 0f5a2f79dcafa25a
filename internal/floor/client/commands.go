package client

import (
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// RunCommand commits a command of the directory that needs no other step.
func (d *Directory) RunCommand(now timeline.Instant, command directory.Command, done func(directory.Result, error)) {
	d.proposeCommand(now, command, func(_ timeline.Instant, result *directory.Result, err error) { done(*result, err) })
}

// CommitErasure commits erasure in the shard of route. ErrRefused means that the files have changed, possibly by an earlier copy of it.
func (d *Directory) CommitErasure(now timeline.Instant, route link.ClassRoute, erasure floor.Erasure, done func(error)) {
	d.proposeToShard(now, route, nil, func(token uint64, _ *fence.Fence) *floor.Batch {
		erasure.Class, erasure.Token = route.ID, token
		return &floor.Batch{Erasure: &erasure}
	}, func(_ timeline.Instant, _ *floor.Result, err error) { done(err) })
}
