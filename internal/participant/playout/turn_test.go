package playout

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// A student is released from slot 1 and granted slot 2 soon after, while the last frames of the first grant are late or lost.
func TestSpeakersGrantsPlayInOrderAcrossSlots(t *testing.T) {
	const lateIndex, releaseIndex, regrantIndex, frameCount = 96, 100, 110, 200
	for _, test := range []struct {
		transit       time.Duration
		expectedCount int
	}{{200 * time.Millisecond, releaseIndex}, {620 * time.Millisecond, lateIndex}, {time.Minute, lateIndex}} {
		var arrivals []arrival
		for _, event := range []*class.Event{
			{Index: 1, Stamp: getCapture(0), Kind: class.EventGrant, Slot: 1, User: "speaker"},
			{Index: 2, Stamp: getCapture(releaseIndex), Kind: class.EventRelease, Slot: 1, User: "speaker"},
			{Index: 3, Stamp: getCapture(regrantIndex), Kind: class.EventGrant, Slot: 2, User: "speaker"},
		} {
			arrivals = append(arrivals, arrival{at: event.Stamp, event: event})
		}
		for index := range frameCount {
			frame := &wire.Frame{Stream: wire.StreamID{Slot: 1, Grant: 1}, Sequence: uint32(index), Capture: getCapture(index)}
			transit := 60 * time.Millisecond
			switch {
			case index >= regrantIndex:
				frame.Stream = wire.StreamID{Slot: 2, Grant: 3}
			case index >= releaseIndex:
				continue
			case index >= lateIndex:
				transit = test.transit
			}
			if index == 0 || index == regrantIndex {
				frame.PauseLength = wire.MaxPauseLength
			}
			arrivals = append(arrivals, arrival{at: frame.Capture.Add(transit), frame: frame})
		}
		output, _ := playArrivals(t, arrivals, getCapture(frameCount+60), func(timeline.ClassTime) Goal { return makeGoal(maxStageTarget) })
		first, second := output.heard[1], output.heard[2]
		if len(first) != test.expectedCount || len(second) != frameCount-regrantIndex {
			t.Fatalf("transit %v: %d and %d frames played", test.transit, len(first), len(second))
		}
		if delay := slices.Max(output.delays[2]); delay > 300*time.Millisecond {
			t.Errorf("transit %v: the second grant has a delay of %v, expected at most 300 ms", test.transit, delay)
		}
		last := len(first) - 1
		if overlap := first[last].Capture.Add(output.delays[1][last]).Sub(second[0].Capture.Add(output.delays[2][0])); overlap > 0 {
			t.Errorf("transit %v: the first grant played until %v after the start of the second", test.transit, overlap)
		}
	}
}

// The slot's next occupant is muted at once, while the last frames of the released speaker are late or lost.
func TestSlotIsReportedAsMutedOnlyAfterTheLastWordsOfItsPreviousSpeaker(t *testing.T) {
	const lateIndex, releaseIndex = 90, 100
	for transit, expectedCount := range map[time.Duration]int{
		60 * time.Millisecond: releaseIndex, 300 * time.Millisecond: releaseIndex, time.Minute: lateIndex,
	} {
		releasedAt := getCapture(releaseIndex)
		arrivals := []arrival{
			{at: classStart, event: &class.Event{Index: 1, Stamp: classStart, Kind: class.EventGrant, Slot: 1, User: "speaker"}},
			{at: releasedAt, event: &class.Event{Index: 2, Stamp: releasedAt, Kind: class.EventRelease, Slot: 1, User: "speaker"}},
			{at: releasedAt, event: &class.Event{Index: 3, Stamp: releasedAt, Kind: class.EventInvite, Slot: 1, User: "successor"}},
			{at: releasedAt, mutes: &class.Mutes{1: {Invitation: 3, Version: releasedAt, IsMuted: true}}},
		}
		for index := range releaseIndex {
			frame := &wire.Frame{Stream: wire.StreamID{Slot: 1, Grant: 1}, Sequence: uint32(index), Capture: getCapture(index)}
			arrivedAt := frame.Capture.Add(60 * time.Millisecond)
			if index >= lateIndex {
				arrivedAt = frame.Capture.Add(transit)
			}
			if index == 0 {
				frame.PauseLength = wire.MaxPauseLength
			}
			arrivals = append(arrivals, arrival{at: arrivedAt, frame: frame})
		}
		end := releasedAt.Add(MaxDelay + 2*wire.AudioFrameDuration)
		output, _ := playArrivals(t, arrivals, end, func(timeline.ClassTime) Goal { return makeGoal(maxStageTarget) })
		if len(output.heard[1]) != expectedCount || !output.muted[1] {
			t.Errorf("transit %v: %d frames played and the mutes are %v, expected %d and a muted slot 1",
				transit, len(output.heard[1]), output.muted, expectedCount)
		}
	}
}
