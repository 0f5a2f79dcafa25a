package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/recording"
)

// maxRemovalCount classes are cleaned at once, so that a stalled one does not delay the others.
const maxRemovalCount = 16

// errObjectQueued repeats a removal that affects an object which is still to be written.
var errObjectQueued = errors.New("an object with erased data is still in the write queue")

// PendingRemoval describes a class whose store may still hold erased or deleted data. It is never modified.
type PendingRemoval struct {
	Since time.Time
	// Err is the result of the last attempt, or nil during the first.
	Err error
}

// SetRecordingSettings has the objects removed that settings erase, now and whenever the class gets further objects.
func (a *Archive) SetRecordingSettings(id class.ID, settings floordirectory.RecordingSettings) {
	a.runLocked(func() {
		a.setErasure(id, settings)
		a.setCaptionsVersion(id, &settings)
	})
}

// setErasure requires the mutex. It compares the content, because a restore of floor control reuses revisions.
func (a *Archive) setErasure(id class.ID, settings floordirectory.RecordingSettings) {
	if !settings.IsDeleted && len(settings.ErasedUsers)+len(settings.HiddenUsers) == 0 {
		delete(a.erasures, id)
		return
	}
	previous := a.erasures[id]
	a.erasures[id] = settings
	if previous.IsDeleted != settings.IsDeleted || !slices.Equal(previous.ErasedUsers, settings.ErasedUsers) ||
		!slices.Equal(previous.HiddenUsers, settings.HiddenUsers) {
		a.scheduleRemoval(id)
	}
}

// setClassState requires the mutex.
func (a *Archive) setClassState(id class.ID, isDeleted bool) {
	if isDeleted && !a.isDeleted[id] {
		a.scheduleRemoval(id)
	}
	a.isDeleted[id] = isDeleted
}

// scheduleRemoval requires the mutex. The class stays pending until an attempt succeeds that starts after this call.
func (a *Archive) scheduleRemoval(id class.ID) {
	removal := PendingRemoval{Since: time.Now()}
	if previous := a.removals[id]; previous != nil {
		removal = *previous
	}
	a.removals[id], a.uncheckedErasures[id] = &removal, true
	a.wakeRemovals()
}

func (a *Archive) wakeRemovals() { sendWake(a.removalWake) }

// ListPendingRemovals returns the classes whose erasure or deletion the store has not confirmed.
func (a *Archive) ListPendingRemovals() map[class.ID]PendingRemoval {
	pending := map[class.ID]PendingRemoval{}
	a.runLocked(func() {
		for id, removal := range a.removals {
			pending[id] = *removal
		}
	})
	return pending
}

// answerRemoval applies removal before the directory's next poll does, and reports whether the store has confirmed it.
func (a *Archive) answerRemoval(id class.ID, removal *recording.Removal) (isRemoved bool, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch known := a.erasures[id]; {
	case removal.IsClassDeleted:
		a.setClassState(id, true)
	case removal.Revision >= known.Revision:
		a.setErasure(id, floordirectory.RecordingSettings{
			Revision: removal.Revision, IsDeleted: removal.IsRecordingDeleted, ErasedUsers: removal.ErasedUsers,
			HiddenUsers: removal.HiddenUsers,
		})
	case !includesRemoval(&known, removal):
		// After a restore, the next poll replaces the known settings.
		return false, nil
	}
	pending := a.removals[id]
	if pending != nil && !errors.Is(pending.Err, errObjectQueued) {
		err = pending.Err
	}
	return pending == nil, err
}

func includesRemoval(settings *floordirectory.RecordingSettings, removal *recording.Removal) bool {
	includesAll := func(users, subset []class.UserID) bool {
		return !slices.ContainsFunc(subset, func(user class.UserID) bool { return !slices.Contains(users, user) })
	}
	return includesAll(settings.HiddenUsers, removal.HiddenUsers) &&
		(settings.IsDeleted || !removal.IsRecordingDeleted && includesAll(settings.ErasedUsers, removal.ErasedUsers))
}

// newErasureFilter returns a function that reports whether the settings of a class erase the object at a path. Views stay after a
// deletion of the recording, because they belong to the attendance.
func (a *Archive) newErasureFilter(ctx context.Context, id class.ID) (isErased func(objectPath string) bool, err error) {
	var settings floordirectory.RecordingSettings
	a.runLocked(func() { settings = a.erasures[id] })
	captions, captionsErr := a.getCaptionsVersion(ctx, id)
	var summaries recording.Summaries
	if len(settings.ErasedUsers)+len(settings.HiddenUsers) > 0 && !settings.IsDeleted {
		_, summaries, err = a.readClassCatalog(ctx, id, false)
	}
	return func(objectPath string) bool {
		key, err := recording.ParsePath(objectPath)
		if err != nil {
			return false
		}
		user, _ := summaries.FindSpeaker(key)
		return settings.IsDeleted && key.Track != recording.TrackViews ||
			recording.ListsUser(id, recording.SelectForEpoch(settings.ErasedUsers, key.LogEpoch), user) ||
			recording.IsRedactedSpeaker(id, user, recording.SelectForEpoch(settings.HiddenUsers, key.LogEpoch)) ||
			captions.isReplaced(objectPath)
	}, cmp.Or(captionsErr, err)
}

// enforceErasures runs until ctx is canceled. A class whose attempt has failed waits for the next tick.
func (a *Archive) enforceErasures(ctx context.Context) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	// The mutex guards both.
	isRunning, hasFailed := map[class.ID]bool{}, map[class.ID]bool{}
	for ticks := time.Tick(a.config.Interval); ; {
		select {
		case <-ticks:
			a.runLocked(func() { clear(hasFailed) })
		case <-a.removalWake:
		case <-ctx.Done():
			return
		}
		a.runLocked(func() {
			for id := range a.uncheckedErasures {
				if len(isRunning) == maxRemovalCount || isRunning[id] || hasFailed[id] {
					continue
				}
				delete(a.uncheckedErasures, id)
				isRunning[id] = true
				scheduled := a.removals[id]
				attempts.Go(func() {
					err := a.removeErasedData(ctx, id, scheduled != nil)
					if err != nil && ctx.Err() == nil {
						a.config.Logger.Warn("erasure in a recording failed, and will be repeated", "class", id, "error", err)
					}
					a.runLocked(func() {
						delete(isRunning, id)
						hasFailed[id] = err != nil
						a.finishRemoval(id, scheduled, err)
					})
				})
			}
		})
	}
}

// finishRemoval requires the mutex. scheduled is the element of a.removals at the start of the attempt.
func (a *Archive) finishRemoval(id class.ID, scheduled *PendingRemoval, err error) {
	if err != nil {
		a.scheduleRemoval(id)
		a.removals[id] = &PendingRemoval{Since: a.removals[id].Since, Err: err}
	} else if a.removals[id] == scheduled {
		delete(a.removals, id)
	}
	if scheduled != nil {
		a.wakeRemovals()
	}
}

// removeErasedData is one attempt. After a mere write, needsRedaction is unset, because queueObject has redacted that object.
func (a *Archive) removeErasedData(ctx context.Context, id class.ID, needsRedaction bool) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	var err error
	if isDeleted, _ := a.getClassState(id); isDeleted {
		err = a.removeClass(ctx, id)
	} else if err = a.removeErasedObjects(ctx, id); needsRedaction {
		err = errors.Join(err, a.redactClass(ctx, id), a.checkNoUnmovedCopy(ctx, id))
	}
	if versionsErr := a.config.Store.RemoveOldVersions(ctx, recording.GetClassDirectory(id)); versionsErr != nil {
		err = errors.Join(err, fmt.Errorf("remove old object versions: %w", versionsErr))
	}
	return err
}

func (a *Archive) removeClass(ctx context.Context, id class.ID) (err error) {
	a.runLocked(func() {
		if a.classQueues[id] != nil {
			err = errObjectQueued
		}
	})
	removeErr := a.config.Store.RemoveAll(ctx, recording.GetClassDirectory(id))
	if a.config.EarlierStore != nil {
		removeErr = errors.Join(removeErr, a.config.EarlierStore.RemoveAll(ctx, recording.GetClassDirectory(id)))
	}
	if removeErr != nil {
		return removeErr
	}
	return err
}

func (a *Archive) removeErasedObjects(ctx context.Context, id class.ID) error {
	isErased, filterErr := a.newErasureFilter(ctx, id)
	directories, listErr := a.listWithQueue(ctx, recording.GetClassDirectory(id))
	_, err := mapConcurrently(directories, func(directory string) (struct{}, error) {
		paths, err := a.listWithQueue(ctx, directory)
		for _, objectPath := range slices.DeleteFunc(paths, func(objectPath string) bool { return !isErased(objectPath) }) {
			if a.isQueued(objectPath) {
				err = cmp.Or(err, errObjectQueued)
				continue
			}
			err = cmp.Or(err, a.config.Store.RemoveAll(ctx, objectPath))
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
