package stream

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

type recordingSink struct {
	frames            []wire.Frame
	events, snapshots []class.EventIndex
}

func (s *recordingSink) HandleFrame(_ timeline.Instant, frame *wire.Frame) {
	s.frames = append(s.frames, *frame)
}

func (s *recordingSink) HandleEvent(_ timeline.Instant, event *class.Event) {
	s.events = append(s.events, event.Index)
}

func (*recordingSink) HandlePage(timeline.Instant, *class.PageImage) {}

func (s *recordingSink) HandleSnapshot(_ timeline.Instant, header *class.State, _ []byte) {
	s.snapshots = append(s.snapshots, header.Index)
}

func getCapture(index int) timeline.ClassTime {
	return timeline.ClassTime(10e6).Add(time.Duration(index) * wire.AudioFrameDuration)
}

func TestMergerDeliversEachFrameOnceAfterItsReferenceAcrossSequenceWrap(t *testing.T) {
	const frameCount = 600
	for _, first := range []uint32{0, 1<<31 - 300, math.MaxUint32 - 300} {
		var arrivals []wire.Frame
		for index := range frameCount {
			audio := wire.Frame{Sequence: first + uint32(index), Capture: getCapture(index)}
			video := audio
			video.Stream.Track, video.Discardable = wire.GetVideoTrack(1), index%2 == 1
			if index%50 != 0 {
				video.ReferenceDistance = uint16(2 - index%2)
			}
			arrivals = append(arrivals, audio, video, audio, video)
		}
		random := rand.New(rand.NewPCG(uint64(first), 1))
		var sink recordingSink
		merger := NewMerger(&sink)
		for group := range slices.Chunk(arrivals, 101) {
			for _, index := range random.Perm(len(group)) {
				merger.AddFrame(1, &group[index])
			}
		}
		seen := map[[2]uint32]bool{}
		for _, frame := range sink.frames {
			track := uint32(frame.Stream.Track)
			if seen[[2]uint32{track, frame.Sequence}] ||
				frame.ReferenceDistance != 0 && !seen[[2]uint32{track, frame.Sequence - uint32(frame.ReferenceDistance)}] {
				t.Fatalf("frame %+v is a duplicate or precedes its reference", frame)
			}
			seen[[2]uint32{track, frame.Sequence}] = true
		}
		if len(seen) != 2*frameCount {
			t.Errorf("first sequence %d: delivered %d frames, expected %d", first, len(seen), 2*frameCount)
		}
	}
}

func TestMergerKeepsOverlappingGrantsApart(t *testing.T) {
	var sink recordingSink
	merger := NewMerger(&sink)
	for range 2 {
		for index := range 10 {
			merger.AddFrame(1, &wire.Frame{Stream: wire.StreamID{Slot: 1, Grant: 2}, Sequence: uint32(index), Capture: getCapture(index)})
			merger.AddFrame(1, &wire.Frame{
				Stream: wire.StreamID{Slot: 1, Grant: 5}, Sequence: uint32(index), Capture: getCapture(10 + index),
			})
		}
	}
	if len(sink.frames) != 20 {
		t.Errorf("delivered %d frames, expected 20", len(sink.frames))
	}
}

func TestMergerDeliversGaplessEventsAfterTheNewestSnapshot(t *testing.T) {
	var sink recordingSink
	merger := NewMerger(&sink)
	addEvents := func(indexes ...class.EventIndex) {
		for _, index := range indexes {
			merger.AddEvent(1, &class.Event{Index: index})
		}
	}
	addSnapshot := func(index class.EventIndex) {
		if err := merger.AddSnapshot(1, class.AppendState(nil, &class.State{Index: index})); err != nil {
			t.Fatal(err)
		}
	}
	addEvents(4, 2, 3)
	addSnapshot(2)
	addEvents(6, 4, 5, 5, 11, 8)
	addSnapshot(3)
	addSnapshot(6)
	addSnapshot(9)
	addEvents(7, 10, math.MaxUint32)
	if !slices.Equal(sink.events, []class.EventIndex{3, 4, 5, 6, 10, 11}) || !slices.Equal(sink.snapshots, []class.EventIndex{2, 9}) {
		t.Errorf("events = %v, snapshots = %v", sink.events, sink.snapshots)
	}
}

func TestPositionNeverSkipsAMissingAudioFrame(t *testing.T) {
	const frameCount, oldestNeeded = 40, 5
	for slot := range class.Slot(2) {
		for missing := oldestNeeded; missing < frameCount-1; missing++ {
			merger := NewMerger(&recordingSink{})
			for index := range frameCount {
				if index != missing {
					merger.AddFrame(0, &wire.Frame{Stream: wire.StreamID{Slot: slot}, Sequence: uint32(index), Capture: getCapture(index)})
				}
			}
			position := merger.GetPosition(getCapture(oldestNeeded))
			expected := wire.HeldAudio{Slot: slot, Largest: frameCount - 1, Mask: (1<<frameCount - 1) &^ (1 << (frameCount - 1 - missing))}
			if position.Audio > getCapture(oldestNeeded) || !slices.Equal(position.Held, []wire.HeldAudio{expected}) {
				t.Errorf("slot %d without frame %d: Audio = %d and Held = %v, expected at most %d and %v",
					slot, missing, position.Audio, position.Held, getCapture(oldestNeeded), expected)
			}
		}
	}
}

// Stalled playout stands at the expected capture time of the next frame, which a clock correction can precede.
func TestPositionOfStalledPlayoutIncludesAnEarlyFrame(t *testing.T) {
	merger := NewMerger(&recordingSink{})
	for index := range 5 {
		merger.AddFrame(1, &wire.Frame{Sequence: uint32(index), Capture: getCapture(index)})
	}
	if from, capture := merger.GetPosition(getCapture(5)).Audio, getCapture(5).Add(-3*time.Millisecond); from > capture {
		t.Errorf("Audio = %d, expected at most %d", from, capture)
	}
}
