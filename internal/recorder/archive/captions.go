package archive

import (
	"context"
	"path"
	"slices"

	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/recording"
)

// captionsVersion is what the directory says about the captions of a class. The zero value replaces no object.
type captionsVersion struct {
	revision uint32
	path     string
}

// isReplaced reports whether no commit can select the object at objectPath any more. Its number is the revision that was to commit it.
func (v captionsVersion) isReplaced(objectPath string) bool {
	key, err := recording.ParsePath(objectPath)
	return err == nil && key.Track == recording.TrackCaptions && v.revision != 0 && key.Number <= v.revision && objectPath != v.path
}

// getCaptionsVersion spares the successors of committed captions that the store lacks. After a restore of floor control, gateways serve
// those instead.
func (a *Archive) getCaptionsVersion(ctx context.Context, id class.ID) (version captionsVersion, err error) {
	a.runLocked(func() { version = a.captions[id] })
	if key, parseErr := recording.ParsePath(version.path); parseErr == nil {
		var paths []string
		if paths, err = a.listWithQueue(ctx, path.Dir(version.path)); !slices.Contains(paths, version.path) {
			version.revision = key.Number
		}
	}
	return version, err
}

// setCaptionsVersion requires the mutex.
func (a *Archive) setCaptionsVersion(id class.ID, settings *floordirectory.RecordingSettings) {
	version := captionsVersion{settings.Revision, settings.CaptionsPath}
	if version == a.captions[id] {
		return
	}
	a.captions[id], a.uncheckedErasures[id] = version, true
}

// admitCaptions precedes a gateway's write at key. After a restore of floor control, its revision can be below the known one.
func (a *Archive) admitCaptions(key recording.Key) {
	if key.Track == recording.TrackCaptions {
		a.runLocked(func() { delete(a.captions, key.Class) })
	}
}
