package rules

import (
	"slices"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// checkTeacherVideo takes each second of capture time at each viewer as one sample.
func checkTeacherVideo(c *class, r *result) {
	for _, viewer := range c.Sessions {
		if viewer.Role == history.Teacher {
			continue
		}
		isShown := map[history.Time]bool{}
		for _, frame := range viewer.Frames {
			if frame.Slot == client.TeacherSlot && frame.IsShown && frame.At-frame.Captured <= playoutDeadline {
				isShown[frame.Captured.Truncate(time.Second)] = true
			}
		}
		recovery := getRecoveryTime(viewer)
		exemptions := slices.Concat(c.listAbsences(viewer), c.teacherChanges,
			c.listFailovers(recovery), c.listFaults(history.AudioOnly, recovery))
		for second := viewer.Joined.Truncate(time.Second); second < viewer.Ended; second += time.Second {
			if !exemptions.overlapsRange(second, second+time.Second) {
				r.expectIn(c.findGroup(second), isShown[second], "%v showed no frame of the second from %v", sessionLabel{viewer}, second)
			}
		}
	}
}
