package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

func TestFirstSessionIsHeardSoonAfterTheSecondFailsWithoutFloorControl(t *testing.T) {
	c, first, speaker, viewer := startSettledClass(t, clusterOptions{})
	c.processes[floorNode].Kill()
	second := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(4 * time.Second)
	viewer.checkHears(second)
	second.process.Kill()
	c.RunFor(3 * time.Second)
	viewer.checkHears(first, speaker)
	c.RunFor(time.Second)
	viewer.checkShowsVideo(first)
}
