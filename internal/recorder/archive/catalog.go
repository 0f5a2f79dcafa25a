package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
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
	// damagedPaths are among paths, and summaries lack them.
	damagedPaths []string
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
		classDirectory, _, isGroup := strings.Cut(directory, "/")
		number, _ := strconv.ParseUint(classDirectory, 10, 32)
		if queue := a.classQueues[class.ID(number)]; queue != nil && isGroup {
			paths = slices.Collect(maps.Keys(queue.groups[directory]))
		} else if queue != nil {
			paths = slices.Collect(maps.Keys(queue.groups))
		}
	})
	stored, err := a.config.Store.ListDirectory(ctx, directory)
	return slices.Compact(slices.Sorted(slices.Values(append(paths, stored...)))), err
}

// readObjects returns the objects that it can read, and an error unless that is all of them. The error is a damageError only if every
// other object is damaged.
func (a *Archive) readObjects(ctx context.Context, paths []string) ([]recording.Object, error) {
	objects, err := mapConcurrently(paths, func(objectPath string) (recording.Object, error) {
		var queued *queuedObject
		if a.runLocked(func() { queued = a.queued[objectPath] }); queued != nil {
			if object, err := a.readQueuedObject(ctx, queued); err == nil {
				return object, nil
			} else if !errors.Is(err, fs.ErrNotExist) {
				return recording.Object{}, err
			}
		}
		object, err := a.readVerifiedObject(ctx, objectPath)
		_, err = splitDamage(err)
		return object, err
	})
	var omitted []string
	for index, object := range objects {
		if object.Path == "" {
			omitted = append(omitted, paths[index])
		}
	}
	return slices.DeleteFunc(objects, func(object recording.Object) bool { return object.Path == "" }), cmp.Or(err, newDamageError(omitted))
}

// repeatWhileListChanges repeats read while it misses an object of a list that a concurrent replacement has changed.
func repeatWhileListChanges(read func() (paths []string, err error)) error {
	for previous := []string(nil); ; {
		paths, err := read()
		if !errors.Is(err, fs.ErrNotExist) || slices.Equal(paths, previous) {
			return err
		}
		previous = paths
	}
}

func selectPaths(paths []string, isSelected func(recording.Key) bool) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(objectPath string) bool {
		key, err := recording.ParsePath(objectPath)
		return err != nil || !isSelected(key)
	})
}

// summarizeObjects adds the damaged objects to damagedPaths. The coverage of a segment with damaged frames is DamagedCoverage.
func (a *Archive) summarizeObjects(ctx context.Context, paths []string, damagedPaths *[]string) (recording.Summaries, error) {
	objects, readErr := a.readObjects(ctx, paths)
	found, readErr := splitDamage(readErr)
	*damagedPaths = slices.Compact(slices.Sorted(slices.Values(append(*damagedPaths, found...))))
	var withheld []recording.Object
	for _, damagedPath := range *damagedPaths {
		if damaged, _ := recording.ParsePath(damagedPath); damaged.Track.HasFrames() {
			damaged.Track = recording.TrackCoverage
			objects = slices.DeleteFunc(objects, func(object recording.Object) bool {
				key, _ := recording.ParsePath(object.Path)
				if key == damaged {
					withheld = append(withheld, object)
				}
				return key == damaged
			})
		}
	}
	parts, err := recording.MergeObjects(objects)
	summaries := recording.Summaries{}
	for _, part := range parts {
		summaries[part.LogEpoch] = part.BuildSummary()
	}
	withheldParts, withheldErr := recording.MergeObjects(withheld)
	for _, part := range withheldParts {
		summaries.GetOrCreateSummary(part.LogEpoch).DamagedCoverage = part.Coverage
	}
	return summaries, errors.Join(readErr, err, withheldErr)
}

func (a *Archive) loadCatalogEntry(ctx context.Context, directory string) (entry *catalogEntry, err error) {
	err = repeatWhileListChanges(func() ([]string, error) {
		paths, err := a.listWithQueue(ctx, directory)
		if err == nil {
			entry, err = a.buildCatalogEntry(ctx, paths)
		}
		return paths, err
	})
	return entry, err
}

// buildCatalogEntry reads no video but the lowest layer of a shared screen, because video is most of a recording.
func (a *Archive) buildCatalogEntry(ctx context.Context, paths []string) (_ *catalogEntry, err error) {
	var summaries recording.Summaries
	// A queued object replaces a damaged one.
	damagedPaths := slices.DeleteFunc(slices.Clone(paths), func(objectPath string) bool {
		return !a.isDamaged(objectPath) || a.isQueued(objectPath)
	})
	isRead := func(key recording.Key) bool {
		if layer, isVideo := key.Track.GetLayer(); isVideo {
			known := summaries[key.LogEpoch]
			return layer == 0 && known != nil && known.Segments[key.Number].Flags&recording.HasScreen != 0
		}
		return key.Track != recording.TrackViews && key.Track != recording.TrackCaptions
	}
	withoutScreen := selectPaths(paths, isRead)
	summaries, err = a.summarizeObjects(ctx, withoutScreen, &damagedPaths)
	if withScreen := selectPaths(paths, isRead); err == nil && len(withScreen) > len(withoutScreen) {
		summaries, err = a.summarizeObjects(ctx, withScreen, &damagedPaths)
	}
	intactPaths := slices.DeleteFunc(slices.Clone(paths), func(objectPath string) bool { return slices.Contains(damagedPaths, objectPath) })
	for _, objectPath := range intactPaths {
		key, _ := recording.ParsePath(objectPath)
		if layer, isVideo := key.Track.GetLayer(); isVideo {
			summaries.GetOrCreateSummary(key.LogEpoch).AddToSegment(key.Number, recording.GetLayerFlag(layer), 0)
		}
	}
	summaries.AddObjects(intactPaths)
	return &catalogEntry{paths, summaries, damagedPaths}, err
}

// readCatalog returns the paths and the summaries of the groups in directories, also with a damageError.
func (a *Archive) readCatalog(ctx context.Context, directories []string) (paths []string, summaries []recording.Summaries, err error) {
	entries, err := mapConcurrently(directories, func(directory string) (*catalogEntry, error) {
		return a.catalog.Get(ctx, directory, otter.LoaderFunc[string, *catalogEntry](a.loadCatalogEntry))
	})
	if err != nil {
		return nil, nil, err
	}
	var damagedPaths []string
	for _, entry := range entries {
		paths, summaries = append(paths, entry.paths...), append(summaries, entry.summaries)
		damagedPaths = append(damagedPaths, entry.damagedPaths...)
	}
	return paths, summaries, newDamageError(damagedPaths)
}

// readClassGroups is readCatalog for a whole class.
func (a *Archive) readClassGroups(ctx context.Context, id class.ID, hasStrokes bool) ([]string, recording.Summaries, error) {
	directories, listErr := a.listWithQueue(ctx, recording.GetClassDirectory(id))
	paths, summaries, err := a.readCatalog(ctx, directories)
	return paths, recording.MergeSummaries(summaries, hasStrokes), cmp.Or(listErr, err)
}

// readClassCatalog is for decisions about speech. It returns a damageError only for the events and mutes, on which those depend.
func (a *Archive) readClassCatalog(ctx context.Context, id class.ID, hasStrokes bool) ([]string, recording.Summaries, error) {
	paths, summaries, err := a.readClassGroups(ctx, id, hasStrokes)
	damagedPaths, err := splitDamage(err)
	return paths, summaries, cmp.Or(err, newDamageError(selectPaths(damagedPaths, func(key recording.Key) bool {
		return key.Track == recording.TrackEvents || key.Track == recording.TrackMutes
	})))
}
