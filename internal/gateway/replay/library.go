// Package replay derives what a player reads from the objects at the recorders: a manifest, and small files that a cache can hold.
// GET /v1/classes/NAME/recording returns the manifest, which lists the segments. These files are below it, at /files/FILE?id=ID:
//
//   - EPOCH-NUMBER-state is the state at the segment's start: a JSON array of pairs of a stamp and an event of the browser library.
//   - EPOCH-NUMBER-main has the length of such an array as a varint, the array with the segment's events, and the audio of all slots.
//   - EPOCH-NUMBER-video0 to video2 have whole pictures of that layer, or of the nearest recorded one.
//   - EPOCH-ID-slide is an image, and captions is WebVTT.
//   - strokes is a JSON object with the stamp of each stroke, by EPOCH/PAGE/ID.
package replay

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// ReadTimeout covers a recorder's first read of a long recording from an object store.
	ReadTimeout = 20 * time.Second
	// FileLifetime bounds the time for which a cached file or manifest lacks what a recorder has received late.
	FileLifetime = time.Minute
	// changingIndexLifetime applies while a recording grows, or a recorder is silent.
	changingIndexLifetime = 500 * time.Millisecond
	// stallTimeout is the time for which a request waits for a recorder that its file depends on. It holds no share of maxBuildCount.
	stallTimeout = 3 * time.Second
	// minCoverageGap exceeds the time from a class's start to a recorder's first heartbeat.
	minCoverageGap = 500 * time.Millisecond
	// settleDuration is the time after the end of a class in which recorders can still store its last segments.
	settleDuration = 10 * time.Second

	maxIndexCount, maxFileCacheSize = 1024, 256 << 20
	// maxBuildCount files are built at once, which keeps their objects within the mesh's queue.
	maxBuildCount = 32
)

// index is what a Library knows about a recording. It is never modified.
type index struct {
	mergedSummaries
	// hasSettled says that the class had been over for settleDuration, so that timeline lists every segment.
	hasSettled bool
	repairs    map[link.LogEpoch]*recording.StrokeRepair
	// audioSources is the result of moveRecoveredAudio.
	audioSources map[segmentKey][]link.LogEpoch
	timeline     api.RecordingTimeline
	lifetime     time.Duration
	// objectCounts has the number of objects up to each segment, by the start of its files' names. That of "" covers all.
	objectCounts map[string]int
}

func (i *index) countObjects() {
	i.objectCounts = map[string]int{}
	for _, epoch := range slices.Sorted(maps.Keys(i.summaries)) {
		for _, number := range slices.Sorted(maps.Keys(i.summaries[epoch].Objects)) {
			i.objectCounts[""] += len(i.summaries[epoch].Objects[number])
			i.objectCounts[api.GetRecordingFileName(epoch, number, "")] = i.objectCounts[""]
		}
	}
	for key, sources := range i.audioSources {
		name := api.GetRecordingFileName(key.epoch, key.number, "")
		sourceName := api.GetRecordingFileName(slices.Max(sources), key.number, "")
		i.objectCounts[name] = max(i.objectCounts[name], i.objectCounts[sourceName])
	}
}

// isRecorderGap reports whether gap can come from objects that a recorder lacks. A shorter gap in the audio lies within objects that it
// has, and mostly comes from the teacher's link.
func isRecorderGap(gap api.RecordingGap) bool {
	switch recording.Track(gap.Track) {
	case recording.TrackAudio:
		return gap.MissingSeconds >= recording.SegmentDuration.Seconds()
	case recording.TrackCoverage:
		return gap.MissingSeconds >= minCoverageGap.Seconds()
	default:
		return gap.Track == string(recording.TrackEvents) || gap.Track == string(recording.TrackSlides)
	}
}

// canLackObjects reports whether a recorder that is missing from the index can have what the others lack.
func (i *index) canLackObjects() bool {
	return !i.isComplete && slices.ContainsFunc(i.timeline.Gaps, isRecorderGap)
}

// canGrow reports whether a recorder that still captures the class can add what the index lacks.
func (i *index) canGrow() bool {
	return i.isCapturing && (!hasEndEvent(i.summaries) || slices.ContainsFunc(i.timeline.Gaps, isRecorderGap))
}

// endKey tells the ends of a class apart, which can run again after a rollback of the directory.
type endKey struct {
	classID     class.ID
	unixSeconds uint32
}

type fileKey struct {
	classID  class.ID
	revision uint32
	name     string
	// objectCount changes when a recorder adds an object that the file can depend on.
	objectCount int
}

// Library serves the recordings of a cluster. It is safe for concurrent use.
type Library struct {
	recorders *Recorders
	indexes   *otter.Cache[class.ID, *index]
	files     *otter.Cache[fileKey, File]
	repairs   *otter.Cache[repairKey, *recording.StrokeRepair]
	// endTimes has the local time at which this gateway first saw an end.
	endTimes *otter.Cache[endKey, time.Time]
	builds   *semaphore.Weighted
	views    viewBatches

	readFinalBoard ReadFinalBoard
}

// NewLibrary returns a Library with empty caches.
func NewLibrary(recorders *Recorders, readFinalBoard ReadFinalBoard) *Library {
	return &Library{
		recorders: recorders, builds: semaphore.NewWeighted(maxBuildCount), views: viewBatches{open: map[class.ID]*viewBatch{}},
		repairs: newRepairCache(), readFinalBoard: readFinalBoard,
		endTimes: otter.Must(&otter.Options[endKey, time.Time]{MaximumSize: maxIndexCount}),
		indexes: otter.Must(&otter.Options[class.ID, *index]{
			MaximumSize: maxIndexCount,
			ExpiryCalculator: otter.ExpiryWritingFunc(
				func(entry otter.Entry[class.ID, *index]) time.Duration { return entry.Value.lifetime },
			),
		}),
		files: otter.Must(&otter.Options[fileKey, File]{
			MaximumWeight: maxFileCacheSize, Weigher: func(_ fileKey, file File) uint32 { return uint32(len(file.Data)) + 256 },
			ExpiryCalculator: otter.ExpiryWriting[fileKey, File](FileLifetime),
		}),
	}
}

// Close ends the goroutines of the caches. Without it, only the garbage collector does.
func (l *Library) Close() {
	l.indexes.StopAllGoroutines()
	l.files.StopAllGoroutines()
	l.repairs.StopAllGoroutines()
	l.endTimes.StopAllGoroutines()
}

// loadShared returns the value of key in cache, and calls load if there is none. Concurrent callers share that call, so it ends only
// after timeout, and not with ctx.
func loadShared[Key comparable, Value any](
	ctx context.Context, cache *otter.Cache[Key, Value], key Key, timeout time.Duration, load func(context.Context) (Value, error),
) (Value, error) {
	value, err := cache.Get(ctx, key, otter.LoaderFunc[Key, Value](func(ctx context.Context, _ Key) (Value, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		defer cancel()
		return load(ctx)
	}))
	if errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, ErrUnavailable) {
		// The cache returns the error of ctx itself.
		err = errors.Join(ErrUnavailable, err)
	}
	return value, err
}

// getEndedDuration returns a time for which a class has certainly been over. It compares no wall clocks, which can differ by a minute.
func (l *Library) getEndedDuration(record *floordirectory.ClassRecord) time.Duration {
	if !record.Ended {
		return 0
	} else if record.IsRecordingSettled() {
		return settleDuration
	}
	seenAt, _ := l.endTimes.SetIfAbsent(endKey{record.Route.ID, record.EndUnixSeconds}, time.Now())
	return time.Since(seenAt)
}

// getClassEnd returns the class time of the end of record, or timeline.ClassOrigin if a rollback has lost its dates.
func getClassEnd(record *floordirectory.ClassRecord) timeline.ClassTime {
	if record.IsAdopted() {
		return timeline.ClassOrigin
	}
	return timeline.ClassOrigin.Add(max(replicated.SubtractSeconds(record.EndUnixSeconds, record.Route.StartUnixSeconds), 0))
}

func (l *Library) loadIndex(ctx context.Context, record *floordirectory.ClassRecord) (*index, error) {
	return loadShared(ctx, l.indexes, record.Route.ID, ReadTimeout, func(ctx context.Context) (*index, error) {
		// The age precedes the read, so that the summaries include what was stored until then.
		endedDuration := l.getEndedDuration(record)
		merged, err := l.recorders.readSummaries(ctx, record.Route.ID, recording.QuerySummaries)
		if err != nil {
			return nil, err
		}
		summaries := merged.summaries
		removeEmptyEpochs(summaries)
		var classEnd timeline.ClassTime
		if endedDuration >= settleDuration {
			classEnd = getClassEnd(record)
		}
		loaded := &index{mergedSummaries: merged, hasSettled: classEnd != 0, lifetime: changingIndexLifetime}
		loaded.audioSources = moveRecoveredAudio(summaries)
		loaded.repairs, err = l.loadRepairs(ctx, record, loaded, classEnd != 0)
		loaded.timeline = buildTimeline(summaries, loaded.repairs, classEnd)
		loaded.countObjects()
		if loaded.hasUnstoredObjects || loaded.canLackObjects() || loaded.canGrow() && !record.IsRecordingSettled() {
			loaded.timeline.IsFinal = false
		} else if loaded.timeline.IsFinal && loaded.isComplete && hasEndEvent(summaries) {
			loaded.lifetime = FileLifetime
		}
		return loaded, err
	})
}

// ReadTimeline returns what the recording of a class holds so far. The caller must not modify its slices.
func (l *Library) ReadTimeline(ctx context.Context, record *floordirectory.ClassRecord) (api.RecordingTimeline, error) {
	loaded, err := l.loadIndex(ctx, record)
	if err != nil {
		return api.RecordingTimeline{}, err
	}
	return loaded.timeline, nil
}

// IsCaptureFinished reports whether the recorders that answer have read all that floor control and the cores have of an ended class.
func (l *Library) IsCaptureFinished(ctx context.Context, record *floordirectory.ClassRecord) bool {
	loaded, err := l.loadIndex(ctx, record)
	return err == nil && !loaded.isCapturing && loaded.hasSettled
}

// HasSegments reports whether a recorder stores a segment of the class id. It returns an error if only a silent recorder can have one.
func (l *Library) HasSegments(ctx context.Context, id class.ID) (bool, error) {
	merged, err := l.recorders.readSummaries(ctx, id, recording.QuerySummaries)
	for _, summary := range merged.summaries {
		if len(summary.Segments) > 0 {
			return true, nil
		}
	}
	if !merged.isComplete {
		return false, cmp.Or(err, ErrUnavailable)
	}
	return false, nil
}

// ListEpochs returns the log epochs of the recording of the class id, also with the error that a recorder is silent.
func (l *Library) ListEpochs(ctx context.Context, id class.ID) ([]link.LogEpoch, error) {
	merged, err := l.recorders.readSummaries(ctx, id, recording.QuerySummaries)
	if !merged.isComplete {
		err = cmp.Or(err, ErrUnavailable)
	}
	return slices.Collect(maps.Keys(merged.summaries)), err
}

// HasSpeaker reports whether user has had a turn on the stage of a class.
func (l *Library) HasSpeaker(ctx context.Context, record *floordirectory.ClassRecord, user class.UserID) (bool, error) {
	merged, err := l.recorders.readSummaries(ctx, record.Route.ID, recording.QuerySummaries)
	for _, summary := range merged.summaries {
		if slices.Contains(slices.Collect(maps.Values(summary.Speakers)), user) {
			return true, nil
		}
	}
	if !merged.isComplete {
		return false, cmp.Or(err, ErrUnavailable)
	}
	return false, nil
}

// ReadFile returns a file of the recording of a class, or ErrNoFile.
func (l *Library) ReadFile(ctx context.Context, record *floordirectory.ClassRecord, name string) (File, error) {
	loaded, err := l.loadIndex(ctx, record)
	if err != nil {
		return File{}, err
	}
	key := fileKey{record.Route.ID, record.Recording.Revision, name, loaded.objectCounts[name[:strings.LastIndexByte(name, '-')+1]]}
	return loadShared(ctx, l.files, key, ReadTimeout, func(ctx context.Context) (File, error) {
		for deadline := time.Now().Add(stallTimeout); ; time.Sleep(changingIndexLifetime) {
			if file, err := l.buildFile(ctx, record, name); !errors.Is(err, ErrUnavailable) || time.Now().After(deadline) {
				return file, err
			}
		}
	})
}

func (l *Library) buildFile(ctx context.Context, record *floordirectory.ClassRecord, name string) (File, error) {
	loaded, err := l.loadIndex(ctx, record)
	if err != nil {
		return File{}, err
	}
	if l.builds.Acquire(ctx, 1) != nil {
		return File{}, ErrUnavailable
	}
	defer l.builds.Release(1)
	return (&fileBuilder{l.recorders, record, loaded}).buildFile(ctx, name)
}
