package replay

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/wire"
)

const binaryType, jsonType = "application/octet-stream", "application/json"

// ErrNoFile reports a name that the recording does not have.
var ErrNoFile = errors.New("the recording has no such file")

// File is one resource of a replay.
type File struct {
	ContentType string
	IsGzip      bool
	Data        []byte
}

// compressors holds values of *gzip.Writer, each of which takes about 1 MB.
var compressors = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

func newGzipFile(contentType string, data []byte) File {
	var compressed bytes.Buffer
	writer := compressors.Get().(*gzip.Writer)
	defer compressors.Put(writer)
	writer.Reset(&compressed)
	// A bytes.Buffer does not fail.
	_, _ = writer.Write(data)
	_ = writer.Close()
	return File{ContentType: contentType, IsGzip: true, Data: bytes.Clone(compressed.Bytes())}
}

// fileBuilder derives the files of one recording.
type fileBuilder struct {
	recorders *Recorders
	record    *floordirectory.ClassRecord
	*index
}

func (b *fileBuilder) buildFile(ctx context.Context, name string) (File, error) {
	var epoch link.LogEpoch
	var number uint32
	var kind string
	_, err := fmt.Sscanf(name, "%d-%d-%s", &epoch, &number, &kind)
	switch layer, isVideo := recording.Track(kind).GetLayer(); {
	case name == api.FileStrokes:
		return b.buildStrokes(ctx)
	case name == api.FileCaptions:
		return b.buildCaptions(ctx)
	case err != nil || name != api.GetRecordingFileName(epoch, number, kind):
	case kind == api.FileSlide:
		return b.buildSlide(ctx, epoch, class.SlideID(number))
	case !b.isComplete && b.canLackContent(epoch, number):
		return File{}, ErrUnavailable
	case !b.timeline.HasSegment(epoch, number):
	case kind == api.FileMain:
		return b.buildMain(ctx, epoch, number)
	case kind == api.FileState:
		state, _, err := b.readEvents(ctx, epoch, number)
		return newGzipFile(jsonType, state), err
	case isVideo:
		return b.buildVideo(ctx, epoch, number, layer)
	}
	return File{}, ErrNoFile
}

// canLackContent reports whether a recorder that is missing from the index can have more of a segment.
func (b *fileBuilder) canLackContent(epoch link.LogEpoch, number uint32) bool {
	if !b.timeline.HasSegment(epoch, number) {
		return true
	}
	start, length := b.timeline.GetPosition(epoch, recording.GetSegmentStart(number)), recording.SegmentDuration.Seconds()
	return slices.ContainsFunc(b.timeline.Gaps, func(gap api.RecordingGap) bool {
		return isRecorderGap(gap) && gap.StartSeconds <= start+length && gap.EndSeconds >= start
	})
}

// readPart fails unless every recorder has answered, or the others have all that the index lists.
// It omits what is erased, which a recorder may still have, and after an erasure also the voices whose speaker is unknown.
func (b *fileBuilder) readPart(
	ctx context.Context, epoch link.LogEpoch, numbers []uint32, tracks ...recording.Track,
) (*recording.Part, error) {
	selection := recording.Selection{LogEpoch: epoch, Numbers: numbers, Tracks: tracks}
	objects, isComplete, err := b.recorders.readObjects(ctx, b.record.Route.ID, selection)
	if err != nil {
		return nil, err
	} else if !isComplete && !b.summaries.HasListedObjects(&selection, objects) {
		return nil, ErrUnavailable
	}
	erased := recording.SelectForEpoch(b.record.Recording.ErasedUsers, epoch)
	hidden := recording.SelectForEpoch(b.record.Recording.HiddenUsers, epoch)
	for index := range objects {
		objects[index], err = recording.RedactObject(objects[index], hidden)
		if err != nil {
			return nil, err
		}
	}
	parts, err := recording.MergeObjects(slices.DeleteFunc(objects, func(object recording.Object) bool {
		// MergeObjects reports an invalid path.
		key, _ := recording.ParsePath(object.Path)
		user, isVoice := b.summaries.FindSpeaker(key)
		return isVoice && len(erased) > 0 &&
			(user == "" || recording.ListsUser(key.Class, erased, user) || recording.IsRedactedSpeaker(key.Class, user, hidden))
	}))
	return append(parts, &recording.Part{})[0], err
}

func (b *fileBuilder) buildMain(ctx context.Context, epoch link.LogEpoch, number uint32) (File, error) {
	events, eventsErr := []byte("[]"), error(nil)
	var reads sync.WaitGroup
	if b.summaries[epoch].Segments[number].Flags&recording.HasEvents != 0 {
		reads.Go(func() { _, events, eventsErr = b.readEvents(ctx, epoch, number) })
	}
	var frames []wire.Frame
	var err error
	for _, source := range append(slices.Clip(b.audioSources[segmentKey{epoch, number}]), epoch) {
		if err == nil {
			frames, err = b.appendAudio(ctx, frames, source, number)
		}
	}
	reads.Wait()
	if err = errors.Join(err, eventsErr); err != nil {
		return File{}, err
	}
	return newGzipFile(binaryType, append(codec.AppendBytes(nil, events), recording.EncodeFrames(frames)...)), nil
}

func (b *fileBuilder) appendAudio(ctx context.Context, frames []wire.Frame, epoch link.LogEpoch, number uint32) ([]wire.Frame, error) {
	part, err := b.readPart(ctx, epoch, []uint32{number}, recording.TrackAudio, recording.TrackVoices)
	if err != nil {
		return nil, err
	}
	// Players need the frames of a slot in the order of time, which is that of its grants. The teacher's track has the grant 0.
	for _, track := range slices.SortedFunc(maps.Keys(part.Frames), func(a, b recording.Track) int {
		grantA, _ := a.GetGrant()
		grantB, _ := b.GetGrant()
		return cmp.Compare(grantA, grantB)
	}) {
		frames = append(frames, b.summaries[epoch].RemoveSilencedSpeech(part.Frames[track])...)
	}
	return frames, nil
}

// buildVideo takes the highest recorded layer up to maxLayer and the class's own limit, or else the lowest.
func (b *fileBuilder) buildVideo(ctx context.Context, epoch link.LogEpoch, number uint32, maxLayer int) (File, error) {
	if limit := int(b.record.Schedule.MaxLayerCount); limit > 0 {
		maxLayer = min(maxLayer, limit-1)
	}
	selected := -1
	for layer := range wire.LayerCount {
		if b.summaries[epoch].Segments[number].Flags&recording.GetLayerFlag(layer) != 0 && (selected < 0 || layer <= maxLayer) {
			selected = layer
		}
	}
	var frames []wire.Frame
	if track := recording.GetLayerTrack(selected); selected >= 0 {
		part, err := b.readPart(ctx, epoch, []uint32{number}, track)
		if err != nil {
			return File{}, err
		}
		frames = joinPictures(part.Frames[track])
	}
	return File{ContentType: binaryType, Data: recording.EncodeFrames(frames)}, nil
}

// joinPictures returns whole pictures. It omits those that depend on a frame that is missing between two of frames.
func joinPictures(frames []wire.Frame) (pictures []wire.Frame) {
	var joiner participant.PictureJoiner
	var first *wire.Frame
	var isDecodable map[uint32]bool
	for index := range frames {
		frame := &frames[index]
		if first == nil || first.Stream != frame.Stream {
			first, isDecodable = frame, map[uint32]bool{}
		}
		if reference := frame.Sequence - uint32(frame.ReferenceDistance); frame.IsKeyframe() || reference < first.Sequence ||
			isDecodable[reference] {
			isDecodable[frame.Sequence] = true
			if picture := joiner.JoinFrame(frame); picture != nil && len(picture.Payload) > 0 {
				pictures = append(pictures, *picture)
			}
		}
	}
	return pictures
}

func (b *fileBuilder) buildSlide(ctx context.Context, epoch link.LogEpoch, id class.SlideID) (File, error) {
	part, err := b.readPart(ctx, epoch, []uint32{uint32(id)}, recording.TrackSlides)
	if err != nil {
		return File{}, err
	} else if part.Slides[id] == nil {
		if summary := b.summaries[epoch]; !b.isComplete || summary != nil && summary.SlideSizes[id] > 0 {
			return File{}, ErrUnavailable
		}
		return File{}, ErrNoFile
	}
	return File{ContentType: http.DetectContentType(part.Slides[id]), Data: part.Slides[id]}, nil
}

func (b *fileBuilder) buildStrokes(ctx context.Context) (File, error) {
	merged, readErr := b.recorders.readSummaries(ctx, b.record.Route.ID, recording.QueryStrokes)
	if !merged.isComplete && (b.canLackObjects() || !merged.summaries.HasObjectsOf(b.summaries)) {
		return File{}, cmp.Or(readErr, ErrUnavailable)
	}
	stamps := map[string]int64{}
	for epoch, summary := range merged.summaries {
		for key, stamp := range summary.StrokeTimes {
			stamps[fmt.Sprint(epoch, "/", key)] = int64(stamp)
		}
	}
	data, err := json.Marshal(stamps)
	return newGzipFile(jsonType, data), errors.Join(readErr, err)
}
