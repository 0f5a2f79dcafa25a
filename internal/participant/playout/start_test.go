package playout

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestTeachersFirstWordsPlayWhileASpeakersMicrophoneIsOff(t *testing.T) {
	const frameCount = 100
	for _, firstIndex := range []int{5, 500} {
		for _, goal := range []Goal{makeGoal(minAudienceTarget), makeGoal(maxAudienceTarget)} {
			goal.IsLossy = goal.Target == maxAudienceTarget
			grant := &class.Event{Index: 1, Stamp: getCapture(-100), Kind: class.EventGrant, Slot: 1, User: "speaker"}
			arrivals := []arrival{{at: classStart, event: grant}}
			for index := firstIndex; index < firstIndex+frameCount; index++ {
				frame := &wire.Frame{Sequence: uint32(index), Capture: getCapture(index)}
				arrivals = append(arrivals, arrival{at: frame.Capture.Add(200 * time.Millisecond), frame: frame})
			}
			output, _ := playArrivals(t, arrivals, getCapture(firstIndex+2*frameCount), func(timeline.ClassTime) Goal { return goal })
			if count := len(output.heard[class.TeacherSlot]); count != frameCount {
				t.Errorf("%d of %d frames from index %d played at a delay of %v", count, frameCount, firstIndex, goal.Target)
			}
		}
	}
}
