package playout

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestLateFramesAreShownOnlyToEndAFreeze(t *testing.T) {
	const frameCount, delay, lateness = 200, 400 * time.Millisecond, 2 * maxVideoLateness
	arrivals := []arrival{{event: &class.Event{Index: 1, Stamp: 1, Kind: class.EventEpoch}}}
	for index := range frameCount {
		audio := wire.Frame{Sequence: uint32(index), Capture: getCapture(index)}
		video := audio
		video.Stream.Track, video.EventIndex = wire.GetVideoTrack(0), 1
		arrivals = append(arrivals, arrival{at: audio.Capture, frame: &audio}, arrival{at: video.Capture.Add(delay + lateness), frame: &video})
	}
	output, _ := playArrivals(t, arrivals, getCapture(frameCount), func(timeline.ClassTime) Goal { return makeGoal(delay) })
	shown := output.shown[0]
	for index := 1; index < len(shown); index++ {
		if interval := shown[index].Capture.Sub(shown[index-1].Capture); interval < maxStillTime-wire.AudioFrameDuration || interval > 500*time.Millisecond {
			t.Errorf("late frames were shown %v apart, expected about %v", interval, maxStillTime)
		}
	}
	if len(shown) < 10 {
		t.Errorf("%d late frames were shown in 3.4 s, expected at least 10", len(shown))
	}
}
