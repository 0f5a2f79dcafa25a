package playout

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// playLatePictures returns the frames shown of a picture whose frames arrive out of step if isLate.
func playLatePictures(t *testing.T, frameCount int, isLate func(index int) bool) []wire.Frame {
	const delay, lateness = 400 * time.Millisecond, 2 * maxVideoLateness
	arrivals := []arrival{{event: &class.Event{Index: 1, Stamp: 1, Kind: class.EventEpoch}}}
	for index := range frameCount {
		audio := wire.Frame{Sequence: uint32(index), Capture: getCapture(index)}
		video := audio
		video.Stream.Track, video.EventIndex = wire.GetVideoTrack(0), 1
		videoAt := video.Capture
		if isLate(index) {
			videoAt = videoAt.Add(delay + lateness)
		}
		arrivals = append(arrivals, arrival{at: audio.Capture, frame: &audio}, arrival{at: videoAt, frame: &video})
	}
	output, _ := playArrivals(t, arrivals, getCapture(frameCount), func(timeline.ClassTime) Goal { return makeGoal(delay) })
	return output.shown[0]
}

// playUntilLate returns the late frames shown of a picture that is in step for 62 s, and then late for lateCount frames.
func playUntilLate(t *testing.T, lateCount int) []wire.Frame {
	const inStepCount = 3100
	shown := playLatePictures(t, inStepCount+lateCount, func(index int) bool { return index >= inStepCount })
	return slices.DeleteFunc(shown, func(frame wire.Frame) bool { return frame.Sequence < inStepCount })
}

// A short visit must meet T7 too.
func TestNewViewerIsShownFewLateFrames(t *testing.T) {
	if shown := playLatePictures(t, 130, func(int) bool { return true }); len(shown) != 1 {
		t.Errorf("%d late frames were shown, expected only the first", len(shown))
	}
}

func TestLateFramesAreShownOnlyToEndAFreeze(t *testing.T) {
	shown := playUntilLate(t, 200)
	for index := 1; index < len(shown); index++ {
		if interval := shown[index].Capture.Sub(shown[index-1].Capture); interval < minFreeze || interval > 500*time.Millisecond {
			t.Errorf("late frames were shown %v apart, expected %v to 500ms", interval, minFreeze)
		}
	}
	if len(shown) < 10 {
		t.Errorf("%d late frames were shown in 3.4 s, expected at least 10", len(shown))
	}
}

func TestPictureThatStaysLateIsStillShownWithoutCredit(t *testing.T) {
	shown := playUntilLate(t, 780)
	if len(shown) != 12 || (shown[10].Capture.Sub(shown[9].Capture)-maxFreeze).Abs() > wire.AudioFrameDuration ||
		(shown[11].Capture.Sub(shown[10].Capture)-4*maxFreeze).Abs() > wire.AudioFrameDuration {
		t.Errorf("%d late frames were shown, expected 10, one after %v and one after four times that", len(shown), maxFreeze)
	}
}

// The picture is late for 2 s of every 10.
func TestUnderOnePercentOfShownFramesAreLate(t *testing.T) {
	isLate := func(index int) bool { return index%500 >= 400 }
	shown, lateCount := playLatePictures(t, 15_000, isLate), 0
	for _, frame := range shown {
		if isLate(int(frame.Sequence)) {
			lateCount++
		}
	}
	if lateCount < len(shown)/400 || lateCount > len(shown)/100 {
		t.Errorf("%d of %d shown frames were late, expected 0.25 to 1%%", lateCount, len(shown))
	}
}
