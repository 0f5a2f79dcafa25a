package node

import (
	"context"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func (d *directoryDriver) EndPredecessor(ctx context.Context, route link.ClassRoute, keepsEvents bool) error {
	_, err := callDirectory(ctx, d, func(now timeline.Instant, done func(struct{}, error)) {
		d.getWriter(ctx, now).EndPredecessor(now, route, keepsEvents, func(err error) { done(struct{}{}, err) })
	})
	return err
}

func (d *directoryDriver) CommitInheritance(
	ctx context.Context, route link.ClassRoute, inheritance floor.Inheritance,
) (floor.SlideProgress, error) {
	return callDirectory(ctx, d, func(now timeline.Instant, done func(floor.SlideProgress, error)) {
		d.getWriter(ctx, now).CommitInheritance(now, route, inheritance, done)
	})
}
