package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

func TestRelayWithoutViewersSearchesForItsChildren(t *testing.T) {
	for name, hasFallbackParents := range map[string]bool{"a relay": true, "a viewer's standby": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{hasThirdCore: true, hasFallbackParents: hasFallbackParents})
			viewer := c.join(link.RoleStudent, "viewer", cleanLink)
			c.setPartition(hasFallbackParents, viewer.process, secondRelay)
			c.RunFor(6 * time.Second)
			c.setPartition(true, c.processes[thirdCore], firstCore, secondCore, firstRelay)
			c.RunFor(35 * time.Second)
			teacher := c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{})
			c.setPartition(true, teacher.process, firstCore, secondCore)
			c.RunFor(3 * time.Second)
			viewer.checkHears(teacher)
		})
	}
}
