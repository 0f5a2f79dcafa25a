package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
)

// The spool is a DirectoryStore for the queued objects that the store has not taken within Config.Interval. They stay in the queue
// without their data, so queries and erasures see them, and the next process queues them again.

// SpoolDirectory is the name of the spool in a recorder's data directory.
const SpoolDirectory = "spool"

var errLeftQueue = fmt.Errorf("the object has left the queue: %w", fs.ErrNotExist)

// listSpooledClasses returns the classes that have a directory in the spool.
func (a *Archive) listSpooledClasses(ctx context.Context) (ids []class.ID, err error) {
	directories, err := a.config.Spool.ListDirectory(ctx, "")
	for _, directory := range directories {
		if number, parseErr := strconv.ParseUint(directory, 10, 32); parseErr == nil {
			ids = append(ids, class.ID(number))
		}
	}
	return ids, err
}

// loadSpool queues the objects that an earlier process has left in the spool, without reading them.
func (a *Archive) loadSpool(ctx context.Context) error {
	ids, err := a.listSpooledClasses(ctx)
	for _, id := range ids {
		paths, listErr := listClass(ctx, a.config.Spool, id)
		err = errors.Join(err, listErr)
		a.runLocked(func() {
			for _, objectPath := range selectPaths(paths, func(recording.Key) bool { return true }) {
				a.insertObject(&queuedObject{Object: recording.Object{Path: objectPath}, classID: id, mayBeSpooled: true})
			}
		})
	}
	return err
}

// maintainSpool runs until ctx is canceled. Only it adds files to the spool.
func (a *Archive) maintainSpool(ctx context.Context) {
	for ticks := time.Tick(a.config.Interval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		startedAt := time.Now()
		a.reportTaskResult("spool", startedAt, errors.Join(a.spoolObjects(ctx), a.trimJournal(), a.removeEmptyClasses(ctx)))
	}
}

func (a *Archive) spoolObjects(ctx context.Context) error {
	due := map[string]*queuedObject{}
	a.runLocked(func() {
		for object := range a.unspooled {
			if time.Since(object.queuedAt) >= a.config.Interval {
				due[object.Path] = object
			}
		}
	})
	_, err := mapConcurrently(slices.Collect(maps.Keys(due)), func(objectPath string) (struct{}, error) {
		return struct{}{}, a.spoolObject(ctx, due[objectPath])
	})
	return err
}

func (a *Archive) spoolObject(ctx context.Context, object *queuedObject) error {
	object.spoolMutex.Lock()
	defer object.spoolMutex.Unlock()
	if object.isDone {
		return nil
	}
	var content recording.Object
	a.runLocked(func() { content = object.Object })
	object.mayBeSpooled = true
	if err := a.config.Spool.WriteObject(ctx, content); err != nil {
		return err
	}
	a.runLocked(func() {
		a.releaseData(object)
		a.status.SpooledObjects++
	})
	return nil
}

// removeFromSpool is the last step before object leaves the queue.
func (a *Archive) removeFromSpool(ctx context.Context, object *queuedObject) error {
	object.spoolMutex.Lock()
	defer object.spoolMutex.Unlock()
	if object.mayBeSpooled {
		if err := a.config.Spool.RemoveAll(ctx, object.Path); err != nil {
			return fmt.Errorf("remove from the spool: %w", err)
		}
	}
	object.isDone = true
	return nil
}

func (a *Archive) removeEmptyClasses(ctx context.Context) error {
	ids, err := a.listSpooledClasses(ctx)
	for _, id := range ids {
		var isEmpty bool
		a.runLocked(func() { isEmpty = a.classQueues[id] == nil })
		if isEmpty {
			err = errors.Join(err, a.config.Spool.RemoveAll(ctx, recording.GetClassDirectory(id)))
		}
	}
	return err
}

// readQueuedObject returns an error that wraps fs.ErrNotExist if object has meanwhile left the queue.
func (a *Archive) readQueuedObject(ctx context.Context, object *queuedObject) (content recording.Object, err error) {
	var isInMemory, isQueued bool
	a.runLocked(func() {
		content, isInMemory, isQueued = object.Object, a.unspooled[object], a.queued[object.Path] == object
	})
	if !isQueued {
		return content, errLeftQueue
	}
	if isInMemory {
		return content, nil
	}
	if content, err = a.config.Spool.ReadObject(ctx, object.Path); err == nil {
		_, err = content.VerifyContent()
	}
	if err != nil {
		err = fmt.Errorf("read %s: %w", path.Join(SpoolDirectory, object.Path), err)
	}
	return content, err
}
