package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// checkJoinTime compares a student's reported join with the actual one, if the cores' wall clocks are ahead by wallClockStep.
func checkJoinTime(t *testing.T, wallClockStep time.Duration) error {
	c := startCluster(t, clusterOptions{})
	c.wallClockStep = wallClockStep
	c.join(link.RoleTeacher, "teacher", cleanLink).waitUntilPlaying()
	expected := c.GetTime()
	c.join(link.RoleStudent, "student", cleanLink)
	c.RunFor(2 * floor.VisitCheckpointInterval)
	var page floor.AttendancePage
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.ReadAttendance(now, c.route, 0, func(read floor.AttendancePage, _ error) { page = read })
	})
	c.waitUntil("the attendance lists the student", time.Second, func() bool { return len(page.Students) == 1 })
	// A gateway adds this duration to the class's creation time.
	if actual := page.Students[0].JoinedAt.Sub(timeline.ClassOrigin); (actual - expected).Abs() > attendanceTolerance {
		return fmt.Errorf("the join is dated %v after the creation, expected %v", actual, expected)
	}
	return nil
}

func TestCoreWithAWrongClockDoesNotDateTheAttendance(t *testing.T) {
	t.Run("correct clock", func(t *testing.T) {
		if err := checkJoinTime(t, 0); err != nil {
			t.Error(err)
		}
	})
	t.Run("clock ahead", func(t *testing.T) { knownbug.ExpectFailure(t, "K32", checkJoinTime(t, 3*time.Hour)) })
}
