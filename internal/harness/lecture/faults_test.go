package lecture

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/wire"
)

// skipUnderRaceDetector avoids a crash of Go 1.26's race detector in virtual time (https://github.com/golang/go/issues/78156).
// The Makefile passes -short only with -race.
func skipUnderRaceDetector(t *testing.T) {
	if testing.Short() {
		t.Skip("runs without the race detector")
	}
}

// One recorder has the whole recording and falls silent, before or after the gateway has read the index. The other is still copying.
func TestEveryFileIsWholeOrUnavailableWhileARecorderIsSilent(t *testing.T) {
	skipUnderRaceDetector(t)
	const duration = 24 * time.Second
	captions := recording.NewObject(recording.Key{Class: 1, Track: recording.TrackCaptions}, []byte("WEBVTT\n"))
	objects := append(generateLecture(duration), captions)
	slices.SortFunc(objects, func(a, b recording.Object) int { return recording.CompareCopyOrder(a.Path, b.Path) })
	whole := StartCluster(t, objects)
	whole.Record.Recording.CaptionsPath = captions.Path
	names := append([]string{api.FileStrokes, api.FileCaptions}, whole.readTimeline(t).Slides...)
	for position := time.Duration(0); position < duration; position += recording.SegmentDuration {
		names = append(names, getFileName(position, api.FileMain), getFileName(position, api.FileState), getFileName(position, "video0"))
	}
	expectedFiles := map[string][]byte{}
	for _, name := range names {
		expectedFiles[name] = requireValue(whole.ReadFile(t.Context(), name))
	}
	for copiedCount := range objects {
		for _, isIndexComplete := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d objects, complete index %t", copiedCount, isIndexComplete), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := StartCluster(t, objects, objects[:copiedCount])
					// The class was created 10 s before its first segment.
					c.Record.Recording.CaptionsPath, c.Record.EndUnixSeconds = captions.Path, uint32(10+duration.Seconds())
					if isIndexComplete {
						c.readTimeline(t)
					}
					c.IsDown[0].Store(true)
					if built, err := c.Library.ReadTimeline(t.Context(), &c.Record); err == nil && built.IsFinal &&
						built.DurationSeconds < duration.Seconds() {
						t.Errorf("a timeline of %.0f s is final, expected %s", built.DurationSeconds, duration)
					}
					c.requireWholeOrUnavailable(t, expectedFiles)
				})
			})
		}
	}
}

// requireWholeOrUnavailable reads all files at once. It then lets the reads that have outlasted their callers time out.
func (c *Cluster) requireWholeOrUnavailable(t *testing.T, expectedFiles map[string][]byte) {
	var reads sync.WaitGroup
	for name, expected := range expectedFiles {
		reads.Go(func() {
			if data, err := c.ReadFile(t.Context(), name); !errors.Is(err, replay.ErrUnavailable) && !bytes.Equal(data, expected) {
				t.Errorf("file %s has %d bytes and the error %v, expected all or ErrUnavailable", name, len(data), err)
			}
		})
	}
	reads.Wait()
	time.Sleep(replay.ReadTimeout)
}

// The read of a file passes its own deadline to that of the index.
func TestReadThatTimesOutIsUnavailable(t *testing.T) {
	c := StartCluster(t, generateLecture(4*time.Second))
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	if _, err := c.ReadFile(ctx, getFileName(0, api.FileMain)); !errors.Is(err, replay.ErrUnavailable) {
		t.Errorf("the error is %v, expected ErrUnavailable", err)
	}
}

func TestFileWaitsForARecorderThatStallsBriefly(t *testing.T) {
	skipUnderRaceDetector(t)
	synctest.Test(t, func(t *testing.T) {
		objects, name := generateLecture(8*time.Second), getFileName(0, api.FileMain)
		c := StartCluster(t, objects, nil)
		c.readTimeline(t)
		c.IsDown[0].Store(true)
		time.AfterFunc(time.Second, func() { c.IsDown[0].Store(false) })
		if !bytes.Equal(requireValue(c.ReadFile(t.Context(), name)), requireValue(StartCluster(t, objects).ReadFile(t.Context(), name))) {
			t.Errorf("file %s differs", name)
		}
	})
}

func TestSlotsFramesAreInTheOrderOfTimeAcrossGrants(t *testing.T) {
	objects, start := generateLecture(8*time.Second), recording.GetSegmentStart(FirstSegment)
	for index, grant := range []class.EventIndex{950, 1200} {
		frame := wire.Frame{Stream: wire.StreamID{Slot: 1, Grant: grant}, Capture: start.Add(time.Duration(index) * time.Second)}
		key := recording.Key{Class: 1, Track: recording.GetTrack(frame.Stream), Number: FirstSegment}
		objects = append(objects, recording.NewObject(key, recording.EncodeFrames([]wire.Frame{frame})))
	}
	frames := StartCluster(t, objects).readAudioFrames(t, 0)
	frames = slices.DeleteFunc(frames, func(frame wire.Frame) bool { return frame.Stream.Slot != 1 })
	if len(frames) != 2 || !slices.IsSortedFunc(frames, recording.CompareFrames) {
		t.Errorf("slot 1 has the frames %+v, expected two in the order of capture", frames)
	}
}

func TestVideoFilesKeepTheClassesLimit(t *testing.T) {
	objects, name := generateLecture(4*time.Second), getFileName(0, "video2")
	frame := wire.Frame{Stream: wire.StreamID{Track: wire.GetVideoTrack(2)}, Payload: []byte{1}}
	frame.Capture = recording.GetSegmentStart(FirstSegment)
	key := recording.Key{Class: 1, Track: recording.GetLayerTrack(2), Number: FirstSegment}
	c := StartCluster(t, append(objects, recording.NewObject(key, recording.EncodeFrames([]wire.Frame{frame}))))
	c.Record.Schedule.MaxLayerCount = 1
	if layer := requireValue(recording.DecodeFrames(requireValue(c.ReadFile(t.Context(), name))))[0].Stream.Track.GetLayer(); layer != 0 {
		t.Errorf("file %s has layer %d, expected 0", name, layer)
	}
}
