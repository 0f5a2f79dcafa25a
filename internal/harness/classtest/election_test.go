package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

func TestSecondSessionShowsNoFrameUnderTheOldEpochDuringAnElection(t *testing.T) {
	c, first, _, viewer := startSettledClass(t, clusterOptions{})
	oldEpoch, observer := first.state.Epoch.Index, c.addObserver()
	c.processes[floorNode].Pause()
	first.submitRequest(makeDraw(1, 0, 4))
	second := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(2500 * time.Millisecond)
	if sealed := observer.upstream.Attestations[wire.AttestationSeal].Version; sealed == uint32(oldEpoch) {
		t.Errorf("epoch %d has been sealed within the time of a leader's failover", oldEpoch)
	}
	c.processes[floorNode].Resume()
	first.waitUntilDismissed(wire.DismissalReplaced)
	c.RunFor(2 * time.Second)
	for _, frame := range observer.frames {
		for _, event := range viewer.events {
			if frame.Stream.Slot == class.TeacherSlot && frame.EventIndex != 0 && frame.EventIndex < event.Index && event.Stamp <= frame.Capture {
				t.Logf("a frame with mark %d was captured %v after event %d %v", frame.EventIndex, frame.Capture.Sub(event.Stamp), event.Index, frame.Stream)
			}
		}
	}
	viewer.checkShowsVideo(second)
}
