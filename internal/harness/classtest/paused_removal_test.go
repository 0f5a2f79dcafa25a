package classtest

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

func (c *cluster) setCoresPaused(isPaused bool) {
	for _, node := range []link.NodeID{firstCore, secondCore} {
		if isPaused {
			c.processes[node].Pause()
		} else {
			c.processes[node].Resume()
		}
	}
}

// checkRemovalEndsOnTime removes an absent student at the start of a fault that lasts class.RemovalDuration.
func checkRemovalEndsOnTime(t *testing.T, setFault func(c *cluster, isActive bool)) error {
	c, _ := startClass(t, withWallClock)
	c.RunFor(time.Second)
	setFault(c, true)
	c.excludeThroughGateway(class.RequestRemove)
	c.RunFor(class.RemovalDuration)
	setFault(c, false)
	if c.RunFor(10 * time.Second); !c.canStudentJoin() {
		if c.RunFor(class.RemovalDuration); !c.canStudentJoin() {
			t.Fatal("the student is refused 70 s after the fault's end")
		}
		return errors.New("the student is refused 70 s after the removal")
	}
	return nil
}

func TestRemovalEndsAfterItsMinuteAlthoughTheCoresArePaused(t *testing.T) {
	if err := checkRemovalEndsOnTime(t, (*cluster).setCoresPaused); err != nil {
		t.Error(err)
	}
}

func TestRemovalWhileTheCoresAreCutOffEndsAMinuteAfterTheirReturn(t *testing.T) {
	// checkRemovalEndsOnTime itself fails the test if the removal outlasts that minute.
	if checkRemovalEndsOnTime(t, (*cluster).setFloorCutOff) == nil {
		t.Error("the student is admitted 10 s after the cores have learned of the removal")
	}
}

func TestOnlyAPauseAtTheRemovalCountsTowardsItsMinute(t *testing.T) {
	for name, pauseDelay := range map[string]time.Duration{"at the removal": 0, "later in a partition": 50 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c, _ := startClass(t, withWallClock)
			student := c.join(link.RoleStudent, "student", cleanLink)
			c.RunFor(4 * time.Second)
			c.setFloorCutOff(true)
			c.excludeThroughGateway(class.RequestRemove)
			c.RunFor(pauseDelay)
			c.setCoresPaused(true)
			c.RunFor(class.RemovalDuration - pauseDelay)
			c.setCoresPaused(false)
			c.setFloorCutOff(false)
			if c.RunFor(15 * time.Second); student.phase == participant.PhaseAudience {
				t.Error("the student is not dismissed")
			}
			if isAdmitted := c.canStudentJoin(); isAdmitted != (pauseDelay == 0) {
				t.Errorf("15 s after the stamp, the student's admission is %v", isAdmitted)
			}
		})
	}
}

func TestRemovalEndsAfterItsMinuteAlthoughTheCoresAreCutOff(t *testing.T) {
	knownbug.ExpectFailure(t, "K145", checkRemovalEndsOnTime(t, (*cluster).setFloorCutOff))
}
