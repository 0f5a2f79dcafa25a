package classtest

import (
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

// No node can tell whether the student has attended during the fault, so the minute starts when the removal reaches the relays.
func TestRemovalFromALiveClassLastsAMinuteFromItsStamp(t *testing.T) {
	for name, setFault := range map[string]func(c *cluster, isActive bool){
		"paused cores":  (*cluster).setCoresPaused,
		"cut-off cores": (*cluster).setFloorCutOff,
		"dead cores": func(c *cluster, isActive bool) {
			if isActive {
				c.processes[firstCore].Kill()
				c.processes[secondCore].Kill()
			} else {
				c.restartNodes(firstCore, secondCore)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startClass(t, withWallClock)
			student := c.join(link.RoleStudent, "student", cleanLink)
			c.RunFor(4 * time.Second)
			setFault(c, true)
			c.excludeThroughGateway(class.RequestRemove)
			c.RunFor(class.RemovalDuration + 5*time.Second)
			setFault(c, false)
			repairedAt := c.GetTime()
			c.waitUntil("the student is dismissed", 15*time.Second, func() bool { return student.phase != participant.PhaseAudience })
			if c.RunUntil(repairedAt + class.RemovalDuration - 3*time.Second); c.canStudentJoin() {
				t.Error("the student is admitted within a minute of the repair")
			}
			if c.RunFor(7 * time.Second); !c.canStudentJoin() {
				t.Error("the student is refused 70 s after the repair")
			}
		})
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
				if test.hasTeacher {
					// The removal gets its stamp now.
					removedAt = c.GetTime()
				}
				if c.RunUntil(removedAt + class.RemovalDuration - 4*time.Second); c.canStudentJoin() {
					t.Error("the student is admitted within the removal's minute")
				}
				if c.RunFor(10 * time.Second); !c.canStudentJoin() {
					t.Error("the student is refused 69 s after the start of the minute")
				}
			})
		}
	}
}
