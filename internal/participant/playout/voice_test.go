package playout

import (
	"math/rand/v2"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// A burst holds the speaker's frames 100 to 124 until the first of them is 80 ms overdue.
func TestLateSpeakerLosesNoWordAndDoesNotInterruptTheTeacher(t *testing.T) {
	const frameCount, target = 200, 500 * time.Millisecond
	for name, test := range map[string]struct {
		releaseIndex  int
		expectedCount int
	}{
		"lag":                  {frameCount, frameCount},
		"lag across a release": {102, 102},
	} {
		t.Run(name, func(t *testing.T) {
			arrivals := []arrival{
				{at: classStart, event: &class.Event{Index: 1, Stamp: classStart, Kind: class.EventGrant, Slot: 1, User: "speaker"}},
				{at: classStart, event: &class.Event{Index: 2, Stamp: getCapture(test.releaseIndex), Kind: class.EventRelease, Slot: 1, User: "speaker"}},
			}
			for index := range frameCount {
				at := getCapture(index).Add(50 * time.Millisecond)
				arrivals = append(arrivals, arrival{at: at, frame: &wire.Frame{Sequence: uint32(index), Capture: getCapture(index)}})
				if index >= 100 {
					at = max(at, getCapture(100).Add(target+80*time.Millisecond))
				}
				arrivals = append(arrivals, arrival{at: at, frame: &wire.Frame{Stream: wire.StreamID{Slot: 1, Grant: 1}, Sequence: uint32(index), Capture: getCapture(index)}})
			}
			output, _ := playArrivals(t, arrivals, getCapture(frameCount).Add(target), func(timeline.ClassTime) Goal {
				return makeGoal(target)
			})
			if count := len(output.heard[1]); count != test.expectedCount {
				t.Errorf("%d frames of the speaker played, expected %d", count, test.expectedCount)
			}
			for slot, delays := range output.delays[:2] {
				for index, delay := range delays {
					// The speaker has caught up 30 frames after the burst.
					if (slot == 0 || index >= 130) && delay > target+startError {
						t.Fatalf("frame %d of slot %d played with a delay of %v, expected %v", index, slot, delay, target)
					}
				}
			}
		})
	}
}

// A quarter of the speaker's frames never arrive, and stalls for the teacher add to the delay of a lagging voice.
func TestLagStaysWithinTheLimitWhenFramesNeverArrive(t *testing.T) {
	const frameCount = 3000
	random := rand.New(rand.NewPCG(1, 1))
	arrivals := []arrival{{at: classStart, event: &class.Event{Index: 1, Stamp: classStart, Kind: class.EventGrant, Slot: 1, User: "speaker"}}}
	for index := range frameCount {
		for slot := range class.Slot(2) {
			frame := &wire.Frame{Stream: wire.StreamID{Slot: slot, Grant: class.EventIndex(slot)}, Sequence: uint32(index), Capture: getCapture(index)}
			if random.IntN(100) >= []int{2, 25}[slot] {
				arrivals = append(arrivals, arrival{at: frame.Capture.Add(100 * time.Millisecond), frame: frame})
			}
		}
	}
	// The checker fails the test at a frame that is over 1 s late.
	output, _ := playArrivals(t, arrivals, getCapture(frameCount+100), func(timeline.ClassTime) Goal {
		return makeGoal(maxAudienceTarget)
	})
	if count := len(output.heard[1]); count < frameCount*73/100 {
		t.Errorf("%d frames of the speaker played, expected about %d", count, frameCount*3/4)
	}
}
