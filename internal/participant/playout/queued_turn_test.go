package playout

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// The last frames of a student's grant in slot 1 wait behind a repair when the grant in slot 2 begins.
func TestNewGrantWaitsForTheSpeakersQueuedFrames(t *testing.T) {
	const repairedIndex, releaseIndex, regrantIndex, frameCount = 96, 100, 102, 200
	arrivals := []arrival{
		{event: &class.Event{Index: 1, Stamp: getCapture(0), Kind: class.EventGrant, Slot: 1, User: "speaker"}},
		{event: &class.Event{Index: 2, Stamp: getCapture(releaseIndex), Kind: class.EventRelease, Slot: 1, User: "speaker"}},
		{event: &class.Event{Index: 3, Stamp: getCapture(regrantIndex), Kind: class.EventGrant, Slot: 2, User: "speaker"}},
	}
	for index := range arrivals {
		arrivals[index].at = arrivals[index].event.Stamp
	}
	addTurn := func(stream wire.StreamID, firstIndex, endIndex int) {
		for index := firstIndex; index < endIndex; index++ {
			frame, transit := &wire.Frame{Stream: stream, Sequence: uint32(index), Capture: getCapture(index)}, 60*time.Millisecond
			switch index {
			case firstIndex:
				frame.PauseLength = wire.MaxPauseLength
			case repairedIndex:
				transit = 400 * time.Millisecond
			}
			arrivals = append(arrivals, arrival{at: frame.Capture.Add(transit), frame: frame})
		}
	}
	addTurn(wire.StreamID{Slot: 1, Grant: 1}, 0, releaseIndex)
	addTurn(wire.StreamID{Slot: 2, Grant: 3}, regrantIndex, frameCount)
	output, _ := playArrivals(t, arrivals, getCapture(frameCount+60), func(timeline.ClassTime) Goal { return makeGoal(maxStageTarget) })
	if first, second := len(output.heard[1]), len(output.heard[2]); first != releaseIndex || second != frameCount-regrantIndex {
		t.Errorf("%d and %d frames played, expected %d and %d", first, second, releaseIndex, frameCount-regrantIndex)
	}
}
