package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/recording"
)

// No read removes an object. A damaged one stays in the store and leaves the index, so that a peer's copy overwrites it.

// maxRecheckCount damaged objects are read again in each round of maintenance.
const maxRecheckCount = 8

// damageError accompanies a result that is whole except for the objects at paths.
type damageError struct{ paths []string }

func (e *damageError) Error() string { return "damaged objects: " + strings.Join(e.paths, ", ") }

// newDamageError returns nil if paths is empty.
func newDamageError(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	return &damageError{paths}
}

// splitDamage returns the paths of a damageError, or any other error as it is. It does not unwrap err, which could join others.
func splitDamage(err error) (damagedPaths []string, otherErr error) {
	if damage, isDamage := err.(*damageError); isDamage { //nolint:errorlint // See above.
		return damage.paths, nil
	}
	return nil, err
}

// readVerifiedObject returns a damageError if the object has a wrong hash, or if a local disk cannot read it.
func (a *Archive) readVerifiedObject(ctx context.Context, objectPath string) (recording.Object, error) {
	id, err := getGroupID(objectPath)
	if err != nil {
		return recording.Object{}, err
	}
	object, err := a.config.Store.ReadObject(ctx, objectPath)
	switch {
	case err == nil:
		_, err = object.VerifyContent()
	case errors.Is(err, fs.ErrNotExist):
		a.setDamage(id, objectPath, nil)
		a.recordRemoval(id)
		return recording.Object{}, fmt.Errorf("read %s: %w", objectPath, err)
	case a.config.IsShared || ctx.Err() != nil:
		return recording.Object{}, fmt.Errorf("read %s: %w", objectPath, err)
	}
	if a.setDamage(id, objectPath, err); err != nil {
		return recording.Object{}, newDamageError([]string{objectPath})
	}
	return object, nil
}

// setDamage records the cause of an object's damage, or with nil that it has none.
func (a *Archive) setDamage(id groupID, objectPath string, cause error) {
	var isChanged bool
	a.runLocked(func() {
		switch isChanged = (a.damaged[objectPath] == nil) != (cause == nil); {
		case cause == nil:
			delete(a.damaged, objectPath)
		case isChanged:
			a.damaged[objectPath] = cause
			a.status.DamagedObjects++
		}
	})
	if isChanged {
		a.recordRemoval(id)
	}
}

func (a *Archive) isDamaged(objectPath string) (isDamaged bool) {
	a.runLocked(func() { isDamaged = a.damaged[objectPath] != nil })
	return isDamaged
}

// recheckDamagedObjects notices damage that was transient, and files that an operator has replaced or removed.
func (a *Archive) recheckDamagedObjects(ctx context.Context) error {
	var paths []string
	// The order of maps is random, so every object gets its turn.
	a.runLocked(func() { paths = slices.Collect(maps.Keys(a.damaged)) })
	return a.verifyObjects(ctx, paths[:min(len(paths), maxRecheckCount)])
}

// verifyObjects returns only the errors that leave the state of an object unknown.
func (a *Archive) verifyObjects(ctx context.Context, paths []string) (err error) {
	for _, objectPath := range paths {
		_, readErr := a.readVerifiedObject(ctx, objectPath)
		if _, readErr = splitDamage(readErr); !errors.Is(readErr, fs.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
	}
	return err
}
