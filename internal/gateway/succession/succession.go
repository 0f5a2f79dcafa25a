// Package succession continues the classes that a restore or a forced recovery has interrupted. Each gets a successor with a new ID, and
// the same name, schedule, slides, board, prepared quizzes and bans. Every gateway does all of that, because each step is idempotent.
package succession

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
)

const (
	checkInterval = 500 * time.Millisecond
	// maxConcurrentCount bounds the classes of one shard that are in progress, each of which holds a decoded board in memory.
	maxConcurrentCount = 8
	// maxRoundLength bounds the classes of one shard between two refreshes, so that the most urgent ones open early.
	maxRoundLength = 64
)

// Floor is the part of floor control that a succession uses. gateway.Directory documents the methods.
type Floor interface {
	RunCommand(ctx context.Context, command directory.Command) (directory.Result, error)
	ReadLifecycle(ctx context.Context, route link.ClassRoute) (floor.LifecycleReport, error)
	ReadFile(ctx context.Context, route link.ClassRoute, file floor.FileID) ([]byte, error)
	WriteQuizzes(ctx context.Context, route link.ClassRoute, write floor.QuizzesWrite) (int, error)
	EndPredecessor(ctx context.Context, route link.ClassRoute, keepsEvents bool) error
	CommitInheritance(ctx context.Context, route link.ClassRoute, inheritance floor.Inheritance) (floor.SlideProgress, error)
}

// Worker finds interrupted classes and continues them.
type Worker struct {
	Floor Floor
	// GetClasses returns the gateway's cached running classes by name, and RefreshClasses reads them again.
	GetClasses     func() map[string]api.Class
	RefreshClasses func(ctx context.Context) (map[string]api.Class, error)
	// GetLogEpoch returns the newest known log epoch of shard, and whether a leader has recently confirmed it.
	GetLogEpoch func(shard uint8) (epoch link.LogEpoch, isCurrent bool)
	Logger      *slog.Logger
}

// IsPending reports whether running still needs a successor, or is a successor that has yet to inherit its content.
func (w *Worker) IsPending(running *api.Class) bool {
	epoch, isCurrent := w.GetLogEpoch(running.Shard)
	return running.SourceID != 0 || isCurrent && epoch != link.LogEpoch(running.LogEpoch)
}

// Run runs until ctx is canceled. Each shard has its own goroutine, so that one without a quorum delays no other's classes.
func (w *Worker) Run(ctx context.Context) {
	var isBusy [math.MaxUint8 + 1]atomic.Bool
	for ticks := time.Tick(checkInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		for _, running := range w.GetClasses() {
			if w.IsPending(&running) && !isBusy[running.Shard].Swap(true) {
				go func() {
					defer isBusy[running.Shard].Store(false)
					if err := w.continueClasses(ctx, running.Shard); err != nil && ctx.Err() == nil {
						w.Logger.Warn("cannot continue a class that a rollback has interrupted, and will retry", slog.Any("error", err))
					}
				}()
			}
		}
	}
}

// continueClasses works on the pending classes of shard, those that start first before the others, until none is left or a step fails.
func (w *Worker) continueClasses(ctx context.Context, shard uint8) error {
	for classes := w.GetClasses(); ; {
		pending := slices.DeleteFunc(slices.Collect(maps.Values(classes)),
			func(running api.Class) bool { return running.Shard != shard || !w.IsPending(&running) })
		if len(pending) == 0 {
			return nil
		}
		slices.SortFunc(pending, func(a, b api.Class) int { return a.ScheduledStart.Compare(b.ScheduledStart) })
		var steps errgroup.Group
		steps.SetLimit(maxConcurrentCount)
		for _, running := range pending[:min(len(pending), maxRoundLength)] {
			steps.Go(func() error { return w.advanceClass(ctx, &running) })
		}
		stepErr := steps.Wait()
		var err error
		if classes, err = w.RefreshClasses(ctx); err != nil || stepErr != nil {
			return cmp.Or(stepErr, err)
		}
	}
}

// advanceClass takes the next step for running.
func (w *Worker) advanceClass(ctx context.Context, running *api.Class) error {
	command := directory.Command{Route: running.GetRoute()}
	report, err := w.Floor.ReadLifecycle(ctx, command.Route)
	if err != nil {
		return err
	}
	// The read has brought the epoch up to date.
	switch epoch, isCurrent := w.GetLogEpoch(running.Shard); {
	case report.HasEnded:
		command.Operation = directory.OperationEnd
	case isCurrent && epoch != command.Route.LogEpoch:
		command.Operation, command.SuccessorID = directory.OperationSucceed, directory.NewClassID(rand.Uint64())
		command.Route.LogEpoch = epoch
	case running.SourceID != 0:
		if err := w.inheritContent(ctx, running); err != nil {
			return err
		}
		command.Operation = directory.OperationOpenSuccessor
	default:
		return nil
	}
	_, err = w.Floor.RunCommand(ctx, command)
	return err
}
