package archive

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/recording"
)

// SetRecordingSettings has the objects removed that settings erase, now and whenever the class gets further objects.
func (a *Archive) SetRecordingSettings(id class.ID, settings floordirectory.RecordingSettings) {
	a.runLocked(func() {
		if !settings.IsDeleted && len(settings.ErasedUsers)+len(settings.HiddenUsers) == 0 {
			delete(a.erasures, id)
		} else if a.erasures[id].Revision != settings.Revision {
			a.erasures[id], a.uncheckedErasures[id] = settings, true
		}
	})
}

// newErasureFilter returns a function that reports whether the settings of a class erase the object at a key. Views stay after a
// deletion of the recording, because they belong to the attendance.
func (a *Archive) newErasureFilter(ctx context.Context, id class.ID) (isErased func(recording.Key) bool, err error) {
	var settings floordirectory.RecordingSettings
	a.runLocked(func() { settings = a.erasures[id] })
	var summaries recording.Summaries
	if len(settings.ErasedUsers)+len(settings.HiddenUsers) > 0 && !settings.IsDeleted {
		_, summaries, err = a.readClassCatalog(ctx, id, false)
	}
	return func(key recording.Key) bool {
		user, _ := summaries.FindSpeaker(key)
		return settings.IsDeleted && key.Track != recording.TrackViews || slices.Contains(settings.ErasedUsers, user) ||
			recording.IsRedactedSpeaker(user, settings.HiddenUsers)
	}, err
}

// enforceErasures runs until ctx is canceled. It has its own goroutine, because one class can take seconds.
func (a *Archive) enforceErasures(ctx context.Context) {
	redactedCounts := map[class.ID]int{}
	for ticks := time.Tick(a.config.Interval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		var ids []class.ID
		a.runLocked(func() { ids, a.uncheckedErasures = slices.Collect(maps.Keys(a.uncheckedErasures)), map[class.ID]bool{} })
		for _, id := range ids {
			if err := errors.Join(a.removeErasedObjects(ctx, id), a.redactClass(ctx, id, redactedCounts)); err != nil && ctx.Err() == nil {
				a.config.Logger.Warn("erasure in a recording failed, and will be repeated", "class", id, "error", err)
				a.runLocked(func() { a.uncheckedErasures[id] = true })
			}
		}
	}
}

func (a *Archive) removeErasedObjects(ctx context.Context, id class.ID) error {
	isErased, filterErr := a.newErasureFilter(ctx, id)
	directories, listErr := a.config.Store.ListDirectory(ctx, recording.GetClassDirectory(id))
	_, err := mapConcurrently(directories, func(directory string) (struct{}, error) {
		paths, err := a.config.Store.ListDirectory(ctx, directory)
		for _, objectPath := range selectPaths(paths, isErased) {
			err = errors.Join(err, a.config.Store.RemoveAll(ctx, objectPath))
			a.recordRemoval(groupID{id, directory})
		}
		return struct{}{}, err
	})
	return errors.Join(filterErr, listErr, err)
}

// recordRemoval outdates the index and the catalog of a group that has lost an object.
func (a *Archive) recordRemoval(id groupID) {
	a.catalog.Invalidate(id.directory)
	if !a.config.IsShared {
		a.runLocked(func() { a.changedGroups[id] = true })
	}
}
