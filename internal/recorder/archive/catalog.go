package archive

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/recording"
)

const (
	// maxCatalogLength groups are about 290 hours of classes.
	maxCatalogLength = 1 << 15
	// catalogLifetime bounds the time for which an archive overlooks what another recorder has added to a shared store.
	catalogLifetime = 10 * time.Minute
	// readerCount calls of one mapConcurrently overlap, because each waits for a disk or an object store.
	readerCount = 8
)

// catalogEntry describes one group, including its queued objects. It is never modified.
type catalogEntry struct {
	paths     []string
	summaries recording.Summaries
}

func newCatalog() *otter.Cache[string, *catalogEntry] {
	return otter.Must(&otter.Options[string, *catalogEntry]{
		MaximumSize: maxCatalogLength, ExpiryCalculator: otter.ExpiryWriting[string, *catalogEntry](catalogLifetime),
	})
}

// mapConcurrently returns the result of convert for each of inputs, or the first error.
func mapConcurrently[Output any](inputs []string, convert func(string) (Output, error)) ([]Output, error) {
	var calls errgroup.Group
	calls.SetLimit(readerCount)
	outputs := make([]Output, len(inputs))
	for index, input := range inputs {
		calls.Go(func() (err error) {
			outputs[index], err = convert(input)
			return err
		})
	}
	return outputs, calls.Wait()
}

// listWithQueue lists the directory of a class or a group as it will be when the queue is empty.
func (a *Archive) listWithQueue(ctx context.Context, directory string) (paths []string, err error) {
	// The queue comes first, because objects move from it to the store.
	a.runLocked(func() {
		for objectPath := range a.queued {
			if group := path.Dir(objectPath); group == directory {
				paths = append(paths, objectPath)
			} else if path.Dir(group) == directory {
				paths = append(paths, group)
			}
		}
	})
	stored, err := a.config.Store.ListDirectory(ctx, directory)
	return slices.Compact(slices.Sorted(slices.Values(append(paths, stored...)))), err
}

// readObjects omits the objects that are missing or damaged.
func (a *Archive) readObjects(ctx context.Context, paths []string) ([]recording.Object, error) {
	objects, err := mapConcurrently(paths, func(objectPath string) (object recording.Object, err error) {
		a.runLocked(func() {
			if queued := a.queued[objectPath]; queued != nil {
				object = queued.Object
			}
		})
		if object.Path == "" {
			object, err = a.readVerifiedObject(ctx, objectPath)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return recording.Object{}, nil
		}
		return object, err
	})
	return slices.DeleteFunc(objects, func(object recording.Object) bool { return object.Path == "" }), err
}

func selectPaths(paths []string, isSelected func(recording.Key) bool) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(objectPath string) bool {
		key, err := recording.ParsePath(objectPath)
		return err != nil || !isSelected(key)
	})
}

func (a *Archive) summarizeObjects(ctx context.Context, paths []string) (recording.Summaries, error) {
	objects, readErr := a.readObjects(ctx, paths)
	parts, err := recording.MergeObjects(objects)
	summaries := recording.Summaries{}
	for _, part := range parts {
		summaries[part.LogEpoch] = part.BuildSummary()
	}
	return summaries, errors.Join(readErr, err)
}

// loadCatalogEntry reads no video but the lowest layer of a shared screen, because video is most of a recording.
func (a *Archive) loadCatalogEntry(ctx context.Context, directory string) (*catalogEntry, error) {
	paths, err := a.listWithQueue(ctx, directory)
	if err != nil {
		return nil, err
	}
	var summaries recording.Summaries
	isRead := func(key recording.Key) bool {
		if layer, isVideo := key.Track.GetLayer(); isVideo {
			known := summaries[key.LogEpoch]
			return layer == 0 && known != nil && known.Segments[key.Number].Flags&recording.HasScreen != 0
		}
		return key.Track != recording.TrackViews && key.Track != recording.TrackCaptions
	}
	withoutScreen := selectPaths(paths, isRead)
	summaries, err = a.summarizeObjects(ctx, withoutScreen)
	if withScreen := selectPaths(paths, isRead); err == nil && len(withScreen) > len(withoutScreen) {
		summaries, err = a.summarizeObjects(ctx, withScreen)
	}
	for _, objectPath := range paths {
		key, _ := recording.ParsePath(objectPath)
		if layer, isVideo := key.Track.GetLayer(); isVideo {
			summaries.GetOrCreateSummary(key.LogEpoch).AddToSegment(key.Number, recording.GetLayerFlag(layer), 0)
		}
	}
	summaries.AddObjects(paths)
	return &catalogEntry{paths, summaries}, err
}

// readCatalog returns the paths and the summaries of the groups in directories.
func (a *Archive) readCatalog(ctx context.Context, directories []string) (paths []string, summaries []recording.Summaries, err error) {
	entries, err := mapConcurrently(directories, func(directory string) (*catalogEntry, error) {
		return a.catalog.Get(ctx, directory, otter.LoaderFunc[string, *catalogEntry](a.loadCatalogEntry))
	})
	if err != nil {
		return nil, nil, err
	}
	for _, entry := range entries {
		paths, summaries = append(paths, entry.paths...), append(summaries, entry.summaries)
	}
	return paths, summaries, nil
}

func (a *Archive) readClassCatalog(ctx context.Context, id class.ID, hasStrokes bool) ([]string, recording.Summaries, error) {
	directories, listErr := a.listWithQueue(ctx, recording.GetClassDirectory(id))
	paths, summaries, err := a.readCatalog(ctx, directories)
	return paths, recording.MergeSummaries(summaries, hasStrokes), errors.Join(listErr, err)
}
