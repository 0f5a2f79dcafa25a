package client

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// EndPredecessor ends the class of route in its shard, after a rollback has ended it in the directory alone. keepsEvents is as in
// floor.Command.
func (d *Directory) EndPredecessor(now timeline.Instant, route link.ClassRoute, keepsEvents bool, done func(error)) {
	command := newGatewayCommand(route, RollbackActor, class.RequestEnd)
	command.KeepsEvents = keepsEvents
	d.submitCommand(now, route, command, func(_ timeline.Instant, _ *floor.Result, err error) { done(err) })
}

// CommitInheritance commits inheritance in the shard of route, and sets its Class, Cores and Token. The progress is zero for events.
func (d *Directory) CommitInheritance(
	now timeline.Instant, route link.ClassRoute, inheritance floor.Inheritance, done func(floor.SlideProgress, error),
) {
	d.proposeToShard(now, route, nil, func(token uint64, _ *fence.Fence) *floor.Batch {
		inheritance.Class, inheritance.Cores, inheritance.Token = route.ID, route.Cores, token
		return &floor.Batch{Inheritance: &inheritance}
	}, func(_ timeline.Instant, result *floor.Result, err error) {
		var progress floor.SlideProgress
		if result.Slide != nil {
			progress = *result.Slide
		}
		done(progress, err)
	})
}
