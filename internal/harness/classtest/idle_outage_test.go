package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/timeline"
)

// pollLifecycleFor reads the class's lifecycle every 10 s, as a gateway does.
func (c *cluster) pollLifecycleFor(duration time.Duration) {
	for end := c.GetTime() + duration; c.GetTime() < end; c.RunFor(10 * time.Second) {
		c.gateway.Call(func(now timeline.Instant) {
			c.directory.ReadLifecycle(now, c.route, func(floor.LifecycleReport, error) {})
		})
	}
}

// Hosting loads a class's board and slides, so hosting a whole timetable at once would delay the live classes.
func TestOutageMakesNoCoreHostAnIdleClass(t *testing.T) {
	c := startCluster(t, withWallClock)
	c.pollLifecycleFor(10 * time.Second)
	c.processes[floorNode].Pause()
	c.RunFor(30 * time.Second)
	c.processes[floorNode].Resume()
	c.pollLifecycleFor(20 * time.Second)
	if count := c.cores[0].GetStats().ClassCount; count != 0 {
		t.Errorf("a core hosts %d classes, expected none", count)
	}
}

func TestCoresReportOnTheOutageOfAnIdleClass(t *testing.T) {
	for name, losesCore := range map[string]bool{"every core runs": false, "dead core": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, withWallClock)
			if c.pollLifecycleFor(10 * time.Second); c.cores[0].GetStats().ClassCount != 0 {
				t.Error("a core hosts the idle class before the outage")
			}
			if c.processes[floorNode].Pause(); losesCore {
				c.processes[secondCore].Kill()
			}
			c.RunFor(30 * time.Second)
			c.processes[floorNode].Resume()
			if c.pollLifecycleFor(2 * time.Minute); c.cores[0].GetStats().ClassCount != 0 {
				t.Error("a core still hosts the idle class")
			}
			c.restartNodes(firstCore, secondCore)
			if duration := c.readGapDuration(); (duration > 0) != losesCore {
				t.Errorf("the gaps last %v, expected a gap: %v", duration, losesCore)
			}
		})
	}
}
