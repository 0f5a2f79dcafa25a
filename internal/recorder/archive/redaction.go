package archive

import (
	"context"
	"errors"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
)

// errObjectQueued repeats a redaction whose original object is still to be written.
var errObjectQueued = errors.New("an object that names an erased student is still in the write queue")

func (a *Archive) getHiddenUsers(id class.ID) (users []class.UserID) {
	a.runLocked(func() { users = a.erasures[id].HiddenUsers })
	return users
}

// redactClass replaces the objects that name a hidden user. redactedCounts holds the number of hidden users for which it has done so in
// each class. That needs no repetition, because AddObject redacts later objects.
func (a *Archive) redactClass(ctx context.Context, id class.ID, redactedCounts map[class.ID]int) error {
	users := a.getHiddenUsers(id)
	if len(users) == redactedCounts[id] {
		return nil
	}
	directories, listErr := a.listWithQueue(ctx, recording.GetClassDirectory(id))
	_, err := mapConcurrently(directories, func(directory string) (struct{}, error) {
		return struct{}{}, a.redactGroup(ctx, groupID{id, directory}, users)
	})
	if err = errors.Join(listErr, err); err == nil {
		redactedCounts[id] = len(users)
	}
	return err
}

func (a *Archive) redactGroup(ctx context.Context, id groupID, users []class.UserID) error {
	// In a shared store, another recorder may have replaced the objects already.
	defer a.recordRemoval(id)
	paths, listErr := a.listWithQueue(ctx, id.directory)
	originals, readErr := a.readObjects(ctx, selectPaths(paths, func(key recording.Key) bool {
		return key.Track == recording.TrackEvents || key.Track == recording.TrackViews
	}))
	failures := []error{listErr, readErr}
	for _, original := range originals {
		redacted, err := recording.RedactObject(original, users)
		if redacted.Path != original.Path && a.isQueued(original.Path) {
			failures = append(failures, errObjectQueued)
			continue
		}
		failures = append(failures, err, a.replaceObject(ctx, id.classID, original, redacted))
	}
	return errors.Join(failures...)
}
