package playout

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// getPauseLength returns that of a frame in a stream without silence.
func getPauseLength(slot class.Slot, index int) uint8 {
	if slot == class.TeacherSlot || index > 0 {
		return 0
	}
	return wire.MaxPauseLength
}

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
			release := &class.Event{Index: 2, Stamp: getCapture(test.releaseIndex), Kind: class.EventRelease, Slot: 1, User: "speaker"}
			arrivals := []arrival{
				{at: classStart, event: &class.Event{Index: 1, Stamp: classStart, Kind: class.EventGrant, Slot: 1, User: "speaker"}},
				{at: classStart, event: release},
			}
			for index := range frameCount {
				at := getCapture(index).Add(50 * time.Millisecond)
				arrivals = append(arrivals, arrival{at: at, frame: &wire.Frame{Sequence: uint32(index), Capture: getCapture(index)}})
				if index >= 100 {
					at = max(at, getCapture(100).Add(target+80*time.Millisecond))
				}
				stream := wire.StreamID{Slot: 1, Grant: 1}
				frame := &wire.Frame{Stream: stream, Sequence: uint32(index), Capture: getCapture(index)}
				frame.PauseLength = getPauseLength(1, index)
				arrivals = append(arrivals, arrival{at: at, frame: frame})
			}
			output, _ := playArrivals(t, arrivals, getCapture(frameCount).Add(target), func(timeline.ClassTime) Goal {
				return makeGoal(target)
			})
			if count := len(output.heard[1]); count != test.expectedCount {
				t.Errorf("%d frames of the speaker played, expected %d", count, test.expectedCount)
			}
			for slot, delays := range output.delays[:2] {
				for index, delay := range delays {
					if slot == 0 && index > 0 && delay-delays[index-1] > wire.AudioFrameDuration/4 {
						t.Fatalf("the teacher's delay rose from %v to %v at frame %d, which is a stall", delays[index-1], delay, index)
					}
					// Both voices have caught up 30 frames after the burst.
					if (index < 100 || index >= 130) && delay > target+startError {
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
	grant := &class.Event{Index: 1, Stamp: classStart, Kind: class.EventGrant, Slot: 1, User: "speaker"}
	arrivals := []arrival{{at: classStart, event: grant}}
	for index := range frameCount {
		for slot := range class.Slot(2) {
			stream := wire.StreamID{Slot: slot, Grant: class.EventIndex(slot)}
			frame := &wire.Frame{Stream: stream, Sequence: uint32(index), Capture: getCapture(index)}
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

// makeStage returns the grants and the frames of the teacher and two speakers. getAge returns the age at which a frame
// arrives, or a negative duration if it is never sent.
func makeStage(frameCount int, getAge func(slot class.Slot, index int) time.Duration) (arrivals []arrival) {
	for slot := range class.Slot(3) {
		stream := wire.StreamID{Slot: slot, Grant: class.EventIndex(slot)}
		if slot != class.TeacherSlot {
			grant := &class.Event{Index: stream.Grant, Stamp: classStart, Kind: class.EventGrant, Slot: slot, User: "speaker"}
			arrivals = append(arrivals, arrival{at: classStart, event: grant})
		}
		for index := range frameCount {
			frame := &wire.Frame{Stream: stream, Sequence: uint32(index), Capture: getCapture(index)}
			frame.PauseLength = getPauseLength(slot, index)
			if age := getAge(slot, index); age >= 0 {
				arrivals = append(arrivals, arrival{at: frame.Capture.Add(age), frame: frame})
			}
		}
	}
	return arrivals
}

func getStageGoal(timeline.ClassTime) Goal { return makeGoal(minStageTarget) }

// The second speaker's uplink has a burst of 400 ms every two seconds.
func TestEachVoiceOnStageHasItsOwnDelay(t *testing.T) {
	const frameCount, cleanAge = 1000, 90 * time.Millisecond
	output, _ := playArrivals(t, makeStage(frameCount, func(slot class.Slot, index int) time.Duration {
		if slot == 2 && index%100 >= 80 {
			return cleanAge + time.Duration(100-index%100)*wire.AudioFrameDuration
		}
		return cleanAge
	}), getCapture(frameCount+50), getStageGoal)
	for slot, delays := range output.delays[:3] {
		if len(delays) != frameCount {
			t.Fatalf("%d frames of slot %d played, expected %d", len(delays), slot, frameCount)
		}
		expected := []time.Duration{cleanAge + 50*time.Millisecond, cleanAge + 35*time.Millisecond, MaxDelay}[slot]
		if largest := slices.Max(delays); largest > expected+startError {
			t.Errorf("slot %d played with a delay of up to %v, expected %v", slot, largest, expected)
		}
	}
	if recovered := output.delays[2][frameCount-25]; (recovered - maxStageTarget).Abs() > 2*startError {
		t.Errorf("the late speaker's delay before its last burst is %v, expected %v", recovered, maxStageTarget)
	}
}

func TestVoiceWaitsForItsFirstFrames(t *testing.T) {
	const frameCount = 100
	output, _ := playArrivals(t, makeStage(frameCount, func(slot class.Slot, index int) time.Duration {
		if slot == 1 && index < 3 {
			return 500 * time.Millisecond
		}
		return 90 * time.Millisecond
	}), getCapture(frameCount+50), getStageGoal)
	if count := len(output.heard[1]); count != frameCount {
		t.Errorf("%d frames of the speaker played, expected %d", count, frameCount)
	}
}

func TestPictureGoesOnAfterItsMicrophoneCloses(t *testing.T) {
	const frameCount, age = 200, 90 * time.Millisecond
	arrivals := makeStage(frameCount, func(slot class.Slot, index int) time.Duration {
		if slot == 1 && index >= frameCount/2 {
			return -1
		}
		return age
	})
	for index := range frameCount {
		stream := wire.StreamID{Slot: 1, Grant: 1, Track: wire.GetVideoTrack(0)}
		frame := &wire.Frame{Stream: stream, Sequence: uint32(index), Capture: getCapture(index)}
		arrivals = append(arrivals, arrival{at: frame.Capture.Add(age), frame: frame})
	}
	output, _ := playArrivals(t, arrivals, getCapture(frameCount+50), getStageGoal)
	if count := len(output.shown[1]); count < frameCount-5 {
		t.Errorf("%d of %d video frames were shown, expected all but 5", count, frameCount)
	}
}

// The first speaker pauses from frame 50 to 79. Of those, only frame 60 arrives, and the word before the pause is late.
func TestVoiceWaitsForSpeechButNotForSilence(t *testing.T) {
	const frameCount, pauseStart, pauseEnd = 100, 50, 80
	arrivals := makeStage(frameCount, func(slot class.Slot, index int) time.Duration {
		switch {
		case slot == 1 && index == pauseStart-1:
			return 500 * time.Millisecond
		case slot == 1 && index >= pauseStart && index < pauseEnd && index != 60:
			return -1
		}
		return 90 * time.Millisecond
	})
	for _, next := range arrivals {
		if frame := next.frame; frame != nil && frame.Stream.Slot == 1 && frame.Sequence >= pauseStart && frame.Sequence <= pauseEnd {
			frame.Silent, frame.PauseLength = frame.Sequence < pauseEnd, uint8(frame.Sequence-pauseStart)
		}
	}
	output, _ := playArrivals(t, arrivals, getCapture(frameCount+50), getStageGoal)
	speechCount := 0
	for index, frame := range output.heard[1] {
		if !frame.Silent {
			speechCount++
		}
		if delay := output.delays[1][index]; frame.Sequence >= pauseEnd && delay > StageLimit {
			t.Fatalf("frame %d played with a delay of %v, expected at most %v", frame.Sequence, delay, StageLimit)
		}
	}
	if expected := frameCount - (pauseEnd - pauseStart); speechCount != expected {
		t.Errorf("%d speech frames played, expected %d", speechCount, expected)
	}
}

// The teacher's frame 45 stalls its voice for 600 ms, just before a grant.
func TestTrailingTeacherDoesNotDelayANewSpeaker(t *testing.T) {
	const frameCount, grantIndex = 100, 50
	arrivals := makeStage(frameCount, func(slot class.Slot, index int) time.Duration {
		switch {
		case slot == class.TeacherSlot && index == grantIndex-5:
			return 750 * time.Millisecond
		case slot == 2 && index < grantIndex:
			return -1
		}
		return 90 * time.Millisecond
	})
	for _, next := range arrivals {
		if next.event != nil && next.event.Slot == 2 {
			next.event.Stamp = getCapture(grantIndex)
		} else if next.frame != nil && next.frame.Stream.Slot == 2 {
			next.frame.PauseLength = getPauseLength(2, int(next.frame.Sequence)-grantIndex)
		}
	}
	output, _ := playArrivals(t, arrivals, getCapture(frameCount+50), getStageGoal)
	if delays := output.delays[2]; len(delays) != frameCount-grantIndex || slices.Max(delays) > StageLimit {
		t.Errorf("the new speaker's delays are %v, expected %d of at most %v", delays, frameCount-grantIndex, StageLimit)
	}
}
