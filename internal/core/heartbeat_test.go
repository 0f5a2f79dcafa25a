package core

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestWatermarksWithoutAudioLeaveTheTeachersAgeGrowing(t *testing.T) {
	// The only peer is unreachable, and the teacher sends its media there.
	h := &hostedClass{peers: []peer{{&stream.Source{}}}}
	start := timeline.ClassTime(0).Add(time.Minute)
	h.path.recordFrame(&wire.Frame{Capture: start})
	classNow := start
	for ; classNow.Sub(start) < 3*time.Second; classNow = classNow.Add(wire.HeartbeatInterval) {
		h.stamping.teacherTime = classNow
		h.updateCompleteness(timeline.Instant(classNow), classNow)
	}
	if age := classNow.Sub(h.path.completeAt); age < 3*time.Second {
		t.Errorf("the teacher's age is %v, expected 3s", age)
	}
}
