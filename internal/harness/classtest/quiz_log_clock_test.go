package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestOnlyAnOutageOfFloorControlPostponesAReveal(t *testing.T) {
	const duration, faultDuration = 30 * time.Second, 20 * time.Second
	pauseNodes := func(nodes ...link.NodeID) func(*cluster) {
		return func(c *cluster) {
			for _, node := range nodes {
				c.processes[node].Pause()
			}
			c.RunFor(faultDuration)
			for _, node := range nodes {
				c.processes[node].Resume()
			}
		}
	}
	for name, test := range map[string]struct {
		injectFault func(*cluster)
		delay       time.Duration
	}{
		"pause of floor control and the cores": {pauseNodes(floorNode, firstCore, secondCore), faultDuration},
		"pause of floor control":               {pauseNodes(floorNode), faultDuration},
		"pause of the cores":                   {pauseNodes(firstCore, secondCore), 0},
		"stall of floor control's disk": {func(c *cluster) {
			c.disk.SetFull(true)
			c.RunFor(faultDuration)
			c.disk.SetFull(false)
		}, faultDuration},
		"step of floor control's wall clock":      {func(c *cluster) { c.floorClockStep = time.Hour }, 0},
		"jump of floor control's monotonic clock": {func(c *cluster) { c.processes[floorNode].StepClock(time.Hour) }, 0},
		"two steps of the only core behind a partition": {func(c *cluster) {
			c.processes[secondCore].Kill()
			c.setFloorCutOff(true)
			for range 2 {
				c.RunFor(2 * time.Second)
				c.processes[firstCore].StepClock(time.Minute)
			}
			c.setFloorCutOff(false)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, withWallClock)
			teacher.openQuiz(duration)
			endsAt := c.GetTime() + duration + test.delay
			c.RunFor(time.Second)
			test.injectFault(c)
			// A fault can add or cost one tick.
			c.RunUntil(endsAt + class.RevealDelay - time.Second)
			teacher.requireReveal(maxRevealDelay-class.RevealDelay+2*time.Second, 0)
		})
	}
}

func TestTicksDoNotDriftInALongQuiz(t *testing.T) {
	const duration = 5 * time.Minute
	c := startCluster(t, withWallClock)
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(3 * time.Second)
	teacher.openQuiz(duration)
	c.RunFor(duration + class.RevealDelay - durationTolerance)
	teacher.requireReveal(maxRevealDelay-class.RevealDelay, 0)
}
