package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

// checkClassTimeAfterPowerLoss returns an error if a class that began under a fast wall clock restarts before its last frame.
func checkClassTimeAfterPowerLoss(t *testing.T, hasCoreDisks, hasQuorum bool) error {
	options := withWallClock
	options.hasCoreDisks = hasCoreDisks
	c := startCluster(t, options)
	c.wallClockStep = 45 * time.Second
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	viewer := c.joinStudents(1, cleanLink)[0]
	c.RunFor(40 * time.Second)
	lastCapture := viewer.played[len(viewer.played)-1].Capture
	teacher.process.Kill()
	viewer.process.Kill()
	c.wallClockStep = 0
	c.setFloorCutOff(!hasQuorum)
	c.restartNodes(firstCore, secondCore, firstRelay, secondRelay)
	c.join(link.RoleTeacher, "teacher", cleanLink)
	if firstCapture := c.joinStudents(1, cleanLink)[0].played[0].Capture; firstCapture <= lastCapture {
		return fmt.Errorf("the lesson goes on %v before its last frame", lastCapture.Sub(firstCapture))
	}
	return nil
}

func TestClassTimeNeverRunsTwiceAfterAPowerLoss(t *testing.T) {
	for name, test := range map[string]struct{ hasCoreDisks, hasQuorum bool }{
		"cores' disks and floor control": {true, true}, "only the cores' disks": {true, false}, "only floor control": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			if err := checkClassTimeAfterPowerLoss(t, test.hasCoreDisks, test.hasQuorum); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestClassTimeNeverRunsTwiceWithoutAClockFileOrAQuorum(t *testing.T) {
	knownbug.ExpectFailure(t, "K201", checkClassTimeAfterPowerLoss(t, false, false))
}
