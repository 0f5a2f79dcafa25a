package export

import (
	"maps"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/wire"
)

// addKeyframes returns inputs without audio that have one of pictures in each second.
func addKeyframes(t *testing.T, pictures ...wire.Frame) *inputs {
	manifest := &api.Recording{RecordingTimeline: api.RecordingTimeline{Ranges: []api.SegmentRange{{First: 1, Count: 10}}}}
	in := &inputs{manifest: manifest, directory: t.TempDir(), video: map[string]*videoFile{}}
	for index := range pictures {
		pictures[index].Stream.Track, pictures[index].Sequence = wire.GetVideoTrack(0), uint32(index)
		pictures[index].Capture = recording.GetSegmentStart(1).Add(time.Duration(index) * time.Second)
	}
	requireValue(0, in.addVideo(0, recording.EncodeFrames(pictures)))
	for _, file := range in.video {
		requireValue(0, file.file.Close())
	}
	return in
}

func TestPictureEndsAtTheNextOneInAnotherCodec(t *testing.T) {
	for _, isScreen := range []bool{false, true} {
		vp8, h264 := wire.Frame{IsScreen: isScreen, Payload: []byte{1}}, wire.Frame{IsScreen: isScreen, Payload: []byte{0, 0, 0, 1}}
		in := addKeyframes(t, vp8, h264, h264, vp8, h264)
		var actual []span
		for _, name := range slices.Sorted(maps.Keys(in.video)) {
			actual = append(actual, in.video[name].spans...)
		}
		if expected := []span{{1, 3}, {4, 4 + maxFreezeSeconds}, {0, 1}, {3, 4}}; !slices.Equal(actual, expected) {
			t.Errorf("isScreen = %t: H.264 and VP8 have the spans %v, expected %v", isScreen, actual, expected)
		}
	}
}

func TestScreenWithoutAMicrophoneIsExported(t *testing.T) {
	camera, screen := wire.Frame{Payload: []byte{1}}, wire.Frame{IsScreen: true, Payload: []byte{1}}
	in := addKeyframes(t, camera, screen, screen)
	if expected := []span{{1, 2 + maxFreezeSeconds}}; !slices.Equal(in.screenSpans, expected) {
		t.Errorf("screenSpans = %v, expected %v", in.screenSpans, expected)
	}
}
