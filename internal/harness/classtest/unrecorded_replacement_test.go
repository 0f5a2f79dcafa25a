package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

// A change from before disk format 7 has no ReplacedCores.
func TestViewerFindsATeacherAtACoreReplacedBeforeTheUpgrade(t *testing.T) {
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	c.addRelay(spareRelay)
	for _, node := range []link.NodeID{firstCore, spareRelay} {
		c.setPartition(true, c.processes[node], floorNode, secondCore, thirdCore, firstRelay, secondRelay)
	}
	c.route.Cores = link.Cores{thirdCore, secondCore}
	c.attestChange(secondCore, link.CoreChange{Generation: 1, Cores: c.route.Cores})
	config := participant.Config{Relays: []link.NodeID{firstRelay, secondRelay, spareRelay}}
	viewer := c.joinWithConfig(link.RoleStudent, "viewer", cleanLink, config)
	c.route.Cores = link.Cores{firstCore, secondCore}
	c.RunFor(10 * time.Second)
	teacher := c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{})
	c.setPartition(true, teacher.process, secondCore, thirdCore)
	c.RunFor(20 * time.Second)
	if len(viewer.played) == 0 {
		t.Errorf("the viewer hears no teacher at node %d", viewer.getNode())
	}
}
