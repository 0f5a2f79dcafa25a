package classtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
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

func TestRemovalWhileTheCoresAreCutOffEndsAMinuteAfterTheStudentsLastVisit(t *testing.T) {
	for name, test := range map[string]struct {
		// The student attends from 20 s after the removal for visitDuration.
		visitDuration time.Duration
		// cutOffNodes reach floor control only at the end of the test.
		cutOffNodes []link.NodeID
		// The student is refused at refusedAge after the removal, and admitted at admittedAge.
		refusedAge, admittedAge time.Duration
	}{
		"a visit within the partition": {visitDuration: 10 * time.Second, refusedAge: 85 * time.Second, admittedAge: 105 * time.Second},
		"a visit until the stamp":      {visitDuration: 45 * time.Second, refusedAge: 115 * time.Second, admittedAge: 130 * time.Second},
		"an unreported visit": {
			visitDuration: 35 * time.Second, cutOffNodes: []link.NodeID{firstRelay, secondRelay},
			refusedAge: 110 * time.Second, admittedAge: 130 * time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startClass(t, withWallClock)
			c.RunFor(time.Second)
			c.setFloorCutOff(true)
			c.excludeThroughGateway(class.RequestRemove)
			removedAt := c.GetTime()
			c.RunFor(20 * time.Second)
			student := c.join(link.RoleStudent, "student", cleanLink)
			c.Schedule(c.GetTime()+test.visitDuration, student.process.Kill)
			c.RunUntil(removedAt + class.RemovalDuration)
			c.setFloorCutOff(false)
			c.setPartition(true, c.processes[floorNode], test.cutOffNodes...)
			if c.RunUntil(removedAt + test.refusedAge); c.canStudentJoin() {
				t.Errorf("the student is admitted %v after the removal", test.refusedAge)
			}
			if c.RunUntil(removedAt + test.admittedAge); !c.canStudentJoin() {
				t.Errorf("the student is refused %v after the removal", test.admittedAge)
			}
		})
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
	if err := checkRemovalEndsOnTime(t, (*cluster).setFloorCutOff); err != nil {
		t.Error(err)
	}
}

func TestRemovalKeepsItsMinuteThroughAStepOfFloorControlsClock(t *testing.T) {
	for name, test := range map[string]struct {
		hasTeacher bool
		setFault   func(c *cluster, isActive bool)
	}{
		"idle class":    {false, func(*cluster, bool) {}},
		"paused cores":  {true, (*cluster).setCoresPaused},
		"cut-off cores": {true, (*cluster).setFloorCutOff},
	} {
		for _, step := range []time.Duration{30 * time.Second, 55 * time.Second, time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(name, " and ", step), func(t *testing.T) {
				c := startCluster(t, withWallClock)
				if test.hasTeacher {
					c.join(link.RoleTeacher, "teacher", cleanLink)
				}
				c.RunFor(3 * time.Second)
				test.setFault(c, true)
				c.excludeThroughGateway(class.RequestRemove)
				removedAt := c.GetTime()
				c.RunFor(2 * time.Second)
				c.floorClockStep = step
				c.RunFor(20 * time.Second)
				test.setFault(c, false)
				if c.RunUntil(removedAt + class.RemovalDuration - 4*time.Second); c.canStudentJoin() {
					t.Error("the student is admitted within the removal's minute")
				}
				if c.RunFor(10 * time.Second); !c.canStudentJoin() {
					t.Error("the student is refused 69 s after the removal")
				}
			})
		}
	}
}
