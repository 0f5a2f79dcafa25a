package archive

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// A failure is reported once it has lasted toleratedRoundCount times Config.Interval.
	toleratedRoundCount = 5
	// dropReportDuration is the time for which a dropped object is reported.
	dropReportDuration = 10 * time.Minute
)

var errDiskStalled = errors.New("a write to the disk has not finished")

// taskFailure describes a repeated task whose attempts have all failed since a time.
type taskFailure struct {
	since time.Time
	err   error
}

// reportTaskResult takes the result of an attempt that began at startedAt.
func (a *Archive) reportTaskResult(task string, startedAt time.Time, err error) {
	a.runLocked(func() {
		if err == nil {
			delete(a.failures, task)
		} else {
			a.failures[task] = taskFailure{cmp.Or(a.failures[task].since, startedAt), err}
		}
	})
}

// GetStatus returns the current status, in which UnsavedSince is that of the last round of maintenance.
func (a *Archive) GetStatus() Status {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	status, tolerance := a.status, toleratedRoundCount*a.config.Interval
	for object := range a.unspooled {
		age, err := time.Since(object.queuedAt), a.failures["spool"].err
		if a.config.Spool == nil {
			err = object.err
		}
		if age > storeTimeout || age > tolerance && err != nil {
			status.WriteError = cmp.Or(err, errDiskStalled)
			break
		}
	}
	for _, task := range slices.Sorted(maps.Keys(a.failures)) {
		if failure := a.failures[task]; time.Since(failure.since) > tolerance {
			status.StoreErrors = append(status.StoreErrors, fmt.Errorf("%s: %w", task, failure.err))
		}
	}
	if paths := slices.Collect(maps.Keys(a.damaged)); len(paths) > 0 {
		first := slices.Min(paths)
		status.StoreErrors = append(status.StoreErrors,
			fmt.Errorf("%d objects are damaged and not restored, such as %s: %w", len(paths), first, a.damaged[first]))
	}
	if status.DroppedObjects > 0 && time.Since(a.droppedAt) < dropReportDuration {
		status.StoreErrors = append(status.StoreErrors, fmt.Errorf("%d objects were dropped: %w", status.DroppedObjects, errQueueFull))
	}
	return status
}

// reportFailedWrites reports the oldest object whose last write has failed.
func (a *Archive) reportFailedWrites() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	const task = "write"
	delete(a.failures, task)
	for _, object := range a.queued {
		if oldest, exists := a.failures[task]; object.err != nil && (!exists || object.queuedAt.Before(oldest.since)) {
			a.failures[task] = taskFailure{object.queuedAt, object.err}
		}
	}
}
