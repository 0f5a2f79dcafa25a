package recording

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func newAudioFrames(count, payloadSize int) (frames []wire.Frame) {
	for index := range count {
		frames = append(frames, wire.Frame{
			Stream: wire.StreamID{Incarnation: 1 << 31}, Sequence: 360_000 + uint32(index), Payload: make([]byte, payloadSize),
			Capture: timeline.ClassTime(0).Add(time.Hour + time.Duration(index)*20*time.Millisecond),
		})
	}
	return frames
}

func mergeOnePart(t *testing.T, objects ...Object) *Part {
	t.Helper()
	parts, err := MergeObjects(objects)
	if err != nil || len(parts) != 1 {
		t.Fatalf("MergeObjects = %v, %v", parts, err)
	}
	return parts[0]
}

func TestFramesSurviveEncoding(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawBool := func() bool { return random.IntN(2) == 0 }
		frames := newAudioFrames(1+random.IntN(50), 1+random.IntN(300))
		for index := range frames {
			frame := &frames[index]
			frame.Stream = wire.StreamID{Grant: class.EventIndex(seed), Slot: class.Slot(seed % 7), Track: wire.Track(random.IntN(2))}
			frame.Sequence, frame.Payload[0] = random.Uint32(), byte(index)
			frame.Silent, frame.IsScreen, frame.Discardable, frame.IsPartial = drawBool(), drawBool(), drawBool(), drawBool()
			if !frame.IsAudio() {
				frame.EventIndex, frame.ReferenceDistance = class.EventIndex(random.Uint32()), uint16(random.Uint32())
			}
		}
		if decoded, err := DecodeFrames(EncodeFrames(frames)); err != nil || !reflect.DeepEqual(decoded, frames) {
			t.Fatalf("seed %d: decoded %+v, %v, expected %+v", seed, decoded, err, frames)
		}
	}
}

func TestCopiesMergeToTheirUnionAndMarkWhatAllLack(t *testing.T) {
	for seed := range uint64(200) {
		random, frames := rand.New(rand.NewPCG(seed, 0)), newAudioFrames(50, 1)
		var copies [2][]wire.Frame
		var expected []wire.Frame
		var expectedGaps []Gap
		for _, frame := range frames {
			holders := random.IntN(4)
			for index := range copies {
				if holders>>index&1 != 0 {
					copies[index] = append(copies[index], frame)
				}
			}
			if holders == 0 {
				continue
			}
			if count := len(expected); count > 0 && expected[count-1].Sequence+1 != frame.Sequence {
				expectedGaps = append(expectedGaps, Gap{TrackAudio, Interval{expected[count-1].Capture, frame.Capture}})
			} else if count == 0 && frame.Sequence != frames[0].Sequence {
				expectedGaps = []Gap{{TrackAudio, Interval{frames[0].Capture.Add(-wire.AudioFrameDuration), frame.Capture}}}
			}
			expected = append(expected, frame)
		}
		key := Key{Class: 1, Track: TrackAudio}
		part := mergeOnePart(t, NewObject(key, EncodeFrames(copies[0])), NewObject(key, EncodeFrames(copies[1])))
		if !reflect.DeepEqual(part.Frames[TrackAudio], expected) || !slices.Equal(part.FindGaps(), expectedGaps) {
			t.Fatalf("seed %d: %d frames and gaps %v, expected %d and %v",
				seed, len(part.Frames[TrackAudio]), part.FindGaps(), len(expected), expectedGaps)
		}
	}
}

func TestMissingEventsAndCoverageAreGaps(t *testing.T) {
	started := class.AppendState(nil, &class.State{Lifecycle: class.Lifecycle{HasStarted: true}})
	entries := []Entry{
		{Index: 1, Stamp: 10, Checkpoint: started}, {Index: 2, Stamp: 20}, {Index: 2, Stamp: 20, IsSnapshot: true},
		{Index: 3, Stamp: 30, IsSnapshot: true}, {Index: 5, Stamp: 90},
	}
	part := mergeOnePart(t, NewObject(Key{Track: TrackEvents}, EncodeEntries(entries)),
		NewObject(Key{Track: TrackCoverage}, EncodeIntervals([]Interval{{15, 40}, {20, 30}, {40, 50}, {60, 70}})))
	expected := []Gap{
		{TrackEvents, Interval{20, 30}}, {TrackEvents, Interval{30, 90}},
		{TrackCoverage, Interval{10, 15}}, {TrackCoverage, Interval{50, 60}}, {TrackCoverage, Interval{70, 90}},
	}
	if gaps := part.FindGaps(); !slices.Equal(gaps, expected) {
		t.Errorf("gaps = %v, expected %v", gaps, expected)
	}
}

func TestTakeoverIsAGapAndAnAbsenceIsNot(t *testing.T) {
	newRun := func(grant class.EventIndex, interval Interval) Run {
		return Run{Stream: wire.StreamID{Grant: grant}, First: uint32(interval.Start / wire.SequenceUnit), Interval: interval}
	}
	summary := Summary{AudioRuns: []Run{
		newRun(1, Interval{1e6, 2e6}), newRun(2, Interval{2.1e6, 4e6}), newRun(3, Interval{3.9e6, 5e6}), newRun(4, Interval{9e6, 10e6}),
	}}
	if gaps, expected := summary.FindGaps(), []Gap{{TrackAudio, Interval{2e6, 2.1e6}}}; !slices.Equal(gaps, expected) {
		t.Errorf("gaps = %v, expected %v", gaps, expected)
	}
}

func TestEveryTruncationAndBitFlipIsDetected(t *testing.T) {
	key := Key{Class: 7, LogEpoch: 8, Track: "voice12", Number: 900}
	object := NewObject(key, EncodeFrames(newAudioFrames(5, 10)))
	if verified, err := object.VerifyContent(); err != nil || verified != key {
		t.Fatalf("VerifyContent = %+v, %v", verified, err)
	}
	for index := range object.Data {
		flipped := slices.Clone(object.Data)
		flipped[index] ^= 1
		for _, data := range [][]byte{flipped, object.Data[:index]} {
			if _, err := MergeObjects([]Object{{Path: object.Path, Data: data}}); err == nil {
				t.Errorf("damage at byte %d is accepted", index)
			}
		}
	}
}

func TestNinetyMinutesOfAudioLeaveRoomForTheBoard(t *testing.T) {
	// A segment at 32 kbit/s has 200 frames of 80 bytes.
	if size := len(EncodeFrames(newAudioFrames(200, 80))) * int(90*time.Minute/SegmentDuration); size > 24e6 {
		t.Errorf("the audio takes %d bytes, expected at most 24 MB", size)
	}
}

func requireStableDecoding[T any](t *testing.T, data []byte, decode func([]byte) (T, error), encode func(T) []byte) {
	if items, err := decode(data); err == nil {
		if again, err := decode(encode(items)); err != nil || !reflect.DeepEqual(again, items) {
			t.Errorf("%+v is decoded as %+v, %v", items, again, err)
		}
	}
}

func FuzzDecodeSegment(f *testing.F) {
	f.Add(EncodeFrames(newAudioFrames(3, 4)))
	event := &class.Event{Index: 1, Stamp: 2, Kind: class.EventEnd}
	f.Add(EncodeEntries([]Entry{{Index: 1, Stamp: 2, Event: event, Checkpoint: []byte{1}}}))
	f.Add(EncodeMute(Mute{Grant: 2, Decision: class.Mute{Invitation: 1, Version: 3, IsMuted: true}}))
	f.Add(EncodeIntervals([]Interval{{1, 2}}))
	f.Add([]byte(NewObject(Key{Track: TrackAudio}, nil).Path))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireStableDecoding(t, data, DecodeFrames, func(frames []wire.Frame) []byte {
			slices.SortFunc(frames, CompareFrames)
			return EncodeFrames(frames)
		})
		requireStableDecoding(t, data, DecodeEntries, EncodeEntries)
		requireStableDecoding(t, data, decodeMute, EncodeMute)
		requireStableDecoding(t, data, DecodeIntervals, EncodeIntervals)
		if _, err := ParsePath(string(data)); err == nil && slices.Contains(data, '.') {
			t.Errorf("path %q is accepted", data)
		}
	})
}
