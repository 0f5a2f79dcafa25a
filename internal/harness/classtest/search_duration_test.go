package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

func TestViewerFindsATeacherAtAReplacedCoreWithinThreeSeconds(t *testing.T) {
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	outerRelays := []link.NodeID{secondRelay, thirdCore + 1, thirdCore + 2, thirdCore + 3, thirdCore + 4}
	for _, relay := range outerRelays[1:] {
		c.addRelay(relay)
	}
	c.route.Cores = link.Cores{firstCore, secondCore}
	for _, node := range []link.NodeID{firstCore, firstRelay} {
		c.setPartition(true, c.processes[node], append(outerRelays, floorNode, secondCore, thirdCore)...)
	}
	c.attestReplacement(secondCore, link.Cores{thirdCore, secondCore})
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.setPartition(true, teacher.process, append(outerRelays, secondCore, thirdCore)...)
	teacher.waitUntilPlaying()
	viewer := c.joinWithConfig(link.RoleStudent, "viewer", cleanLink, participant.Config{Relays: append(outerRelays, firstRelay)})
	c.RunFor(3 * time.Second)
	err := checkZero(max(39-viewer.countHeard(time.Second, teacher)[0], 0), "audio frames are missing")
	c.RunFor(20 * time.Second)
	viewer.checkHears(teacher)
	if err != nil {
		t.Error(err)
	}
}
