package playout

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestLateFramesAreShownOnlyToEndAFreeze(t *testing.T) {
	const frameCount, inStepCount, delay, lateness = 700, 200, 400 * time.Millisecond, 2 * maxVideoLateness
	arrivals := []arrival{{event: &class.Event{Index: 1, Stamp: 1, Kind: class.EventEpoch}}}
	for index := range frameCount {
		audio := wire.Frame{Sequence: uint32(index), Capture: getCapture(index)}
		video := audio
		video.Stream.Track, video.EventIndex = wire.GetVideoTrack(0), 1
		videoAt := video.Capture
		if index >= inStepCount {
			videoAt = videoAt.Add(delay + lateness)
		}
		arrivals = append(arrivals, arrival{at: audio.Capture, frame: &audio}, arrival{at: videoAt, frame: &video})
	}
	output, _ := playArrivals(t, arrivals, getCapture(frameCount), func(timeline.ClassTime) Goal { return makeGoal(delay) })
	var intervals []time.Duration
	for index, shown := inStepCount, output.shown[0]; index < len(shown); index++ {
		intervals = append(intervals, shown[index].Capture.Sub(shown[index-1].Capture))
	}
	if len(intervals) != 4 || intervals[0] > minFreeze || (intervals[3]-maxFreeze).Abs() > wire.AudioFrameDuration {
		t.Errorf("late frames were shown at intervals of %v, expected at most %v and then three of %v", intervals, minFreeze, maxFreeze)
	}
}
