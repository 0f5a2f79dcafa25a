package store

import (
	"context"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
)

const (
	// LifecycleTimeout bounds the wait for a shard, because a teacher's join follows the reply.
	LifecycleTimeout = time.Second
)

// ReadLifecycle also reports the start of the class to the event log. checkAbsence calls it even if nobody else does.
func (s *Store) ReadLifecycle(ctx context.Context, running api.Class) (floor.LifecycleReport, error) {
	ctx, cancel := context.WithTimeout(ctx, LifecycleTimeout)
	defer cancel()
	report, err := s.Directory.ReadLifecycle(ctx, running.GetRoute())
	if report.Lifecycle.HasStarted && !running.HasStarted {
		go func() { _ = s.AddMilestones(context.WithoutCancel(ctx), running.ID, directory.MilestoneStarted) }()
	}
	return report, err
}

// AddMilestones returns an error that a periodic check can ignore, because its next run repeats what fails.
func (s *Store) AddMilestones(ctx context.Context, id class.ID, milestones directory.Milestones) error {
	_, err := s.Directory.RunCommand(ctx,
		directory.Command{Operation: directory.OperationAddMilestones, Route: link.ClassRoute{ID: id}, Milestones: milestones})
	return err
}
