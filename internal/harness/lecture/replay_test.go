package lecture

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/wire"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func generateLecture(duration time.Duration) []recording.Object {
	objects := requireValue(GenerateObjects(link.ClassRoute{ID: 1}, duration))
	slices.SortFunc(objects, func(a, b recording.Object) int { return strings.Compare(a.Path, b.Path) })
	return objects
}

func getFileName(position time.Duration, kind string) string {
	return api.GetRecordingFileName(0, FirstSegment+uint32(position/recording.SegmentDuration), kind)
}

func (c *Cluster) readTimeline(tb testing.TB) api.RecordingTimeline {
	return requireValue(c.Library.ReadTimeline(tb.Context(), &c.Record))
}

// splitObjects gives each object to both copies, to one, to one with a truncated duplicate, or as two overlapping halves.
func splitObjects(objects []recording.Object, random *rand.Rand) (copies [2][]recording.Object) {
	for _, object := range objects {
		key, pair := requireValue(recording.ParsePath(object.Path)), []recording.Object{object, object}
		switch _, isVideo := key.Track.GetLayer(); random.IntN(4) {
		case 0:
			pair = pair[:1]
		case 1:
			pair[1].Data = object.Data[:random.IntN(len(object.Data))]
		case 2:
			if isVideo || key.Track == recording.TrackAudio {
				frames := requireValue(recording.DecodeFrames(object.Data))
				index := random.IntN(len(frames))
				pair[0] = recording.NewObject(key, recording.EncodeFrames(frames[:index+1]))
				pair[1] = recording.NewObject(key, recording.EncodeFrames(frames[index:]))
			}
		}
		first := random.IntN(2)
		for index, placed := range pair {
			copies[first^index] = append(copies[first^index], placed)
		}
	}
	return copies
}

func TestIncompleteAndDamagedCopiesReplayLikeAWholeOne(t *testing.T) {
	const duration = 40 * time.Second
	objects := generateLecture(duration)
	whole := StartCluster(t, objects)
	expected := whole.readTimeline(t)
	names := append([]string{api.FileStrokes}, expected.Slides...)
	for position := time.Duration(0); position < duration; position += recording.SegmentDuration {
		names = append(names, getFileName(position, api.FileMain), getFileName(position, api.FileState), getFileName(position, "video2"))
	}
	if expected.DurationSeconds != duration.Seconds() || len(expected.Gaps) > 0 ||
		!slices.Equal(expected.Chapters, []api.Chapter{{Page: 1}, {StartSeconds: ScreenEnd.Seconds(), Quiz: QuizText}}) {
		t.Fatalf("timeline = %+v", expected)
	}
	for seed := range uint64(5) {
		copies := splitObjects(objects, rand.New(rand.NewPCG(seed, 0)))
		split := StartCluster(t, copies[:]...)
		actual := split.readTimeline(t)
		actual.DownloadSize = expected.DownloadSize
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("seed %d: timeline = %+v, expected %+v", seed, actual, expected)
		}
		for _, name := range names {
			if !bytes.Equal(requireValue(split.ReadFile(t.Context(), name)), requireValue(whole.ReadFile(t.Context(), name))) {
				t.Errorf("seed %d: file %s differs", seed, name)
			}
		}
	}
}

func TestEachStateEqualsThePreviousOneWithItsEvents(t *testing.T) {
	const duration = PageDuration + 30*time.Second
	c := StartCluster(t, generateLecture(duration))
	type page struct {
		Page    int
		Slide   any
		Strokes []any
	}
	applyEvents := func(shown page, encoded []byte) page {
		var pairs [][2]json.RawMessage
		requireValue(0, json.Unmarshal(encoded, &pairs))
		for _, pair := range pairs {
			var event struct {
				page
				Type   string
				Stroke any
			}
			if requireValue(0, json.Unmarshal(pair[1], &event)); event.Type == "board" {
				shown = event.page
			} else if event.Type == "draw" {
				shown.Strokes = append(shown.Strokes, event.Stroke)
			}
		}
		return shown
	}
	played := page{Strokes: []any{}}
	for position := time.Duration(0); position < duration; position += recording.SegmentDuration {
		sought := applyEvents(page{}, requireValue(c.ReadFile(t.Context(), getFileName(position, api.FileState))))
		if !reflect.DeepEqual(sought, played) {
			t.Fatalf("a seek to %s shows %d strokes on page %d, expected %d on %d", position, len(sought.Strokes), sought.Page,
				len(played.Strokes), played.Page)
		}
		reader := codec.NewReader(requireValue(c.ReadFile(t.Context(), getFileName(position, api.FileMain))))
		played = applyEvents(played, reader.ReadBytes(reader.Len()))
	}
	if played.Page != 1 || len(played.Strokes) != 299 {
		t.Errorf("the replay ends with %d strokes on page %d, expected 299 on 1", len(played.Strokes), played.Page)
	}
}

func TestTimelineSkipsAndMarksAnOutageAndJoinsLogEpochs(t *testing.T) {
	objects := slices.DeleteFunc(generateLecture(12*time.Second), func(object recording.Object) bool {
		return requireValue(recording.ParsePath(object.Path)).Number == FirstSegment+1
	})
	c := StartCluster(t, append(objects, requireValue(GenerateObjects(link.ClassRoute{ID: 1, LogEpoch: 3}, 4*time.Second))...))
	built := c.readTimeline(t)
	if built.DurationSeconds != 12 || len(built.Gaps) != 3 ||
		!slices.Equal(built.Chapters, []api.Chapter{{Page: 1}, {StartSeconds: 8, Page: 1}}) ||
		built.Gaps[0] != (api.RecordingGap{Track: "coverage", StartSeconds: 3, EndSeconds: 4, MissingSeconds: 4}) {
		t.Errorf("timeline = %+v", built)
	}
	for _, name := range []string{"0-6-main", "1-5-main", "0-05-main", "0-5-audio", "0-5-video3", "0-9-slide", api.FileCaptions, ""} {
		if _, err := c.ReadFile(t.Context(), name); !errors.Is(err, replay.ErrNoFile) {
			t.Errorf("file %q has error %v, expected ErrNoFile", name, err)
		}
	}
}

func TestMissingEndIsMarked(t *testing.T) {
	c := StartCluster(t, slices.DeleteFunc(generateLecture(12*time.Second), func(object recording.Object) bool {
		return requireValue(recording.ParsePath(object.Path)).Number > FirstSegment
	}))
	// The class was created 10 s before its first segment.
	c.Record.EndUnixSeconds = 22
	expected := []api.RecordingGap{{Track: "coverage", StartSeconds: 3, EndSeconds: 4, MissingSeconds: 8}}
	if gaps := c.readTimeline(t).Gaps; !slices.Equal(gaps, expected) {
		t.Errorf("gaps = %+v, expected %+v", gaps, expected)
	}
}

func (c *Cluster) readAudioFrames(t *testing.T, position time.Duration) []wire.Frame {
	data := requireValue(c.ReadFile(t.Context(), getFileName(position, api.FileMain)))
	reader := codec.NewReader(data)
	reader.ReadBytes(len(data))
	return requireValue(recording.DecodeFrames(data[len(data)-reader.Len():]))
}

func TestStoredSpeechFromAfterTheReleaseIsNotServed(t *testing.T) {
	objects := generateLecture(ScreenEnd)
	stream := StartCluster(t, objects).readAudioFrames(t, SpeakerStart)[0].Stream
	positions := []time.Duration{ScreenStart, ScreenEnd - time.Second}
	for _, position := range positions {
		frame := wire.Frame{Stream: stream, Capture: recording.GetSegmentStart(FirstSegment).Add(position)}
		key := recording.Key{Class: 1, Track: recording.GetTrack(stream), Number: recording.GetSegmentNumber(frame.Capture)}
		objects = append(objects, recording.NewObject(key, recording.EncodeFrames([]wire.Frame{frame})))
	}
	c, release := StartCluster(t, objects), recording.GetSegmentStart(FirstSegment).Add(ScreenStart)
	isReleased := func(frame wire.Frame) bool { return frame.Stream == stream && frame.Capture >= release }
	for _, position := range positions {
		if slices.ContainsFunc(c.readAudioFrames(t, position), isReleased) {
			t.Errorf("the file at %s has audio of %+v, which was released at %s", position, stream, ScreenStart)
		}
	}
}

func TestErasedVoiceIsWithheldWhileARecorderStillHasIt(t *testing.T) {
	c := StartCluster(t, generateLecture(ScreenStart))
	for revision, erased := range [][]class.UserID{nil, {"other"}, {"other", Speaker}} {
		c.Record.Recording = floordirectory.RecordingSettings{Revision: uint32(revision), ErasedUsers: erased}
		hasVoice := slices.ContainsFunc(c.readAudioFrames(t, SpeakerStart), func(frame wire.Frame) bool { return frame.Stream.Slot == 1 })
		if hasVoice != (len(erased) < 2) {
			t.Errorf("with %q erased, hasVoice = %t", erased, hasVoice)
		}
	}
}

func TestEmptyRecorderDoesNotAnswerForASilentOne(t *testing.T) {
	t.Parallel()
	c := StartCluster(t, generateLecture(8*time.Second), nil)
	c.IsDown[0].Store(true)
	if _, err := c.Library.ReadTimeline(t.Context(), &c.Record); !errors.Is(err, replay.ErrUnavailable) {
		t.Errorf("error = %v, expected ErrUnavailable", err)
	}
}

func TestReplayGoesOnWithoutTheNearestRecorder(t *testing.T) {
	t.Parallel()
	objects := generateLecture(8 * time.Second)
	c, name := StartCluster(t, objects, objects), getFileName(0, api.FileMain)
	c.IsDown[0].Store(true)
	if !bytes.Equal(requireValue(c.ReadFile(t.Context(), name)), requireValue(StartCluster(t, objects).ReadFile(t.Context(), name))) {
		t.Errorf("file %s differs", name)
	}
}

// BenchmarkDownload derives the files that a student downloads of a 90-minute lecture, without the gateway's cache.
func BenchmarkDownload(b *testing.B) {
	const duration, stateInterval = 90 * time.Minute, 32 * recording.SegmentDuration
	objects := generateLecture(duration)
	// The reference workload's audio has 32 kbit/s. That of the demo has 42.
	random := rand.NewChaCha8([32]byte{})
	for index, object := range objects {
		if key := requireValue(recording.ParsePath(object.Path)); key.Track == recording.TrackAudio {
			frames := requireValue(recording.DecodeFrames(object.Data))
			for frameIndex := range frames {
				frames[frameIndex].Payload = make([]byte, 60+random.Uint64()%41)
				requireValue(random.Read(frames[frameIndex].Payload))
			}
			objects[index] = recording.NewObject(key, recording.EncodeFrames(frames))
		}
	}
	c := StartCluster(b, objects, objects)
	built := c.readTimeline(b)
	names := append([]string{api.FileStrokes}, built.Slides...)
	for position := time.Duration(0); position < duration; position += recording.SegmentDuration {
		if names = append(names, getFileName(position, api.FileMain)); position%stateInterval == 0 {
			names = append(names, getFileName(position, api.FileState))
		}
	}
	var size int
	for b.Loop() {
		c.Record.Recording.Revision, size = c.Record.Recording.Revision+1, 0
		for _, name := range names {
			size += len(requireValue(c.Library.ReadFile(context.Background(), &c.Record, name)).Data)
		}
	}
	b.ReportMetric(float64(size)/1e6, "MB")
	b.ReportMetric(float64(built.DownloadSize)/1e6, "announced-MB")
}
