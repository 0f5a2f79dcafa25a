package classtest

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

// powerLoss describes what the restarted cores can know of the class clock.
type powerLoss struct {
	hasCoreDisks, hasQuorum bool
	// lessonDuration is the time until the first crash, by default 40 s.
	lessonDuration time.Duration
	// earlyCrash is the time by which the first core stops before all others. It is then the only core that returns.
	earlyCrash time.Duration
	// floorDelay is the time after the teacher's join for which floor control is still cut off.
	floorDelay time.Duration
}

// checkClassTimeAfterPowerLoss returns an error if a class that began under a fast wall clock restarts before its last frame.
func checkClassTimeAfterPowerLoss(t *testing.T, loss powerLoss) error {
	options := withWallClock
	options.hasCoreDisks = loss.hasCoreDisks
	c := startCluster(t, options)
	c.wallClockStep = 45 * time.Second
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	viewer := c.joinStudents(1, cleanLink)[0]
	c.RunFor(cmp.Or(loss.lessonDuration, 40*time.Second))
	restarted := []link.NodeID{firstRelay, secondRelay, firstCore, secondCore}
	if loss.earlyCrash != 0 {
		c.processes[firstCore].Kill()
		c.RunFor(loss.earlyCrash)
		c.processes[secondCore].Kill()
		restarted = restarted[:3]
	}
	lastCapture := viewer.played[len(viewer.played)-1].Capture
	teacher.process.Kill()
	viewer.process.Kill()
	c.wallClockStep = 0
	c.setFloorCutOff(!loss.hasQuorum || loss.floorDelay != 0)
	c.restartNodes(restarted...)
	c.join(link.RoleTeacher, "teacher", cleanLink)
	if loss.floorDelay != 0 {
		c.RunFor(loss.floorDelay)
		c.setFloorCutOff(false)
		c.RunFor(time.Second)
	}
	if firstCapture := c.joinStudents(1, cleanLink)[0].played[0].Capture; firstCapture <= lastCapture {
		return fmt.Errorf("the lesson goes on %v before its last frame", lastCapture.Sub(firstCapture))
	}
	return nil
}

func TestClassTimeNeverRunsTwiceAfterAPowerLoss(t *testing.T) {
	for name, loss := range map[string]powerLoss{
		"cores' disks and floor control": {hasCoreDisks: true, hasQuorum: true},
		"only the cores' disks":          {hasCoreDisks: true},
		"only floor control":             {hasQuorum: true},
		"floor control 300 ms late":      {hasQuorum: true, floorDelay: 300 * time.Millisecond},
		"after floor control's return":   {hasQuorum: true, floorDelay: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			if err := checkClassTimeAfterPowerLoss(t, loss); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestClassTimeNeverRunsTwiceOnACoreThatStoppedBeforeItsPeer(t *testing.T) {
	for duration := 40 * time.Second; duration < 50*time.Second; duration += 2 * time.Second {
		t.Run(duration.String(), func(t *testing.T) {
			loss := powerLoss{hasCoreDisks: true, hasQuorum: true, lessonDuration: duration, earlyCrash: 5 * time.Second}
			if err := checkClassTimeAfterPowerLoss(t, loss); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestClassTimeNeverRunsTwiceWithoutAClockFileOrAQuorum(t *testing.T) {
	knownbug.ExpectFailure(t, "K201", checkClassTimeAfterPowerLoss(t, powerLoss{}))
}
