package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

func TestOnlyARestartWithinTheOutageMarksAVisitedClass(t *testing.T) {
	for name, restartsInOutage := range map[string]bool{"within the outage": true, "after the outage": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, withWallClock)
			visitor := c.join(link.RoleStudent, "visitor", cleanLink)
			c.pollLifecycleFor(10 * time.Second)
			visitor.process.Kill()
			if c.pollLifecycleFor(2 * time.Minute); c.cores[0].GetStats().ClassCount != 0 {
				t.Fatal("a core hosts the idle class before the outage")
			}
			c.processes[floorNode].Pause()
			if c.RunFor(20 * time.Second); restartsInOutage {
				c.restartNodes(secondCore)
			}
			c.RunFor(10 * time.Second)
			c.processes[floorNode].Resume()
			c.pollLifecycleFor(20 * time.Second)
			c.restartNodes(secondCore)
			c.join(link.RoleTeacher, "teacher", cleanLink).waitUntilPlaying()
			c.join(link.RoleStudent, "student", cleanLink)
			c.pollLifecycleFor(30 * time.Second)
			if duration := c.readGapDuration(); (duration > 0) != restartsInOutage {
				t.Errorf("the gaps last %v, expected a gap: %v", duration, restartsInOutage)
			}
		})
	}
}
