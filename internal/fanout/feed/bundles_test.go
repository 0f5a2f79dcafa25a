package feed

import (
	"bytes"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestBundlesHoldOneLayerOfEveryFrameOfTheirRange(t *testing.T) {
	const now, frameCount, fullSize, lowSize = timeline.Instant(1e6), 300, 80, 30
	buffer := NewBuffer(new(timeline.Clock))
	for index := range uint32(frameCount) {
		payload := slices.Concat(bytes.Repeat([]byte{byte(index)}, fullSize), bytes.Repeat([]byte{^byte(index)}, lowSize))
		buffer.AddFrame(now, &wire.Frame{
			Stream: wire.StreamID{Slot: class.Slot(index % 3)}, Sequence: index, Capture: timeline.ClassTime(index) * 20_000,
			LowSize: lowSize, Payload: payload,
		}, false)
	}
	for frames, maxSize := range map[bundleRange]int{
		{start: 0, isTeacher: true}: maxTeacherBundleSize, {start: 7, isTeacher: true}: maxTeacherBundleSize,
		{start: 7}:              maxStageBundleSize,
		{start: 7, isLow: true}: maxLowBundleSize, {start: 7, isTeacher: true, isLow: true}: maxLowBundleSize,
	} {
		var actual, expected [][]byte
		for index := frames.start; index < frameCount; index++ {
			if frames.isTeacher == (index%3 == 0) && frames.isLow {
				expected = append(expected, bytes.Repeat([]byte{^byte(index)}, lowSize))
			} else if frames.isTeacher == (index%3 == 0) {
				expected = append(expected, bytes.Repeat([]byte{byte(index)}, fullSize))
			}
		}
		for _, bundle := range buffer.getAudioBundles(frames) {
			var (
				context wire.AudioContext
				chunk   wire.Chunk
			)
			for reader := codec.NewReader(bundle.chunks); reader.Len() > 0; {
				context.ReadChunk(&reader, &chunk)
				actual = append(actual, chunk.Frame.Payload)
			}
			if len(bundle.chunks) > maxSize || bundle.newestCapture != chunk.Frame.Capture {
				t.Errorf("%+v: a bundle has %d bytes and the capture time %d, expected at most %d bytes and %d",
					frames, len(bundle.chunks), bundle.newestCapture, maxSize, chunk.Frame.Capture)
			}
		}
		if !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Errorf("%+v: the bundles hold %d frames that differ from the %d expected ones", frames, len(actual), len(expected))
		}
	}
}
