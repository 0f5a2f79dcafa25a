package replay

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"zuhra.academy/classroom/internal/api"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/recording"
)

// maxLostRevisionCount bounds the search for the captions that were set after a restored backup was taken.
const maxLostRevisionCount = 256

// HasCaptions is false also if the captions that a restored record names were removed after the backup.
func (l *Library) HasCaptions(ctx context.Context, record *floordirectory.ClassRecord) bool {
	if record.Recording.CaptionsPath == "" {
		return false
	}
	_, err := l.ReadFile(ctx, record, api.FileCaptions)
	return !errors.Is(err, ErrNoFile)
}

// buildCaptions returns the committed captions or, if every recorder has removed those, the newest that have replaced them.
func (b *fileBuilder) buildCaptions(ctx context.Context) (File, error) {
	key, err := recording.ParsePath(b.record.Recording.CaptionsPath)
	if err != nil {
		// The path is empty.
		return File{}, ErrNoFile
	}
	selection := recording.Selection{Numbers: []uint32{key.Number}, Tracks: []recording.Track{recording.TrackCaptions}}
	objects, isComplete, err := b.recorders.readObjects(ctx, b.record.Route.ID, selection)
	for _, object := range objects {
		if object.Path == b.record.Recording.CaptionsPath {
			return newCaptionsFile(object), nil
		}
	}
	if !isComplete {
		return File{}, cmp.Or(err, ErrUnavailable)
	}
	// In the recordings' format 1, all captions have the number 0, so a successor can have that number too.
	if key.Number != 0 {
		selection.Numbers = nil
	}
	for offset := range uint32(maxLostRevisionCount) {
		selection.Numbers = append(selection.Numbers, key.Number+1+offset)
	}
	objects, isComplete, err = b.recorders.readObjects(ctx, b.record.Route.ID, selection)
	switch {
	case !isComplete:
		return File{}, cmp.Or(err, ErrUnavailable)
	case len(objects) == 0:
		return File{}, ErrNoFile
	}
	return newCaptionsFile(slices.MaxFunc(objects, func(first, second recording.Object) int {
		// The recorders have selected both by their keys.
		firstKey, _ := recording.ParsePath(first.Path)
		secondKey, _ := recording.ParsePath(second.Path)
		return cmp.Or(cmp.Compare(firstKey.Number, secondKey.Number), cmp.Compare(first.Path, second.Path))
	})), nil
}

func newCaptionsFile(object recording.Object) File {
	return newGzipFile("text/vtt; charset=utf-8", object.Data)
}
