package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
)

// A class's objects of views are merged once it has more than maxViewsCount, and at most maxMergedCount of them at a time.
const maxViewsCount, maxMergedCount = 32, 256

// maintainViews runs until ctx is canceled. It bounds the objects that a recording.QueryViews reads from a shared store. In
// directories, which are fast to read, the peers would keep restoring each other's merged objects.
func (a *Archive) maintainViews(ctx context.Context) {
	for ticks := time.Tick(a.config.Interval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		var ids []class.ID
		a.runLocked(func() { ids, a.changedViews = slices.Collect(maps.Keys(a.changedViews)), map[class.ID]bool{} })
		var err error
		startedAt := time.Now()
		for _, id := range ids {
			isFinished, classErr := a.mergeViews(ctx, id)
			if !isFinished {
				a.runLocked(func() { a.changedViews[id] = true })
			}
			// Another recorder has merged them in a shared store.
			if !errors.Is(classErr, fs.ErrNotExist) {
				err = cmp.Or(err, classErr)
			}
		}
		a.reportTaskResult("merge of views", startedAt, err)
	}
}

// mergeViews writes the union of some objects before it removes them.
func (a *Archive) mergeViews(ctx context.Context, id class.ID) (isFinished bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	group := groupID{id, recording.GetGroupDirectory(id, 0)}
	paths, err := a.config.Store.ListDirectory(ctx, group.directory)
	paths = slices.DeleteFunc(selectPaths(paths, func(key recording.Key) bool { return key.Track == recording.TrackViews }), a.isDamaged)
	if err != nil || len(paths) <= maxViewsCount {
		return err == nil, err
	}
	paths = paths[:min(len(paths), maxMergedCount)]
	originals, readErr := a.readObjects(ctx, paths)
	views, err := recording.MergeViews(originals)
	if err = cmp.Or(readErr, err); err != nil {
		return false, err
	}
	// Views have only strings and integers.
	data, _ := json.Marshal(views)
	mergedPath, err := a.writeDurably(ctx, recording.NewObject(recording.Key{Class: id, Track: recording.TrackViews}, data))
	if err != nil {
		return errors.Is(err, errClassDeleted), err
	}
	defer a.recordRemoval(group)
	_, err = mapConcurrently(slices.DeleteFunc(paths, func(objectPath string) bool { return objectPath == mergedPath }),
		func(objectPath string) (struct{}, error) {
			return struct{}{}, a.config.Store.RemoveAll(ctx, objectPath)
		})
	return false, err
}
